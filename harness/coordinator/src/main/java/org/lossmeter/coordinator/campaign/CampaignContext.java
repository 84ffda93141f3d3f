package org.lossmeter.coordinator.campaign;

import java.nio.file.Path;
import java.util.Map;
import org.lossmeter.coordinator.attempt.AttemptContext;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.fleet.Fleet;

/** What the parts of a running campaign share. */
public record CampaignContext(
    Path directory,
    CampaignIdentity identity,
    Map<String, String> attemptLabels,
    AttemptContext attempts,
    DataRetention retention) {
  Fleet getFleet() {
    return attempts.fleet();
  }

  Cancellation getCancellation() {
    return attempts.cancellation();
  }

  void logLine(String line) {
    attempts.log().accept(line);
  }

  Map<String, String> createLabels(CampaignTrial trial, int number) {
    Map<String, String> labels = AttemptKey.createLabels(identity, trial, number);
    labels.putAll(attemptLabels);
    if (getFleet().isLocal()) {
      labels.put(AttemptKey.LOCAL_AGENT_LABEL, "true");
    }
    return labels;
  }
}
