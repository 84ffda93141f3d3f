package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.recording.history.ProbeReply.ADMITTED;
import static org.lossmeter.recording.history.ProbeReply.DISCONNECTED;
import static org.lossmeter.recording.history.ProbeReply.ERROR;
import static org.lossmeter.recording.history.ProbeReply.SILENT;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.history.ProbeReply;

/** Replication stalls at 10 s, and database-2 is promoted at 18 s. */
class IdlePrimaryTest {
  @ParameterizedTest
  @CsvSource({
    "async, replicas, 13000, false, true",
    "async, replicas, 14700, false, false",
    "async, replicas, 10000, true, false",
    "async, clients, 13000, false, false",
    "semi-sync, replicas, 10000, false, true",
    "semi-sync, replicas, 10000, true, false"
  })
  void recordsAnIdlePrimaryBeforeALaterStep(
      String mode, String peers, long lastAckMillis, boolean commitWaits, boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "replication.mode=" + mode,
            "fault.steps=[{action: link-stall, target: primary, peers: %s}, {action: wait, duration: 5s}, %s]"
                .formatted(peers, FakeTrial.KILL));
    trial.runAt(lastAckMillis, () -> trial.worker.capacity = 0);
    trial.worker.probeReply = commitWaits ? ADMITTED : SILENT;
    trial.cluster.primarySynchronous = commitWaits;

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /**
   * Commits wait from 10 s. At 15 s the clients time out, and they reconnect within the given time.
   */
  @ParameterizedTest
  @CsvSource({"900, ADMITTED, false", "900, SILENT, true", "2300, ADMITTED, true"})
  void clientsMayReconnectAfterTheirCommitsHaveTimedOut(
      long reconnectMillis, ProbeReply reply, boolean expected) {
    FakeTrial trial = createPartition("semi-sync");
    trial.worker.probeReply = ADMITTED;
    trial.runAt(15_000, () -> trial.worker.reconnecting = true);
    trial.runAt(15_000, () -> trial.worker.probeReply = reply);
    trial.runAt(15_000 + reconnectMillis, () -> trial.worker.reconnecting = false);
    trial.runAt(15_000 + reconnectMillis, () -> trial.worker.probeReply = ADMITTED);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** The primary's commits hang for a reason that is no part of the fault. */
  @Test
  void admittedProbesAreNoLoadOnAnAsyncPrimary() {
    FakeTrial trial = createIdleTrial("link-delay, peers: replicas, delay: 1s");
    trial.worker.probeReply = ADMITTED;

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  /** No commit waits for a replica after the fallback at 12 s, so their hang hides its loss. */
  @Test
  void commitsThatHangBeyondTheFallbackAreNoLoad() {
    FakeTrial trial =
        new FakeTrial(
            "replication.fallback_timeout=2s",
            "fault.steps=[{name: fault, action: link-stall, target: primary, peers: replicas, duration: 10s}]");
    trial.worker.probeReply = ADMITTED;
    trial.runAt(10_000, () -> trial.worker.capacity = 0);

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  /** The replicas catch up during the hang, so even a lagging one would lose nothing. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void semiSyncCommitsShowLoadOnlyIfTheyWaitForAReplica(boolean hang) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{action: apply-stall, target: replicas}, {action: wait, duration: 5s}, %s]"
                .formatted(FakeTrial.KILL));
    trial.worker.probeReply = ADMITTED;
    trial.runAt(12_000, () -> trial.worker.capacity = 0);
    trial.runAt(14_000, () -> trial.worker.commitsHang = hang);

    assertThat(isIdleAtFault(trial)).isEqualTo(hang);
  }

  @ParameterizedTest
  @CsvSource({"12000, false", "18000, true"})
  void recordsAnIdlePrimaryDuringAPartition(long resumeMillis, boolean expected) {
    FakeTrial trial = createPartition("async");
    trial.runAt(resumeMillis, () -> trial.worker.capacity = 1_000);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** A peak of {@code load.stages} can hide this idle time in the share of the 5 s window. */
  @ParameterizedTest
  @CsvSource({
    "'', 8000, true",
    "'', 9600, false",
    "'{action: link-delay, target: primary, peers: replicas, delay: 1s},', 8000, true",
    "'{action: link-delay, target: primary, peers: replicas, delay: 1s}, {action: wait, duration: 400ms},', 9600, true"
  })
  void countsTheIdleTimeBeforeTheFirstStep(
      String earlierSteps, long lastAckMillis, boolean expected) {
    FakeTrial trial = new FakeTrial("fault.steps=[" + earlierSteps + FakeTrial.KILL + "]");
    trial.runAt(lastAckMillis, () -> trial.worker.capacity = 0);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** The wait ends in a fallback at 14 s, but no client reaches the primary any more. */
  @Test
  void recordsAnIdlePrimaryAfterItsFallback() {
    FakeTrial trial = createPartition("semi-sync");
    trial.worker.probeReply = ADMITTED;
    trial.runAt(14_000, () -> trial.worker.probeReply = SILENT);
    assertThat(isIdleAtFault(trial)).isTrue();
  }

  /** database-2 is promoted at 13 s, and database-1 stays writable beyond its fallback at 15 s. */
  @ParameterizedTest
  @CsvSource({"14000, false", "15300, false", "18000, true"})
  void recordsAnIdlePrimaryWhoseFallbackFollowsThePromotion(long resumeMillis, boolean expected) {
    FakeTrial trial = createLateFallback("builtin");
    trial.runAt(resumeMillis, () -> trial.worker.capacity = 1_000);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** The fallback at 12 s precedes the promotion at 16 s, after which the load resumes. */
  @Test
  void successorsAcksDoNotExplainIdleTimeBeforeTheElection() {
    FakeTrial trial = createPartition("semi-sync");
    trial.worker.probeReply = ADMITTED;
    trial.runAt(12_000, () -> trial.worker.probeReply = SILENT);
    trial.runAt(15_500, () -> trial.cluster.setReplica("database-2", 2, null));
    trial.runAt(16_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(16_100, () -> trial.worker.destination = "database-2");
    trial.runAt(16_200, () -> trial.worker.capacity = 1_000);

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  /** database-2 replaces the primary at 11 s, and is killed at 15 s. */
  @ParameterizedTest
  @CsvSource({"0, true", "1000, false"})
  void recordsASuccessorThatNeverAcknowledgesBeforeTheFault(long capacity, boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "replication.mode=async",
            "fault.steps=[{action: signal, signal: kill, target: primary}, {action: wait, duration: 5s}, {name: fault, action: signal, signal: kill, target: current-primary}]");
    trial.runAt(10_500, () -> trial.worker.capacity = capacity);
    trial.electAt(11_000, "database-2", 2);
    trial.electAt(18_000, "database-3", 3);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expected);
  }

  /** The clients stay connected to the paused primary until after the promotion at 13 s. */
  @Test
  void waitOnAnIdleSuccessorDoesNotMakeAnEarlierStepIdle() {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{name: fault, action: signal, signal: stop, target: primary, duration: 10s}]");
    trial.runAt(10_100, () -> trial.worker.capacity = 0);
    trial.electAt(13_000, "database-2", 2);
    trial.runAt(13_000, () -> trial.worker.probeReply = ADMITTED);
    trial.runAt(14_000, () -> trial.worker.probeReply = SILENT);
    trial.runAt(21_000, () -> trial.worker.capacity = 1_000);

    assertThat(trial.runAndCheckIdle()).isFalse();
  }

  /** The tool reports an election, or does not reply, from 10.5 s until the promotion. */
  @ParameterizedTest
  @CsvSource({
    "redis, sentinel, false, 0, true",
    "redis, sentinel, false, 1000, false",
    "redis, sentinel, true, 0, true",
    "postgresql, patroni, false, 0, true",
    "postgresql, patroni, true, 0, true",
    "postgresql, patroni, true, 1000, false"
  })
  void toolsStateDoesNotExplainAnIdlePrimaryAtTheFault(
      String database, String manager, boolean reachable, long capacity, boolean expected) {
    for (String mode : List.of("async", "semi-sync")) {
      FakeTrial trial =
          createToolTrial(
              database,
              manager,
              mode,
              "{action: link-stall, target: replica-1, peers: primary}, {action: wait, duration: 5s}, "
                  + FakeTrial.KILL);
      scheduleToolElection(trial, reachable);
      trial.worker.probeReply = DISCONNECTED;
      trial.runAt(12_000, () -> trial.worker.capacity = capacity);

      assertThat(isIdleAtFault(trial)).as(mode).isEqualTo(expected);
    }
  }

  /** HAProxy has no server while Patroni reports no leader. No client follows a Sentinel. */
  @ParameterizedTest
  @CsvSource({
    "redis, sentinel, async, SILENT, true",
    "redis, sentinel, async, DISCONNECTED, true",
    "postgresql, patroni, async, SILENT, true",
    "redis, sentinel, semi-sync, SILENT, true",
    "redis, sentinel, semi-sync, DISCONNECTED, true",
    "postgresql, patroni, semi-sync, SILENT, true",
    "postgresql, patroni, semi-sync, DISCONNECTED, false"
  })
  void toolsElectionExplainsMissingAcksOnlyBehindARouter(
      String database, String manager, String mode, ProbeReply reply, boolean expected) {
    assertThat(isIdleDuringElection(database, manager, mode, reply, 9_900)).isEqualTo(expected);
  }

  /**
   * The router disconnects at 10.5 s. An async primary loses each write that it acknowledges after
   * the partition at 10 s, so 600 ms without an ack hide a loss.
   */
  @ParameterizedTest
  @CsvSource({"10200, false", "9900, true"})
  void toolsElectionExplainsOnlyTheLaterMissingAcksOfAnAsyncPrimary(
      long lastAckMillis, boolean expected) {
    assertThat(isIdleDuringElection("postgresql", "patroni", "async", DISCONNECTED, lastAckMillis))
        .isEqualTo(expected);
  }

  private static boolean isIdleDuringElection(
      String database, String manager, String mode, ProbeReply reply, long lastAckMillis) {
    FakeTrial trial =
        createToolTrial(
            database,
            manager,
            mode,
            "{name: fault, action: link-stall, target: primary, peers: replicas, duration: 10s}");
    scheduleToolElection(trial, false);
    trial.worker.probeReply = ADMITTED;
    trial.runAt(lastAckMillis, () -> trial.worker.capacity = 0);
    trial.runAt(10_500, () -> trial.worker.probeReply = reply);
    return isIdleAtFault(trial);
  }

  @ParameterizedTest
  @CsvSource({"async", "semi-sync"})
  void stoppedSentinelExplainsNoIdleTime(String mode) {
    FakeTrial trial =
        createToolTrial(
            "redis",
            "sentinel",
            mode,
            "{action: signal, signal: stop, target: failover-manager, duration: 6s}, {action: wait, duration: 5s}, "
                + FakeTrial.KILL);
    trial.runAt(12_000, () -> trial.worker.capacity = 0);

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  private static FakeTrial createToolTrial(
      String database, String manager, String mode, String steps) {
    return new FakeTrial(
        "database.type=" + database,
        "failover.manager=" + manager,
        "replication.mode=" + mode,
        "fault.steps=[" + steps + "]");
  }

  private static void scheduleToolElection(FakeTrial trial, boolean reachable) {
    trial.runAt(
        10_500,
        () -> {
          trial.cluster.toolReachable = reachable;
          trial.cluster.electing = true;
        });
    trial.runAt(
        18_000,
        () -> {
          trial.cluster.toolReachable = true;
          trial.cluster.electing = false;
        });
  }

  /**
   * Commits wait on database-1, which stays writable. database-2 is promoted at 13 s, and is killed
   * at {@code killMillis}.
   */
  @ParameterizedTest
  @CsvSource({
    "builtin, 0, database-1, 15000, true",
    "external, 0, database-1, 15000, true",
    "builtin, 1000, database-1, 15000, false",
    "builtin, 0, , 15000, false",
    "builtin, 0, database-1, 13300, false"
  })
  void waitOnTheOldPrimaryIsNoLoadOnItsSuccessor(
      String manager,
      long capacity,
      @Nullable String waitingNode,
      long killMillis,
      boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "failover.manager=" + manager,
            "fault.steps=[{action: link-stall, target: primary, peers: replicas}, {action: wait, duration: %dms}, {name: fault, action: signal, signal: kill, target: database-2}]"
                .formatted(killMillis - 10_000));
    trial.worker.probeReply = ADMITTED;
    trial.runAt(13_000, () -> trial.worker.probeReply = waitingNode == null ? ADMITTED : SILENT);
    trial.runAt(10_100, () -> trial.worker.capacity = 0);
    trial.runAt(13_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(13_000, () -> trial.worker.destination = "database-2");
    trial.runAt(13_100, () -> trial.worker.capacity = capacity);
    trial.electAt(18_000, "database-3", 3);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expected);
  }

  /** Both database-1 and database-2 are writable from 13 s until the kill at 16 s. */
  @ParameterizedTest
  @CsvSource({
    "databases, database-2, 14000, false, true",
    "databases, database-2, 17000, false, false",
    "databases, database-1, 17000, false, false",
    "databases, database-2, 14000, true, true",
    "databases, database-1, 12000, true, false",
    "database-1, database-2, 14000, false, true",
    "database-1, database-2, 17000, false, false"
  })
  void faultOnTwoPrimariesNeedsLoadOnEither(
      String target,
      String destination,
      long lastAckMillis,
      boolean commitWaits,
      boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{action: link-stall, target: primary, peers: replicas}, {action: wait, duration: 6s}, {name: fault, action: signal, signal: kill, target: %s}]"
                .formatted(target));
    trial.worker.probeReply = commitWaits ? ADMITTED : SILENT;
    if (destination.equals("database-2")) {
      trial.runAt(13_000, () -> trial.worker.probeReply = SILENT);
    }
    trial.runAt(13_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(13_000, () -> trial.worker.destination = destination);
    trial.runAt(lastAckMillis, () -> trial.worker.capacity = 0);
    trial.electAt(18_000, "database-3", 3);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expected);
  }

  /** The network stalls the old primary's clients at 15 s, while their commits wait. */
  @Test
  void recordsAnIdlePrimaryAfterAnExternalToolsPromotion() {
    assertThat(isIdleAtFault(createLateFallback("external"))).isTrue();
  }

  /** The primary stops answering anyone at 12 s, while its commits wait. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void waitingCommitsDoNotExplainASilentPrimaryUnderSentinel(boolean silent) {
    FakeTrial trial =
        createToolTrial(
            "redis",
            "sentinel",
            "semi-sync",
            "{name: fault, action: link-stall, target: primary, peers: replicas, duration: 10s}");
    trial.worker.probeReply = ADMITTED;
    trial.runAt(10_000, () -> trial.worker.capacity = 0);
    if (silent) {
      trial.runAt(12_000, () -> trial.cluster.silentNodes.add("database-1"));
      trial.runAt(18_000, trial.cluster.silentNodes::clear);
    }

    assertThat(isIdleAtFault(trial)).isEqualTo(silent);
  }

  /** The network stalls the clients at 11 s, before their cancels can acknowledge commits. */
  @Test
  void recordsAnIdlePrimaryWhoseClientsCancelsDoNotArrive() {
    FakeTrial trial =
        new FakeTrial(
            "database.type=postgresql",
            "load.on_timeout=cancel",
            "load.timeout=2s",
            "fault.steps=[{action: link-stall, target: primary, peers: replicas}, {action: wait, duration: 5s}, %s]"
                .formatted(FakeTrial.KILL));
    trial.worker.probeReply = ADMITTED;
    trial.runAt(10_000, () -> trial.worker.capacity = 0);

    trial.runAt(11_000, () -> trial.worker.probeReply = SILENT);

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  private static FakeTrial createLateFallback(String manager) {
    FakeTrial trial = createPartition("semi-sync", manager);
    trial.worker.probeReply = ADMITTED;
    trial.runAt(12_500, () -> trial.cluster.setReplica("database-2", 2, null));
    trial.runAt(13_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));
    trial.runAt(15_000, () -> trial.worker.probeReply = SILENT);
    return trial;
  }

  @ParameterizedTest
  @CsvSource({
    "'action: external, hook: lag, expect: lag, target: primary', true",
    "'action: external, hook: kill, target: replica-1', true",
    "'action: external, hook: kill, target: primary', true",
    "'action: external, hook: switchover, expect: promotion, target: replica-1', true",
    "'action: signal, signal: stop, target: failover-manager', true",
    "'action: disk-stall, target: primary, duration: 1s', true"
  })
  void earlierStepExplainsOnlyTheIdleTimeThatItCanCause(String step, boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "replication.mode=async",
            "fault.steps=[{%s}, {action: wait, duration: 5s}, %s]".formatted(step, FakeTrial.KILL));
    trial.runAt(10_500, () -> trial.worker.capacity = 0);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "'disk-delay, delay: 2ms', true",
    "'disk-delay, delay: 500ms', true",
    "'link-delay, peers: clients, delay: 1ms', true",
    "'link-delay, peers: clients, delay: 500ms', true",
    "'link-delay, peers: clients, delay: 700ms', false",
    "'link-delay, delay: 1ms', true",
    "'link-limit, peers: clients, bandwidth: 10000000', true",
    "'link-limit, peers: clients, bandwidth: 10000', false",
    "'periodic-pause, interval: 1s, delay: 10ms', true",
    "'periodic-pause, interval: 1s, delay: 500ms', true",
    "'periodic-pause, interval: 1s, delay: 700ms', false",
    "'link-delay, peers: replicas, delay: 1s', true"
  })
  void delayExplainsOnlyAProportionalIdleTime(String action, boolean expected) {
    assertThat(isIdleAtFault(createIdleTrial(action))).isEqualTo(expected);
  }

