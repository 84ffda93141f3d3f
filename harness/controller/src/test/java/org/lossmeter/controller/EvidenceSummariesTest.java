package org.lossmeter.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ServerObservation;

class EvidenceSummariesTest {
  @Test
  void serverSettingThatChangedAfterSetupIsAnUnplannedFault() {
    Observations observations =
        new Observations(
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(describeServer("database-1", "on"), describeServer("database-2", "on")),
            List.of(describeServer("database-1", "on"), describeServer("database-2", "local")),
            false,
            LoadObservation.ZERO,
            null);

    assertThat(EvidenceSummaries.summarizeFault(false, observations).unplannedDatabaseFaults())
        .containsExactly("the version or settings of database-2 changed after set-up");
  }

  private static ServerObservation describeServer(String node, String commitLevel) {
    return new ServerObservation(node, "1.0", new TreeMap<>(Map.of("commit_level", commitLevel)));
  }
}
