package org.lossmeter.settings.reader;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.commons.text.StringSubstitutor;
import org.lossmeter.common.Durations;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ReplicationSettings;

/**
 * The steps of a preset, with variables for its parameters and for durations that derive from the
 * timeouts in force. A line whose variable has no value in this trial is left out.
 */
final class PresetTemplate {
  private static final Duration MIN_DETECTION_MARGIN = Duration.ofSeconds(3);
  private static final Duration FALLBACK_MARGIN = Duration.ofSeconds(2);

  /** Servers have no value for "never", so operators configure a timeout at least this long. */
  private static final Duration DISABLED_FALLBACK = Duration.ofDays(1);

  private final String text;

  PresetTemplate(String preset) {
    try (InputStream input =
        Objects.requireNonNull(
            PresetTemplate.class.getResourceAsStream("/faults/" + preset + ".yaml"))) {
      text = new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the derived durations by variable name. */
  static Map<String, String> deriveDurations(
      DatabaseSettings database, ReplicationSettings replication, FailoverSettings failover) {
    Duration detection = failover.detectionTimeout();
    Duration pastDetection =
        detection.plus(ObjectUtils.max(MIN_DETECTION_MARGIN, detection.dividedBy(2)));
    Map<String, String> variables = new HashMap<>();
    variables.put("past_detection", Durations.format(pastDetection));
    variables.put("apply_stall", Durations.format(pastDetection.plusSeconds(1)));
    if (database.resolveType().withholdsVoteAfterRestart()) {
      variables.put("quorum_wait", Durations.format(pastDetection));
    }
    Duration fallback = replication.fallbackTimeout();
    Duration pastFallback = Duration.ZERO;
    if (fallback != null && fallback.compareTo(DISABLED_FALLBACK) < 0) {
      pastFallback = fallback.plus(FALLBACK_MARGIN);
      variables.put("past_fallback", Durations.format(pastFallback));
    }
    for (int seconds : List.of(4, 12)) {
      variables.put(
          "past_fallback_or_" + seconds + "s",
          Durations.format(ObjectUtils.max(pastFallback, Duration.ofSeconds(seconds))));
    }
    return variables;
  }

  boolean usesVariable(String name) {
    return text.contains("${" + name);
  }

  String substituteVariables(Map<String, String> variables) {
    return new StringSubstitutor(variables)
        .setEnableSubstitutionInVariables(true)
        .replace(text)
        .lines()
        .filter(line -> !line.contains("${"))
        .collect(Collectors.joining("\n"));
  }
}