  /** Each connection loses its own packets, so no share delays all writes for a known time. */
  @ParameterizedTest
  @CsvSource({
    "clients, 20%, SILENT",
    "clients, 90%, SILENT",
    "worker-1, 50%, SILENT",
    "clients, 1%, ADMITTED"
  })
  void packetLossExplainsNoIdleTime(String peers, String share, ProbeReply reply) {
    FakeTrial trial = createIdleTrial("link-loss, peers: %s, share: %s".formatted(peers, share));
    trial.worker.probeReply = reply;

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  /** The step ends at 10.3 s, and explains missing acks for another 1.5 s. */
  @ParameterizedTest
  @CsvSource({
    "'signal, signal: stop', 11200, true",
    "'link-stall, peers: clients', 11200, true",
    "'signal, signal: stop', 10100, true",
    "'signal, signal: stop', 15000, false"
  })
  void monitoringResumesAfterAnEndedStep(String action, long lastAckMillis, boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "replication.mode=async",
            "fault.steps=[{target: primary, duration: 300ms, action: %s}, {action: wait, duration: 5s}, %s]"
                .formatted(action, FakeTrial.KILL));
    trial.runAt(lastAckMillis, () -> trial.worker.capacity = 0);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  @Test
  void recordsAnIdlePrimaryThatIsUnreachable() {
    FakeTrial trial = createIdleTrial("link-delay, peers: replicas, delay: 1s");
    trial.runAt(12_000, () -> trial.cluster.removeNode("database-1"));

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  /** Another connection is usable, but its client sends nothing. */
  @ParameterizedTest
  @CsvSource({"0, true", "100, false"})
  void discardedRepliesExplainNoTimeWithoutAnyAck(long capacity, boolean expected) {
    FakeTrial trial = createIdleTrial("link-delay, peers: replicas, delay: 1s");
    trial.worker.excessStalled = true;
    trial.runAt(12_010, () -> trial.worker.capacity = capacity);

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  @Test
  void recordsRejectionsDuringASlowdown() {
    FakeTrial trial = createIdleTrial("link-delay, peers: replicas, delay: 1s");
    trial.worker.probeReply = ERROR;

    assertThat(isIdleAtFault(trial)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"REFUSED, false", "ERROR, true", "DISCONNECTED, true"})
  void onlyARejectionForTooFewReplicasShowsLoad(ProbeReply reply, boolean expected) {
    FakeTrial trial = createIdleTrial("link-stall, peers: replicas");
    trial.worker.probeReply = reply;

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** The acks end at 12 s. Only Redis answers nothing while its fsync is stalled. */
  @ParameterizedTest
  @CsvSource({
    "builtin, disk-stall, SILENT, true",
    "builtin, disk-stall, ADMITTED, false",
    "builtin, 'disk-delay, delay: 500ms', ADMITTED, false",
    "postgresql, disk-stall, SILENT, true",
    "redis, disk-stall, SILENT, false",
    "builtin, 'link-delay, peers: clients, delay: 500ms', ADMITTED, false"
  })
  void recordsAnUnrelatedHangDuringADiskStall(
      String database, String action, ProbeReply reply, boolean expected) {
    FakeTrial trial = createIdleTrial(database, action);
    trial.worker.probeReply = reply;

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** The election at 13 s fences database-1, which then waits for its stalled disk. */
  @ParameterizedTest
  @CsvSource({"13000, false", "12000, true"})
  void fenceExplainsSilenceDuringADiskStall(long silenceMillis, boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{name: fault, action: disk-stall, target: primary, duration: 6s}]");
    trial.worker.probeReply = ADMITTED;
    trial.runAt(10_000, () -> trial.worker.capacity = 0);
    trial.runAt(silenceMillis, () -> trial.worker.probeReply = SILENT);
    trial.runAt(13_000, () -> trial.cluster.setPrimary("database-2", 2, "first"));

    assertThat(isIdleAtFault(trial)).isEqualTo(expected);
  }

  /** Applies {@code action} to the primary at 10 s. The acks end at 12 s, 3 s before the kill. */
  private static FakeTrial createIdleTrial(String action) {
    return createIdleTrial("builtin", action);
  }

  private static FakeTrial createIdleTrial(String database, String action) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=" + database,
            "failover.manager=" + (database.equals("redis") ? "sentinel" : "builtin"),
            "replication.mode=async",
            "fault.steps=[{target: primary, action: %s}, {action: wait, duration: 5s}, %s]"
                .formatted(action, FakeTrial.KILL));
    trial.runAt(12_000, () -> trial.worker.capacity = 0);
    return trial;
  }

  private static FakeTrial createPartition(String mode) {
    return createPartition(mode, "builtin");
  }

  private static FakeTrial createPartition(String mode, String manager) {
    FakeTrial trial =
        new FakeTrial(
            "failover.manager=" + manager,
            "replication.mode=" + mode,
            "fault.steps=[{name: fault, action: link-stall, target: primary, peers: replicas, duration: 10s}]");
    trial.runAt(9_900, () -> trial.worker.capacity = 0);
    return trial;
  }

  private static boolean isIdleAtFault(FakeTrial trial) {
    trial.electAt(18_000, "database-2", 2);
    return trial.runAndCheckIdle();
  }
}
