package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import redis.clients.jedis.Jedis;

@Tag("extended")
class AttachedClusterTest {
  private static final String KILL_STEP =
      "{name: fault, action: external, hook: kill, target: primary}";
  private static final String PROMOTE_STEP =
      "{action: external, hook: promote, target: database-2, expect: promotion}";

  @TempDir Path directory;
  private RedisDeployment deployment;

  @BeforeEach
  void startDeployment() throws IOException {
    deployment = new RedisDeployment(directory);
    AdapterContractTest.assumeInstalled("redis");
    deployment.startServers();
    Path passwordFile =
        Files.writeString(directory.resolve("password"), RedisDeployment.PASSWORD + "\n");
    Files.writeString(
        directory.resolve("local.yaml"),
        """
        clusters:
          staging:
            nodes: ["127.0.0.1:%d", "127.0.0.1:%d", "127.0.0.1:%d"]
            password_file: password
            cleanup_hook: restore
            actions: {signal: slow, restore: slow}
        hooks:
          restore: [sh, -c, 'sleep 1; echo "$LOSSMETER_CLUSTER" >>restored']
          slow: [./slow-hook]
          kill: [sh, -c, kill -9 %d]
          promote:
            - sh
            - -c
            - 'REDISCLI_AUTH=$(cat "$0") redis-cli -e -u "redis://$LOSSMETER_ADDRESSES" REPLICAOF NO ONE'
            - "%s"
        """
            .formatted(
                deployment.getPort(2),
                deployment.getPort(1),
                deployment.getPort(0),
                deployment.getFirstPrimaryPid(),
                passwordFile));
  }

  @AfterEach
  void stopDeployment() {
    deployment.close();
  }

  @Test
  void countsWritesLostByAHookThatPromotesBeforeItFences() throws IOException {
    try (RunningTrial trial =
            startTrial(
                "fault.steps=["
                    + PROMOTE_STEP
                    + ", {action: wait, duration: 1s}, "
                    + KILL_STEP
                    + "]",
                "replication.mode=async");
        Jedis newPrimary = deployment.connectToServer(1)) {
      JsonNode counts = trial.awaitResult(3).get("counts");

      String keyPrefix =
          "lossmeter-" + trial.readJson("recording/trial.json").get("attempt_id").asText() + ":";
      Set<String> keys = newPrimary.keys("*");
      assertThat(keys).filteredOn(key -> !key.startsWith(keyPrefix)).containsExactly("orders");
      assertThat(newPrimary.get("orders")).isEqualTo("unchanged");
      assertThat(counts.get("lost").asLong()).isPositive();
      assertThat(counts.get("present").asLong())
          .isEqualTo(
              keys.stream()
                  .filter(key -> key.startsWith(keyPrefix) && !key.contains("lossmeter:"))
                  .mapToLong(newPrimary::llen)
                  .sum());
      trial.assertSecretAbsent(RedisDeployment.PASSWORD);
    }
  }

  @Test
  void followsAPromotionByTheDeploymentsOwnSentinels() throws IOException {
    deployment.startSentinels();
    try (RunningTrial trial =
        startTrial("fault.steps=[" + KILL_STEP + "]", "failover.deadline=60s")) {
      trial.awaitResult(0);

      JsonNode failover = trial.readJson("result.json").at("/trial/failover");
      assertThat(failover.get("old_primary").asText()).isEqualTo("database-3");
      assertThat(failover.get("new_primary").asText()).isIn("database-1", "database-2");
      int primaryIndex = failover.get("new_primary").asText().equals("database-1") ? 2 : 1;
      try (Jedis newPrimary = deployment.connectToServer(primaryIndex)) {
        assertThat(newPrimary.keys("*")).as("the keys after zero_loss").containsExactly("orders");
      }
    }
  }

  /** The acks stop at once, and the election follows after the stated timeout. */
  @Test
  void idlePrimaryThatStillHasItsReplicasIsNotPartitioned() throws IOException {
    Path hook =
        Files.writeString(
            directory.resolve("slow-hook"),
            """
        #!/bin/sh -e
        export REDISCLI_AUTH=%s
        redis-cli -e -p %d CLIENT PAUSE 60000 WRITE
        sleep 6
        redis-cli -e -p %d REPLICAOF NO ONE
        redis-cli -e -p %d REPLICAOF 127.0.0.1 %3$d
        sleep 1
        kill -9 %d
        """
                .formatted(
                    RedisDeployment.PASSWORD,
                    deployment.getPort(0),
                    deployment.getPort(1),
                    deployment.getPort(2),
                    deployment.getFirstPrimaryPid()));
    assertThat(hook.toFile().setExecutable(true)).isTrue();
    try (RunningTrial trial =
        startTrial(
            "fault.steps=[{name: fault, action: external, hook: slow, target: primary}]",
            "failover.detection_timeout=6s")) {
      JsonNode result = trial.awaitResult(5);

      assertThat(result.get("reasons").toString()).contains("insufficient_acks");
      AdapterContractTest.assertProcessIdentities(trial.outputDirectory);
    }
  }

