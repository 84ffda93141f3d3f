package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.result.AttemptSummary;

/** Reads what the agents hold of another run's attempt, and changes nothing on them. */
public final class AttemptInspection {
  private AttemptInspection() {}

  /**
   * Returns the summary of its recording, or else of its segments; empty if no agent delivers the
   * recording, or if a segment may be missing.
   */
  public static Optional<AttemptSummary> fetchSummary(Fleet fleet, StoredAttempt stored)
      throws IOException {
    AttemptAgents agents = new AttemptAgents(fleet, stored.plan().attemptId(), stored.agents());

    Path directory = Files.createTempDirectory("lossmeter-attempt");
    try {
      AttemptDirectory files = new AttemptDirectory(directory);
      if (stored.committedDigest() == null) {
        CollectionState state =
            new CopyCollector(agents, new SegmentCopier(directory, agents))
                .collectSegments(CollectionState.NONE);
        if (!state.failures().isEmpty() || stored.agents().stream().anyMatch(agents::isLost)) {
          return Optional.empty();
        }
        return Optional.of(
            AttemptReader.summarizeUnrecorded(
                directory, directory, files.analyzeFindings(AttemptInfo.of(stored.plan()))));
      }
      for (Map.Entry<Endpoint, AttemptStatus> status : agents.pollStatuses().values().entrySet()) {
        Path download = files.createStagingPath();
        if (status.getValue().committedDigest() != null
            && agents.fetchRecording(status.getKey(), download).failures().isEmpty()) {
          files.installRecording(download);
          return Optional.of(AttemptReader.readSummary(directory, directory))
              .filter(summary -> summary.attemptId() != null);
        }
      }
      return Optional.empty();
    } finally {
      FileUtils.deleteQuietly(directory.toFile());
    }
  }
}
