package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.rules.trial.LoadRules;

/** The hook is called at 10 s, and its fault takes effect at 25 s. */
class ExternalWindowTest {
  @ParameterizedTest
  @CsvSource({"true, 0", "true, 1000", "true, 14000", "false, 0", "false, 1000", "false, 14000"})
  void recordsAnIdlePrimaryBeforeAKillOrAPartition(boolean killed, long idleMillis) {
    FakeTrial trial = createTrial(idleMillis);
    if (killed) {
      trial.runAt(25_000, () -> trial.cluster.removeNode("database-1"));
    }
    trial.runAt(28_000, () -> trial.cluster.setReplica("database-2", 2, null));

    long expectedMillis = Math.min(idleMillis, 5_000);
    assertThat(measureIdleMillis(trial)).isBetween(expectedMillis - 150, expectedMillis + 150);
  }

  @Test
  void timeInWhichTheControllerWasStoppedCountsAsBeforeTheFault() {
    FakeTrial trial = createTrial(4_000);
    trial.runAt(20_000, () -> trial.stopController(26_000));
    trial.runAt(25_000, () -> trial.cluster.removeNode("database-1"));

    assertThat(measureIdleMillis(trial)).isGreaterThanOrEqualTo(4_000);
  }

  @ParameterizedTest
  @CsvSource({"1000, 2900", "100, 4750"})
  void partitionAtAnUnknownTimeNeedsAcksUntilTheElection(int capacity, long expectedMillis) {
    FakeTrial trial = createTrial(0, "20s");
    trial.runAt(15_000, () -> trial.worker.capacity = capacity);
    trial.runAt(28_000, () -> trial.cluster.setReplica("database-2", 2, null));

    assertThat(measureIdleMillis(trial)).isBetween(expectedMillis - 150, expectedMillis + 150);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "external, hook: lag | external, hook: kill | 0",
        "external, hook: lag | external, hook: kill | 1000",
        "apply-stall | external, hook: kill | 1000",
        "external, hook: lag | signal, signal: kill | 0",
        "external, hook: lag | signal, signal: kill | 1000"
      })
  void recordsTheLoadBeforeALaterStep(String first, String second, long idleMillis) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{action: %s, target: replicas}, {action: wait, duration: 15s}, {name: fault, action: %s, target: primary}]"
                .formatted(first, second));
    trial.runAt(25_050 - idleMillis, () -> trial.worker.capacity = 0);
    trial.runAt(25_050, () -> trial.cluster.removeNode("database-1"));
    trial.electAt(28_500, "database-2", 2);

    LoadInterval window = trial.runRound().stepWindows().get("fault");
    assertThat(window.end().millis()).isBetween(24_900L, 25_050L);
    assertThat(window.computeIdleMillis("database-1") > LoadRules.MAX_IDLE_MILLIS)
        .isEqualTo(idleMillis > 0);
  }

  /**
   * A hook stops the replicas at 20 s, which ends the acks. Commit 1 waits from {@code waitMillis},
   * and {@code laterCommit}, if any, from 24 s. The primary is killed at 25 s.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "external, hook: kill | 20000 | 1 | false",
        "signal, signal: kill | 20000 | 1 | false",
        "external, hook: kill | 21000 | 1 | true",
        "external, hook: kill | 20000 | 2 | true",
        "external, hook: kill | 20000 |   | true",
        "signal, signal: kill | 20000 |   | true"
      })
  void commitThatWaitsForStoppedReplicasShowsLoadAtALaterStep(
      String action, long waitMillis, @Nullable Long laterCommit, boolean expectedIdle) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{action: external, hook: stop, target: replicas}, {action: wait, duration: 15s}, {name: fault, action: %s, target: primary}]"
                .formatted(action));
    trial.runAt(20_000, () -> trial.cluster.removeNode("database-2"));
    trial.runAt(20_000, () -> trial.cluster.silentNodes.add("database-3"));
    trial.runAt(28_000, trial.cluster.silentNodes::clear);
    trial.runAt(20_000, () -> trial.worker.capacity = 0);
    trial.runAt(waitMillis, () -> trial.cluster.unconfirmedCommit = OptionalLong.of(1));
    trial.runAt(
        24_000,
        () ->
            trial.cluster.unconfirmedCommit =
                laterCommit == null ? OptionalLong.empty() : OptionalLong.of(laterCommit));
    trial.runAt(25_250, () -> trial.cluster.removeNode("database-1"));
    trial.electAt(28_500, "database-2", 2);

    LoadInterval window = trial.runRound().stepWindows().get("fault");
    assertThat(window.computeIdleMillis("database-1") > LoadRules.MAX_IDLE_MILLIS)
        .isEqualTo(expectedIdle);
  }

  /** Redis's FAILOVER pauses the writes from the hook at 25 s until its target has caught up. */
  @Test
  void writePauseOfASwitchoverIsNoIdleTimeBeforeIt() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "failover.manager=external",
            "fault.steps=[{action: external, hook: lag, target: database-3}, {action: wait, duration: 15s}, {name: fault, action: external, hook: switch, target: primary}]");
    trial.runAt(20_000, () -> trial.cluster.removeNode("database-3"));
    trial.runAt(25_100, () -> trial.worker.capacity = 0);
    trial.runAt(26_100, () -> trial.cluster.setReplica("database-1", 1, "database-2"));
    trial.electAt(26_100, "database-2", 2);

    long idleMillis = trial.runRound().stepWindows().get("fault").computeIdleMillis("database-1");

    KnownIssue.expectFailure(
        "switchover-pause-counts-as-idle",
        () -> assertThat(idleMillis).isLessThanOrEqualTo(LoadRules.MAX_IDLE_MILLIS));
  }

  /** A cancel can acknowledge a waiting commit, so a longer wait shows that none arrived. */
  @ParameterizedTest
  @CsvSource({
    "postgresql, seed=1, true",
    "postgresql, load.on_timeout=cancel, true",
    "postgresql, load.on_timeout=close, false",
    "redis, seed=1, false"
  })
  void waitBeyondTheClientsTimeoutShowsNoLoadIfTheyCancel(
      String type, String override, boolean expectedIdle) {
    assertThat(isIdleAfterALongWait("database.type=" + type, override)).isEqualTo(expectedIdle);
  }

  private static boolean isIdleAfterALongWait(String databaseOverride, String otherOverride) {
    FakeTrial trial =
        new FakeTrial(
            databaseOverride,
            otherOverride,
            "load.timeout=2s",
            "fault.steps=[{action: external, hook: stop, target: replicas}, {action: wait, duration: 15s}, {name: fault, action: external, hook: kill, target: primary}]");
    trial.runAt(20_000, () -> trial.cluster.removeNode("database-2"));
    trial.runAt(20_000, () -> trial.worker.capacity = 0);
    trial.runAt(20_000, () -> trial.cluster.unconfirmedCommit = OptionalLong.of(1));
    trial.runAt(25_250, () -> trial.cluster.removeNode("database-1"));
    trial.electAt(28_500, "database-3", 2);

    LoadInterval window = trial.runRound().stepWindows().get("fault");
    return window.computeIdleMillis("database-1") > LoadRules.MAX_IDLE_MILLIS;
  }

  /** The Sentinel becomes unreachable during the hook, or reports an election since before it. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 4000", "true, 0", "true, 4000"})
  void toolsStateDoesNotDateASlowKill(boolean reachable, long idleMillis) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "failover.manager=sentinel",
            "fault.steps=[{action: link-stall, target: failover-manager, peers: primary}, {action: wait, duration: 5s}, {name: fault, action: external, hook: slow, target: primary}]");
    trial.runAt(12_000, () -> trial.cluster.electing = reachable);
    trial.runAt(17_000, () -> trial.cluster.toolReachable = reachable);
    trial.runAt(25_000 - idleMillis, () -> trial.worker.capacity = 0);
    trial.runAt(25_000, () -> trial.cluster.removeNode("database-1"));
    trial.electAt(28_500, "database-2", 2);
    trial.runAt(28_500, () -> trial.cluster.electing = false);
    trial.runAt(28_500, () -> trial.cluster.toolReachable = true);

    LoadInterval window = trial.runRound().stepWindows().get("fault");
    assertThat(window.computeIdleMillis("database-1") > LoadRules.MAX_IDLE_MILLIS)
        .isEqualTo(idleMillis > 0);
  }

  /** The tool detects the partition in 3 s. The stated 8 s put the partition at the last ack. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 25_000, 27_000})
  void idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout(long hookEndMillis) {
    assertThat(measureIdleMillis(createExternalToolTrial(hookEndMillis))).isGreaterThan(4_500);
  }

  @Test
  void endOfTheHookShowsAPartitionAtTheLastAck() {
    assertThat(measureIdleMillis(createExternalToolTrial(20_100)))
        .isLessThanOrEqualTo(LoadRules.MAX_IDLE_MILLIS);
  }

  /** The hook blocks the load at 20 s, so no commit waits for a replica. */
  @ParameterizedTest
  @CsvSource({
    "20100, 20000, false, false",
    "20100, 25000, false, true",
    "25000, 20000, false, false",
    "25000, 25000, false, true",
    "25000, 20000, true, false",
    "20100, 25000, true, true"
  })
  void heartbeatsDateThePartitionOfAnIdlePrimary(
      long hookEndMillis, long partitionMillis, boolean fenced, boolean expectedIdle) {
    FakeTrial trial = createExternalToolTrial(hookEndMillis);
    trial.cluster.heartbeatReceivers = List.of("database-2", "database-3");
    trial.runAt(partitionMillis, () -> trial.cluster.heartbeatReceivers = List.of());
    if (fenced) {
      trial.runAt(27_000, () -> trial.cluster.removeNode("database-1"));
    }

    assertThat(measureIdleMillis(trial) > LoadRules.MAX_IDLE_MILLIS).isEqualTo(expectedIdle);
  }

  /**
   * The hook blocks the load and returns, and its background job partitions the primary at 25 s.
   * Without a heartbeat, the observations equal those of {@link
   * #endOfTheHookShowsAPartitionAtTheLastAck}.
   */
  @Test
  void idleTimeShowsBeforeAPartitionThatFollowsTheHook() {
    long idleMillis = measureIdleMillis(createExternalToolTrial(20_100));

    KnownIssue.expectFailure(
        "overstated-detection-timeout",
        () -> assertThat(idleMillis).isGreaterThan(LoadRules.MAX_IDLE_MILLIS));
  }

  /** The hook cuts off the load and then the replicas at 20 s. There is no heartbeat. */
  @Test
  void slowHookDoesNotPostponeAPartitionWithoutAWaitingCommit() {
    long idleMillis = measureIdleMillis(createExternalToolTrial(25_000));

    KnownIssue.expectFailure(
        "slow-partition-hook",
        () -> assertThat(idleMillis).isLessThanOrEqualTo(LoadRules.MAX_IDLE_MILLIS));
  }

  /** Commit 1 waits from {@code waitMillis}, and {@code laterCommit}, if any, from 26 s. */
  @ParameterizedTest
  @CsvSource({"20000, 1, false", "21000, 1, true", "20000, 2, true", "20000, , true"})
  void commitThatWaitsUntilTheElectionShowsThePartition(
      long waitMillis, @Nullable Long laterCommit, boolean expectedIdle) {
    FakeTrial trial = createExternalToolTrial(27_000);
    trial.runAt(waitMillis, () -> trial.cluster.unconfirmedCommit = OptionalLong.of(1));
    trial.runAt(
        26_000,
        () ->
            trial.cluster.unconfirmedCommit =
                laterCommit == null ? OptionalLong.empty() : OptionalLong.of(laterCommit));

    assertThat(measureIdleMillis(trial) > LoadRules.MAX_IDLE_MILLIS).isEqualTo(expectedIdle);
  }

  @Test
  void lateAckDoesNotPostponeAPartitionThatAWaitingCommitShows() {
    FakeTrial trial = createExternalToolTrial(27_000);
    trial.runAt(20_000, () -> trial.cluster.unconfirmedCommit = OptionalLong.of(1));
    trial.runAt(22_000, () -> trial.worker.capacity = 100);
    trial.runAt(22_020, () -> trial.worker.capacity = 0);

    assertThat(measureIdleMillis(trial)).isLessThanOrEqualTo(LoadRules.MAX_IDLE_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"27000, false", "26700, false", "26000, true"})
  void fencingOfAPartitionedPrimaryIsNotTheEffect(long waitEndMillis, boolean expectedIdle) {
    FakeTrial trial = createExternalToolTrial(20_000);
    trial.runAt(20_000, () -> trial.cluster.unconfirmedCommit = OptionalLong.of(1));
    trial.runAt(waitEndMillis, () -> trial.cluster.unconfirmedCommit = OptionalLong.empty());
    trial.runAt(27_000, () -> trial.cluster.removeNode("database-1"));

    assertThat(measureIdleMillis(trial) > LoadRules.MAX_IDLE_MILLIS).isEqualTo(expectedIdle);
  }

  /** Other traffic, or the replicas' heartbeats, cross the links until the partition. */
  @ParameterizedTest
  @CsvSource({"true, 25000", "true, 20000", "false, 25000", "false, 20000"})
  void contactWithTheReplicasShowsThatThePartitionCameLater(
      boolean heartbeats, long partitionMillis) {
    FakeTrial trial = createTrial(5_000, "8s");
    for (long tickMillis = 10_000; tickMillis < 28_000; tickMillis += 100) {
      long millis = tickMillis;
      trial.runAt(
          millis,
          () -> {
            long contactMillis = Math.min(millis, partitionMillis);
            trial.cluster.replicaSilenceMillis = heartbeats ? millis - contactMillis + 100 : null;
            trial.cluster.offset = heartbeats ? 0 : millis;
            trial.cluster.setPrimary("database-1", 1, "first");
            trial.cluster.setReplica("database-3", 1, "database-1");
            trial.cluster.offset = heartbeats ? 0 : contactMillis;
            trial.cluster.setReplica("database-2", 1, "database-1");
          });
    }
    trial.runAt(28_000, () -> trial.cluster.setReplica("database-2", 2, null));

    long expectedMillis = partitionMillis - 20_000;
    assertThat(measureIdleMillis(trial)).isBetween(expectedMillis - 300, expectedMillis + 150);
  }

  @Test
  void heartbeatsDoNotPostponeAPartitionThatDropsOnlyTheLog() {
    assertThat(measureIdleMillis(createOneWayPartition(true)))
        .isLessThanOrEqualTo(LoadRules.MAX_IDLE_MILLIS);
  }

  /** Only the waiting commit differs from a blocked load beside an application's writes. */
  @Test
  void positionsDoNotPostponeAPartitionThatDropsOnlyConfirmations() {
    FakeTrial trial = createOneWayPartition(false);
    trial.runAt(20_000, () -> trial.cluster.unconfirmedCommit = OptionalLong.of(1));

    assertThat(measureIdleMillis(trial)).isLessThanOrEqualTo(LoadRules.MAX_IDLE_MILLIS);
  }

  /** The acks end at 20 s, and a tool with a stated detection timeout of 8 s elects at 28 s. */
  private static FakeTrial createExternalToolTrial(long hookEndMillis) {
    FakeTrial trial =
        new FakeTrial(
            "failover.manager=external",
            "failover.detection_timeout=8s",
            "fault.steps=[{action: external, hook: slow, target: primary}]");
    trial.agent.hookExit = new CompletableFuture<>();
    trial.runAt(hookEndMillis, () -> trial.agent.hookExit.complete(null));
    trial.runAt(20_000, () -> trial.worker.capacity = 0);
    trial.runAt(28_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.electAt(28_500, "database-2", 2);
    trial.runAt(28_500, () -> trial.worker.capacity = 1_000);
    return trial;
  }

  /** The partition ends the acks at 20 s, and the stated detection timeout is accurate. */
  private static FakeTrial createOneWayPartition(boolean dropsLog) {
    FakeTrial trial = createTrial(5_000, "8s");
    for (long tickMillis = 10_000; tickMillis < 28_000; tickMillis += 100) {
      long millis = tickMillis;
      trial.runAt(
          millis,
          () -> {
            long contactMillis = Math.min(millis, 20_000);
            trial.cluster.replicaSilenceMillis = (dropsLog ? 0 : millis - contactMillis) + 100;
            trial.cluster.offset = millis;
            trial.cluster.setPrimary("database-1", 1, "first");
            trial.cluster.offset = dropsLog ? contactMillis : millis;
            trial.cluster.setReplica("database-2", 1, "database-1");
            trial.cluster.setReplica("database-3", 1, "database-1");
          });
    }
    trial.runAt(28_000, () -> trial.cluster.setReplica("database-2", 2, null));
    return trial;
  }

  private static FakeTrial createTrial(long idleMillis) {
    return createTrial(idleMillis, "3s");
  }

  private static FakeTrial createTrial(long idleMillis, String detectionTimeout) {
    FakeTrial trial =
        new FakeTrial(
            "failover.detection_timeout=" + detectionTimeout,
            "fault.steps=[{action: external, hook: slow, target: primary}]");
    trial.runAt(25_000 - idleMillis, () -> trial.worker.capacity = 0);
    trial.electAt(28_500, "database-2", 2);
    trial.runAt(28_500, () -> trial.worker.capacity = 1_000);
    return trial;
  }

  private static long measureIdleMillis(FakeTrial trial) {
    return trial.runRound().externalWindow().computeIdleMillis("database-1");
  }
}
