package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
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

  /** The clients or {@code database.settings} decide the mode, so no origin cites the capture. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "active-defrag-max-scan-fields 1000; active-expire-effort 1; lfu-decay-time 1; tracking-table-max-keys 1000000",
        "loose_default_storage_engine = InnoDB; innodb_doublewrite = ON; innodb_flush_log_at_timeout = 1; relay_log_purge = ON; relay_log_recovery = OFF",
        "full_page_writes = 'on'; max_slot_wal_keep_size = '-1'; wal_receiver_timeout = '60000'; wal_sender_timeout = '60000'; wal_sync_method = 'fdatasync'; wal_writer_delay = '200'"
      })
  void captureThatNoOriginCitesRulesOutAYes(String capturedLines) {
    List<String> lines = List.of(capturedLines.split("; "));

    assertThat(computeAnswer(createServer(null, lines))).isEqualTo(Answer.NOT_YET);
    assertThat(computeAnswer(createServer(null, lines.subList(1, lines.size()))))
        .as("a file with only some of those names")
        .isEqualTo(Answer.YES);
    assertThat(computeAnswer(createServer(null, lines).withCaptureVersion(0)))
        .as("a file with all those names, in a later release")
        .isEqualTo(Answer.YES);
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
