package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.observation.ConfigurationObservation;
import org.lossmeter.recording.observation.ReplicationObservation;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.result.Answer;
import org.lossmeter.result.ServerSummary;

class LegacyCaptureTest {
  @ParameterizedTest
  @CsvSource({
    "capture of 2027-01-31, , NOT_YET",
    "capture of 2027-01-31, 2, YES",
    "server.conf, , YES"
  })
  void captureWithoutARecordedVersionRulesOutAYes(
      String fileName, Integer captureVersion, Answer expected) {
    ServerObservation server = createServer(fileName + ", line 9: wait_count is 1", List.of());

    assertThat(computeAnswer(server.withCaptureVersion(captureVersion))).isEqualTo(expected);
  }

  /** The clients choose this server's mode, so only its captured defaults hint at a capture. */
  @Test
  void captureThatNoOriginCitesRulesOutAYes() {
    Answer answer =
        computeAnswer(
            createServer(
                null, List.of("active-defrag-max-scan-fields 1000", "active-expire-effort 1")));

    KnownIssue.expectFailure(
        "uncited-stored-capture-keeps-yes",
        "NOT_YET",
        () -> assertThat(answer).isEqualTo(Answer.NOT_YET));
  }

  private static ServerObservation createServer(@Nullable String origin, List<String> lines) {
    return new ServerObservation(
        "database-1",
        "1",
        new TreeMap<>(),
        new ReplicationObservation("semi-sync", 1, "never", "fsync", origin),
        new ConfigurationObservation(lines, List.of()));
  }

  private static @Nullable Answer computeAnswer(ServerObservation server) {
    ServerSummary servers =
        CampaignModel.SERVERS.withMissingInputs(ServerSummary.of(List.of(server)).missingInputs());
    return new CampaignModel()
        .addTrial(attempt -> attempt.servers = servers)
        .getFirstProfile()
        .answer();
  }
}
