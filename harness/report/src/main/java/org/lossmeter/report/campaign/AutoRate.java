package org.lossmeter.report.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.TrialRecord;

/**
 * Relates an attempt that recorded a measured {@code load.rate} to its planned {@code load.rate:
 * auto}, under which it is pooled.
 */
public final class AutoRate {
  /** The label of such an attempt. Its value is the planned upper limit of the rate. */
  public static final String LIMIT_LABEL = "auto_rate_limit";

  private AutoRate() {}

  /** Returns whether this attempt, or an earlier one of its campaign, measured its rate. */
  public static boolean wasMeasured(TrialRecord trial) {
    return findMeasuredRate(trial) != null
        || (trial.observations() != null && trial.observations().rateMeasured());
  }

  /** Returns null if the campaign planned a fixed rate, or the attempt ended without one. */
  public static @Nullable Long findMeasuredRate(TrialRecord trial) {
    JsonNode load = trial.settings().path("load");
    return trial.labels().containsKey(LIMIT_LABEL) && !load.has("auto_rate")
        ? load.path("rate").asLong()
        : null;
  }

  public static JsonNode restorePlannedSettings(TrialRecord trial) {
    String limit = trial.labels().get(LIMIT_LABEL);
    if (limit == null) {
      return trial.settings();
    }
    // The digest depends on the order of the properties, in which auto_rate follows rate.
    ObjectNode planned = trial.settings().deepCopy();
    ObjectNode load = planned.putObject("load");
    trial
        .settings()
        .path("load")
        .forEachEntry(
            (name, value) -> {
              if (name.equals("rate")) {
                load.put(name, Long.parseLong(limit)).put("auto_rate", true);
              } else {
                load.set(name, value);
              }
            });
    return planned;
  }
}
