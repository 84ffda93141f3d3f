package org.lossmeter.coordinator.campaign;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptContext;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.attempt.DataRetention;
import org.lossmeter.coordinator.fleet.Fleet;

/**
 * What the parts of a running campaign share.
 *
 * @param initialManifest null unless this run has created the campaign
 * @param excludedIds see {@link CampaignRequest}
 */
public record CampaignContext(
    Path directory,
    CampaignIdentity identity,
    @Nullable CampaignManifest initialManifest,
    List<String> excludedIds,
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
