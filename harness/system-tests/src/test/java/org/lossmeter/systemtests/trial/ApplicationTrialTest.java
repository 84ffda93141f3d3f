package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.EventKinds;
import org.lossmeter.process.EventLog;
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

  /** Calls its first write unanswered, stores none, and acknowledges it once a file exists. */
  private static final String LATE_ACK_SCRIPT =
      """
      read request client sequence
      echo unanswered $client $sequence
      (until [ -e late-ack.run ]; do sleep 0.1; done; echo acknowledged $client $sequence) &
      while read request next_client next_sequence; do echo rejected $next_client $next_sequence; done
      """;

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
              late:
                command: [sh, late.sh]
                read: SELECT 1, 1 WHERE false
            """);
    Files.writeString(directory.resolve("late.sh"), LATE_ACK_SCRIPT);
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

  /** The rates leave a slow disk time for the fsyncs of each transaction. */
  @Test
  void perlApplicationIsRewoundUnderDurableSettings(
      @TempDir(factory = DiskDirectoryFactory.class) Path diskDirectory) throws IOException {
    AdapterContractTest.assumeInstalled("mariadb");
    directory = diskDirectory;
    writeLocalConfiguration();
    try (RunningTrial trial =
        startTrial(
            "mariadb",
            "perl-payments",
            "fault.count=2",
            "database.nodes=2",
            "failover.require_quorum=false",
            "load.clients=2",
            "load.rate=10",
            "load.application_rate=10",
            "replication.ack_point=fsync",
            "database.settings.sync_binlog=1",
            "database.settings.innodb_flush_log_at_trx_commit=1")) {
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

  /** The worker's events are lost as with its machine, and no controller remains. */
  @Test
  @Tag("postgresql")
  void lateAckThatOnlyTheLedgerHasCountsAfterAnAbort() throws Exception {
    AdapterContractTest.assumeInstalled("postgresql");
    try (RunningTrial trial =
        startTrial("postgresql", "late", "fault.count=2", "load.duration=1h", "load.rate=20")) {
      trial.process.waitUntil(() -> !findFiles(trial, ".*/000001-closed-.*zip").isEmpty());
      Files.createFile(directory.resolve("late-ack.run"));
      trial.process.waitUntil(() -> deleteRetractionEvents(trial));
      trial.process.waitUntil(() -> killControllerUnlessEnded(trial));

      JsonNode result = trial.awaitResult(4);

      assertThat(result.at("/round_findings/0/loss_bounds/upper").asLong())
          .isGreaterThan(result.at("/round_findings/0/loss_bounds/lower").asLong());
      assertThat(RecordingReader.read(trial.outputDirectory.resolve("recording")).events())
          .anyMatch(event -> event.details().containsKey(EventKinds.RETRACTION));
    }
  }

  private static boolean deleteRetractionEvents(RunningTrial trial) throws IOException {
    for (Path file : findFiles(trial, ".*/worker-1/" + EventLog.FILE_NAME)) {
      if (Files.readString(file).contains(EventKinds.RETRACTION)) {
        return Files.deleteIfExists(file);
      }
    }
    return false;
  }

  /** Unlike SIGKILL, SIGUSR1 counts as a crash, and the third one ends the attempt. */
  private static boolean killControllerUnlessEnded(RunningTrial trial) throws Exception {
    for (JsonNode entry : trial.readJson("processes.json").get("processes")) {
      long pid = entry.path("pid").asLong();
      if (entry.get("name").asText().equals("controller")
          && trial.process.getHandle().descendants().anyMatch(process -> process.pid() == pid)) {
        new ProcessBuilder("sh", "-c", "kill -USR1 " + pid).start().waitFor();
      }
    }
    return Files.exists(trial.outputDirectory.resolve("result.json"));
  }

  /** Unlike a walk, this tolerates the files that the servers delete meanwhile. */
  private static List<Path> findFiles(RunningTrial trial, String pattern) {
    return listFiles(trial.outputDirectory.toFile())
        .filter(file -> file.toString().matches(pattern))
        .toList();
  }

  private static Stream<Path> listFiles(File parent) {
    File[] children = parent.listFiles();
    return children == null
        ? Stream.of(parent.toPath())
        : Stream.of(children).flatMap(ApplicationTrialTest::listFiles);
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
