package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.Rounds;

/** Runs the example applications, and compares their own lists of acks with lossmeter's. */
@Tag("extended")
class ApplicationTrialTest {
  private static final Path EXAMPLES = Path.of("../../examples/application").toAbsolutePath();
  private static final String LOSING_STEPS =
      "fault.steps=[{action: link-stall, target: primary, peers: replicas}, {action: wait, duration: 1s},"
          + " {name: fault, action: signal, signal: kill, target: primary}]";

  @TempDir Path directory;

  @BeforeEach
  void writeLocalConfiguration() throws IOException {
    Files.writeString(
        directory.resolve("local.yaml"),
        Files.readString(EXAMPLES.resolve("local.yaml"))
                .replaceAll("(payments\\.p[yl])]", EXAMPLES + "/$1, .]")
            + """
              stale:
                command: [cat]
                read: SELECT 21, 1
            """);
  }

  /**
   * The second round promotes a node that the restore rewound, whose tables must be the primary's.
   */
  @Test
  void perlApplicationFindsTheSameLostWritesAfterARewind() throws IOException {
    AdapterContractTest.assumeInstalled("mariadb");
    try (RunningTrial trial =
        startTrial(
            "mariadb",
            "perl-payments",
            "fault.count=2",
            "database.nodes=2",
            "failover.require_quorum=false",
            // With several fsyncs for each transaction, a replica on a slow disk never catches up.
            "replication.ack_point=receive",
            "database.settings.sync_binlog=0",
            "database.settings.innodb_flush_log_at_trx_commit=2")) {
      JsonNode result = trial.awaitResult(3);

      assertThat(result.at("/rounds/1/new_primary").asText()).isEqualTo("database-1");
      assertThat(result.get("anomalies")).isEmpty();
      assertSameLostWrites(trial, result);
    }
  }

  @Test
  @Tag("postgresql")
  void pythonApplicationFindsTheSameLostWrites() throws IOException {
    AdapterContractTest.assumeInstalled("postgresql");
    try (RunningTrial trial = startTrial("postgresql", "python-payments")) {
      assertSameLostWrites(trial, trial.awaitResult(3));
      assertThat(trial.process.readStdout()).contains("its writes have no log check");
      trial.assertSecretAbsent(
          Files.readString(trial.outputDirectory.resolve("database.token")).strip());
    }
  }

  @Test
  @Tag("postgresql")
  void refusesAReadThatReturnsRowsBeforeTheLoad() throws IOException {
    AdapterContractTest.assumeInstalled("postgresql");
    try (RunningTrial trial = startTrial("postgresql", "stale")) {
      assertThat(trial.awaitResult(4).get("reason_details").toString())
          .contains("applications.stale.read returns rows before the load");
    }
  }

  private RunningTrial startTrial(String type, String application, String... settings)
      throws IOException {
    return new RunningTrial(
        directory,
        Stream.concat(
                Stream.of(
                    "--local-config=local.yaml",
                    "database.type=" + type,
                    "load.application=" + application,
                    "load.rate=200",
                    "fault.at=2s",
                    "replication.mode=async",
                    LOSING_STEPS),
                Stream.of(settings))
            .toArray(String[]::new));
  }

  /** A write that was answered too late is uncovered, so only the application knows its ack. */
  private void assertSameLostWrites(RunningTrial trial, JsonNode result) throws IOException {
    Recording recording = RecordingReader.read(trial.outputDirectory.resolve("recording"));
    IdentitySet ownAcks = new IdentitySet();
    for (String line :
        Files.readAllLines(directory.resolve(recording.trial().attemptId() + ".acks"))) {
      String[] fields = line.split(" ", -1);
      ownAcks.add(
          Integer.parseInt(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[1]));
    }
    IdentitySet ownLoss =
        ownAcks
            .subtract(recording.state().valid())
            .subtract(recording.outcomes().getIdentities(Outcome.UNCOVERED));
    IdentitySet lost = new Classification(new Rounds(recording)).getIdentities(WriteClass.LOST);

    assertThat(ClientSlots.of(recording.trial().settings()).selectApplicationWrites(lost))
        .isEqualTo(ownLoss);
    assertThat(result.at("/application/counts/lost").asLong())
        .isPositive()
        .isEqualTo(ownLoss.getCardinality());
  }
}
