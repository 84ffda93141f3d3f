package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Endpoint;

@Tag("extended")
@Tag("postgresql")
class PatroniRestoreTest {
  @TempDir Path directory;

  /**
   * Patroni judges a killed standby by its last restart point, so it does not rewind one that then
   * replays past the fork. That standby streams the end of the old timeline at every retry.
   */
  @Test
  void restoreRebuildsADivergedStandbyThatStillStreams() throws Exception {
    String[] settings =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s failover.deadline=20s replication.mode=async load.rate=100 load.duration=10s fault.type=double-failure fault.count=2 fault.varied=false database.settings.wal_retrieve_retry_interval=20ms"
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      JsonNode result = trial.awaitResult(3);

      // The second fault is withheld unless the rebuilt standby keeps replicating.
      assertThat(result.get("rounds")).as(result.get("reason_details").toString()).hasSize(2);
      assertThat(result.at("/trial/observations/rounds/0/restore").findValuesAsText("kind"))
          .contains("rebuilt");
    }
  }

  /**
   * Without use_pg_rewind, a demoted leader does not start on its successor's timeline. Its copy
   * must not wait for a spread checkpoint.
   */
  @Test
  void restoreCopiesADivergedLeaderWithoutReportingDamage() throws Exception {
    String stack =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s";
    AdapterContractTest.assumeRunnable(List.of(stack.split(" ")));
    Files.writeString(
        directory.resolve("patroni.yml"),
        "bootstrap: {dcs: {ttl: 6, loop_wait: 2, retry_timeout: 2}}\ntags: {clonefrom: true}");
    Path localFile =
        Files.writeString(
            directory.resolve("own.yaml"), "configurations: {own: {failover_tool: patroni.yml}}");
    List<String> settings =
        new ArrayList<>(
            List.of(
                (stack
                        + " database.configuration=own failover.deadline=20s load.rate=100 load.duration=10s fault.count=2")
                    .split(" ")));
    settings.add(
        """
        fault.steps=[{name: fault, action: link-stall, target: primary, peers: peers},
          {action: wait, until: promotion}, {action: heal}, {action: wait, duration: 8s},
          {action: signal, signal: kill, target: primary}]
        """);
    settings.add("--local-config=" + localFile);
    try (RunningTrial trial = new RunningTrial(directory, settings.toArray(String[]::new))) {
      trial.process.awaitStderr("round 2 of 2");
      trial.process.interruptGroup();

      assertThat(
              trial
                  .awaitResult(3)
                  .at("/trial/observations/rounds/0/restore")
                  .findValuesAsText("kind"))
          .containsOnly("rebuilt");
      assertThat(trial.outputDirectory.resolve("logs/database-1/output.log"))
          .content()
          .doesNotContain("checkpoint starting: force wait");
      assertThat(Files.readAllLines(trial.outputDirectory.resolve("logs/database-1/output.log")))
          .as("Patroni must not keep restarting the server while its rows are checked")
          .filteredOn(line -> line.contains("received fast shutdown request"))
          .hasSizeLessThan(5);
    }
  }

  @Test
  void restoreReportsANodeThatPatroniCannotStart() throws Exception {
    String[] settings =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s failover.deadline=30s load.rate=100 load.duration=10s load.on_timeout=close fault.count=2 fault.varied=false"
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      ProcessHandle primary = Objects.requireNonNull(trial.awaitLoad().get("database-1"));
      List<Path> walSegments;
      try (Stream<Path> attempts = Files.list(trial.outputDirectory.resolve("data/attempts"));
          Stream<Path> files =
              Files.list(
                  attempts.findAny().orElseThrow().resolve("data/database-1/server/data/pg_wal"))) {
        walSegments = files.filter(Files::isRegularFile).toList();
      }
      trial.process.waitUntil(() -> !primary.isAlive());
      for (Path segment : walSegments) {
        Files.deleteIfExists(segment);
      }

      assertThat(trial.awaitResult(5).get("reason_details").toString())
          .contains("database-1 did not start on its own files");
      // Patroni logs this from the SIGCHLD handler that it installs as PID 1, which can deadlock.
      assertThat(trial.outputDirectory.resolve("logs/database-2/output.log"))
          .content()
          .contains("postmaster pid=")
          .doesNotContain("Reaped pid=");
    }
  }

  /** A paused primary leaves such a key only if it wins a race, so the test writes the key. */
  @Test
  void restoreCorrectsASyncKeyThatNamesAnotherLeader() throws Exception {
    String[] settings =
        "database.type=postgresql failover.manager=patroni failover.detection_timeout=6s failover.settle_time=15s load.rate=100 load.duration=10s load.on_timeout=close fault.count=2 fault.varied=false"
            .split(" ");
    AdapterContractTest.assumeRunnable(List.of(settings));
    try (RunningTrial trial = new RunningTrial(directory, settings)) {
      long etcdPid = Objects.requireNonNull(trial.awaitLoad().get("etcd-1")).pid();
      List<String> command = new ArrayList<>(List.of("nsenter", "--target=" + etcdPid, "--net"));
      if (!Files.isSameFile(
          Path.of("/proc/self/ns/user"), Path.of("/proc/" + etcdPid + "/ns/user"))) {
        command.addAll(List.of("--user", "--preserve-credentials"));
      }
      JsonNode etcd =
          trial
              .readJson("processes.json")
              .get("processes")
              .valueStream()
              .filter(entry -> entry.get("name").asText().equals("etcd-1"))
              .findFirst()
              .orElseThrow();
      String etcdHost = Endpoint.parse(etcd.get("address").asText()).host();
      command.addAll(
          List.of(
              "python3",
              Path.of("src/test/resources/postgresql/replace_sync_leader.py")
                  .toAbsolutePath()
                  .toString(),
              etcdHost));

      assertThat(
              new ProcessBuilder(command)
                  .redirectError(ProcessBuilder.Redirect.INHERIT)
                  .start()
                  .waitFor())
          .isZero();
      trial.process.awaitStderr("round 2 of 2");
      trial.process.interruptGroup();

      assertThat(
              trial
                  .awaitResult(5)
                  .at("/trial/observations/rounds/0/restore")
                  .findValuesAsText("kind"))
          .containsOnlyOnce("manager_corrected");
      assertThat(
              trial.outputDirectory.resolve(
                  "logs/"
                      + trial.readJson("result.json").at("/rounds/0/new_primary").asText()
                      + "/output.log"))
          .content()
          .contains("Synchronous replication key updated by someone else");
    }
  }
}