  /** The Sentinels promote, and make each former primary a replica once it continues. */
  @Test
  void runsRoundsOfAPresetThroughTheClustersActions() throws Exception {
    deployment.startSentinels();
    writeHook(
        """
        echo "$LOSSMETER_ACTION ${LOSSMETER_SIGNAL:-} $LOSSMETER_TARGETS $LOSSMETER_PRIMARY" >>actions
        case $LOSSMETER_ACTION:${LOSSMETER_ADDRESSES##*:} in
          signal:%d) kill -s "$LOSSMETER_SIGNAL" %d ;;
          signal:%d) kill -s "$LOSSMETER_SIGNAL" %d ;;
          signal:%d) kill -s "$LOSSMETER_SIGNAL" %d ;;
        esac
        """
            .formatted(
                IntStream.range(0, 3)
                    .boxed()
                    .flatMap(
                        index ->
                            Stream.<Object>of(deployment.getPort(index), deployment.getPid(index)))
                    .toArray()));
    try (RunningTrial trial =
        startTrial("fault.type=pause", "fault.count=2", "failover.deadline=60s")) {
      trial.process.waitUntil(() -> !trial.process.getHandle().isAlive());
      JsonNode result = trial.readJson("result.json");
      String secondPrimary = result.at("/rounds/0/new_primary").asText();

      assertThat(result.get("rounds")).hasSize(2);
      assertThat(result.get("reasons").toString())
          .doesNotContain("fault_missed", "restore_failed", "no_failover");
      assertThat(Files.readAllLines(directory.resolve("actions")))
          .startsWith(
              "signal stop database-3 database-3",
              "signal cont database-3 " + secondPrimary,
              "restore  %s,database-3 %s"
                  .formatted(
                      secondPrimary.equals("database-1") ? "database-2" : "database-1",
                      secondPrimary),
              "signal stop %1$s %1$s".formatted(secondPrimary));
    }
  }

  @Test
  void actionWhoseHookDoesNothingIsMissed() throws IOException {
    writeHook("true");
    try (RunningTrial trial =
        startTrial("fault.type=kill-9", "failover.detection_timeout=1s", "failover.deadline=2s")) {
      assertThat(trial.awaitResult(5).get("reasons").toString()).contains("fault_missed");
    }
  }

  private void writeHook(String script) throws IOException {
    Path hook = Files.writeString(directory.resolve("slow-hook"), "#!/bin/sh -e\n" + script);
    assertThat(hook.toFile().setExecutable(true)).isTrue();
  }

  @Test
  void runsTheCleanupHookAfterAnInterruption() throws Exception {
    try (RunningTrial trial = startTrial("fault.type=none", "load.duration=5m")) {
      trial.process.awaitStderr("writing to");
      trial.process.interruptGroup();
      trial.process.waitUntil(() -> !trial.process.getHandle().isAlive());

      assertThat(directory.resolve("restored")).hasContent("staging");
    }
  }

  @Test
  void deathOfTheLocalAgentEndsTheHooksChildAndRunsTheCleanupHook() throws Exception {
    Path pidFile = directory.resolve("pids");
    Files.setPosixFilePermissions(
        Files.writeString(
            directory.resolve("slow-hook"),
            "#!/bin/sh\nsleep 300 &\necho $! >pids.tmp\nmv pids.tmp pids\nwait\n"),
        PosixFilePermissions.fromString("rwx------"));
    try (RunningTrial trial =
        startTrial("fault.steps=[{name: fault, action: external, hook: slow, target: primary}]")) {
      ProcessHandle agent = trial.awaitLoad().get("controller").parent().orElseThrow();
      trial.process.waitUntil(() -> Files.exists(pidFile));
      ProcessHandle child =
          ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).orElseThrow();
      agent.destroyForcibly();
      trial.awaitResult(4);

      // A zombie has no command.
      boolean survived = child.info().command().isPresent();
      child.destroyForcibly();
      SoftAssertions.assertSoftly(
          softly -> {
            softly.assertThat(survived).as("the hook's child runs").isFalse();
            softly.assertThat(directory.resolve("restored")).hasContent("staging");
          });
    }
  }

  @Test
  void reportsNoCountIfTheHookLeavesTwoPrimaries() throws IOException {
    try (RunningTrial trial =
        startTrial(
            "fault.steps=[" + PROMOTE_STEP + "]",
            "failover.detection_timeout=1s",
            "failover.deadline=2s")) {
      JsonNode result = trial.awaitResult(4);

      assertThat(result.get("reasons").toString()).contains("multiple_primaries");
      assertThat(result.has("counts")).isFalse();
    }
  }

  @Test
  void refusesToCertifyFsyncOnServersWithoutAnAppendOnlyFile() throws IOException {
    try (RunningTrial trial = startTrial("fault.type=none", "replication.ack_point=fsync")) {
      assertThat(trial.process.awaitExit(2).readStderr())
          .contains("ack_point", "appendonly")
          .doesNotContain("timed out");
      assertThat(trial.outputDirectory.resolve("result.json")).doesNotExist();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "fault.type=power-cut, power-cut (for step fault)",
    "fault.type=split-brain, link-stall (for step fault)",
    "failover.manager=builtin, needs failover.manager",
    "database.settings.hz=10, excludes database.settings",
    "database.cluster=production, [staging]",
    "database.type=builtin, database.cluster is not supported"
  })
  void refusesWhatItCannotApply(String setting, String expectedMessage) throws IOException {
    try (RunningTrial trial = startTrial("fault.type=none", setting)) {
      assertThat(trial.process.awaitExit(2).readStderr()).contains(expectedMessage);
    }
  }

  private RunningTrial startTrial(String... settings) throws IOException {
    return new RunningTrial(
        directory,
        Stream.concat(
                Stream.of(
                    "--local-config=local.yaml",
                    "database.type=redis",
                    "replication.mode=semi-sync",
                    "database.cluster=staging",
                    "replication.ack_point=receive",
                    "failover.detection_timeout=3s"),
                Stream.of(settings))
            .toArray(String[]::new));
  }
}
