package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.fact.HookReport;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.AdmissionRule;
import org.lossmeter.rules.trial.RoundLoad;

/** The hook is called at 10 s, and its fault takes effect later. */
class ExternalWindowTest {
  /** What lossmeter observes of a hook's effect on database-1, besides the end of its acks. */
  enum Effect {
    KILL,
    PAUSE,
    DEMOTION,
    WAITING_COMMITS,
    /** The hook prints {@code applied}. */
    REPORT
  }

  @ParameterizedTest
  @EnumSource
  void acksUntilTheEffectShowLoad(Effect effect) {
    FakeTrial trial = createTrial(0, "3s");
    scheduleEffect(trial, 25_000, effect);

    assertThat(trial.runAndCheckIdle()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void recordsAnIdlePrimaryBeforeAKillOrAPartition(Effect effect) {
    for (long idleMillis : new long[] {800, 1_000, 14_000}) {
      FakeTrial trial = createTrial(idleMillis, "3s");
      scheduleEffect(trial, 25_000, effect);

      assertThat(trial.runAndCheckIdle()).as("idle for %d ms", idleMillis).isTrue();
    }
  }

  /** The acks end at 25 s, and the election follows at 28 s, while database-1 still replies. */
  @ParameterizedTest
  @CsvSource({"3s", "8s", "20s"})
  void detectionTimeoutDoesNotDateAPartition(String detectionTimeout) {
    FakeTrial trial = createTrial(0, detectionTimeout);
    trial.runAt(28_000, () -> trial.cluster.setReplica("database-2", 2, null));

    assertThat(trial.runAndCheckIdle()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4000", "1000"})
  void timeInWhichTheControllerWasStoppedCountsAsBeforeTheFault(long idleMillis) {
    FakeTrial trial = createTrial(idleMillis, "3s");
    trial.runAt(20_000, () -> trial.stopController(26_000));
    scheduleEffect(trial, 25_000, Effect.KILL);

    assertThat(trial.runAndCheckIdle()).isTrue();
  }

  /** The rate is 1,000 writes/s. */
  @ParameterizedTest
  @CsvSource({"1000, false", "800, true", "100, true"})
  void firstStepNeedsMostAcksUntilItsEffect(int capacity, boolean expectedIdle) {
    FakeTrial trial = createTrial(0, "20s");
    trial.runAt(15_000, () -> trial.worker.capacity = capacity);
    scheduleEffect(trial, 25_000, Effect.KILL);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expectedIdle);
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
    scheduleEffect(trial, 25_050, Effect.KILL);
    trial.electAt(28_500, "database-2", 2);

    assertThat(trial.runAndCheckIdle()).isEqualTo(idleMillis > 0);
  }

  /**
   * A hook stops the replicas at 20 s, which ends the acks. Writes arrive from {@code waitMillis},
   * and from 24 s on, probes get {@code laterReply}. The primary is killed at 26 s.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "external, hook: kill | 20000 | ADMITTED | false",
        "signal, signal: kill | 20000 | ADMITTED | false",
        "external, hook: kill | 21000 | ADMITTED | false",
        "external, hook: kill | 20000 | ERROR | true",
        "external, hook: kill | 20000 | SILENT | true",
        "signal, signal: kill | 20000 | SILENT | true"
      })
  void commitThatWaitsForStoppedReplicasShowsLoadAtALaterStep(
      String action, long waitMillis, ProbeReply laterReply, boolean expectedIdle) {
    RoundLoad load = runWithStoppedReplicas(action, waitMillis, laterReply, 26_250);
    AdmissionRule rule = new AdmissionRule(load);

    assertThat(rule.findSilence(load.observed().steps().get(2)).isPresent())
        .isEqualTo(expectedIdle);
    assertThat(rule.findSilence(load.observed().steps().get(0)).isPresent())
        .as("load is missing after the first hook")
        .isEqualTo(expectedIdle || waitMillis > 20_000);
  }

  /**
   * The first hook stops the replicas at 20 s, and the primary dies at 25.25 s, before the kill.
   */
  @ParameterizedTest
  @CsvSource({"21000, ADMITTED", "20000, ERROR", "20000, SILENT"})
  void primaryThatDiesWithoutAWaitingCommitHadNoLoad(long waitMillis, ProbeReply laterReply) {
    assertThat(isIdleBeforeEarlyExit("external, hook: kill", waitMillis, laterReply)).isTrue();
    assertThat(isIdleBeforeEarlyExit("signal, signal: kill", waitMillis, laterReply)).isTrue();
  }

  @Test
  void commitThatWaitsForStoppedReplicasShowsLoadUntilThePrimaryDies() {
    assertThat(isIdleBeforeEarlyExit("external, hook: kill", 20_000, ProbeReply.ADMITTED))
        .isFalse();
  }

  private static boolean isIdleBeforeEarlyExit(
      String action, long waitMillis, ProbeReply laterReply) {
    RoundLoad load = runWithStoppedReplicas(action, waitMillis, laterReply, 25_250);
    AdmissionRule rule = new AdmissionRule(load);
    return load.observed().steps().stream()
        .filter(StepObservation::mayCauseElection)
        .anyMatch(step -> rule.findSilence(step).isPresent());
  }

  private static RoundLoad runWithStoppedReplicas(
      String action, long waitMillis, ProbeReply laterReply, long killMillis) {
    FakeTrial trial =
        new FakeTrial(
            "fault.steps=[{action: external, hook: stop, target: replicas}, {action: wait, duration: 15s}, {name: fault, action: %s, target: primary}]"
                .formatted(action));
    trial.runAt(20_000, () -> trial.cluster.removeNode("database-2"));
    trial.runAt(20_000, () -> trial.cluster.silentNodes.add("database-3"));
    trial.runAt(28_000, trial.cluster.silentNodes::clear);
    trial.runAt(20_000, () -> trial.worker.capacity = 0);
    scheduleEffect(trial, waitMillis, Effect.WAITING_COMMITS);
    trial.runAt(24_000, () -> trial.worker.probeReply = laterReply);
    scheduleEffect(trial, killMillis, Effect.KILL);
    trial.electAt(28_500, "database-2", 2);
    return trial.runLoad();
  }

  /** Redis's FAILOVER pauses the writes from the hook at 25 s until its target has caught up. */
  @ParameterizedTest
  @CsvSource({"REFUSED, false", "SILENT, true"})
  void writePauseOfASwitchoverIsNoIdleTimeBeforeIt(ProbeReply reply, boolean expectedIdle) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=redis",
            "failover.manager=external",
            "fault.steps=[{action: external, hook: lag, target: database-3}, {action: wait, duration: 15s}, {name: fault, action: external, hook: switch, target: primary}]");
    trial.worker.probeReply = reply;
    trial.runAt(20_000, () -> trial.cluster.removeNode("database-3"));
    trial.runAt(25_100, () -> trial.worker.capacity = 0);
    trial.electAt(26_100, "database-2", 2);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expectedIdle);
  }

  /** Commits wait from 20 s. From 21 s, probes show whether the clients' cancels can arrive. */
  @ParameterizedTest
  @CsvSource({
    "postgresql, seed=1",
    "postgresql, load.on_timeout=cancel",
    "postgresql, load.on_timeout=close",
    "redis, seed=1"
  })
  void waitBeyondTheClientsTimeoutShowsNoLoadWithSilentProbes(String type, String override) {
    assertThat(isIdleAfterALongWait(type, override, ProbeReply.SILENT)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"postgresql, load.on_timeout=close", "redis, seed=1"})
  void waitBeyondTheClientsTimeoutShowsLoadIfTheyDoNotCancel(String type, String override) {
    assertThat(isIdleAfterALongWait(type, override, ProbeReply.ADMITTED)).isFalse();
  }

  /** A cancel acknowledges a waiting commit, so a longer wait shows that none arrived. */
  @ParameterizedTest
  @CsvSource({"seed=1", "load.on_timeout=cancel"})
  void waitBeyondTheClientsTimeoutShowsNoLoadIfTheyCancel(String override) {
    assertThat(isIdleAfterALongWait("postgresql", override, ProbeReply.ADMITTED)).isTrue();
  }

  private static boolean isIdleAfterALongWait(String type, String override, ProbeReply reply) {
    FakeTrial trial =
        new FakeTrial(
            "database.type=" + type,
            "replication.mode=semi-sync",
            override,
            "load.timeout=2s",
            "fault.steps=[{action: external, hook: stop, target: replicas}, {action: wait, duration: 15s}, {name: fault, action: external, hook: kill, target: primary}]");
    trial.runAt(20_000, () -> trial.cluster.removeNode("database-2"));
    trial.runAt(20_000, () -> trial.worker.capacity = 0);
    scheduleEffect(trial, 20_000, Effect.WAITING_COMMITS);
    trial.runAt(21_000, () -> trial.worker.probeReply = reply);
    scheduleEffect(trial, 25_250, Effect.KILL);
    trial.electAt(28_500, "database-3", 2);
    return trial.runAndCheckIdle();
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
    scheduleEffect(trial, 25_000, Effect.KILL);
    trial.electAt(28_500, "database-2", 2);
    trial.runAt(28_500, () -> trial.cluster.electing = false);
    trial.runAt(28_500, () -> trial.cluster.toolReachable = true);

    assertThat(trial.runAndCheckIdle()).isEqualTo(idleMillis > 0);
  }

  /**
   * The hook blocks the load at 20 s, and it or its background job partitions the primary at 25 s.
   * The stated detection timeout of 8 s would put that partition at the last ack.
   */
  @ParameterizedTest
  @CsvSource({
    "10000, SILENT",
    "20100, SILENT",
    "20100, ERROR",
    "20100, DISCONNECTED",
    "25000, SILENT",
    "27000, SILENT"
  })
  void idleTimeBeforeAPartitionShowsWithAnOverstatedDetectionTimeout(
      long hookEndMillis, ProbeReply reply) {
    FakeTrial trial = createExternalToolTrial(hookEndMillis);
    trial.worker.probeReply = reply;

    assertThat(trial.runAndCheckIdle()).isTrue();
  }

  /** The hook cuts off the load at 20 s, so no commit waits for a replica. */
  @ParameterizedTest
  @CsvSource({
    "20100, 20000, false, false",
    "20100, 25000, false, true",
    "25000, 20000, false, false",
    "25000, 20300, false, false",
    "25000, 25000, false, true",
    "25000, 15000, false, true",
    "25000, 20000, true, false",
    "20100, 25000, true, true"
  })
  void hooksReportDatesThePartitionOfAnIdlePrimary(
      long hookEndMillis, long reportMillis, boolean fenced, boolean expectedIdle) {
    FakeTrial trial = createExternalToolTrial(hookEndMillis);
    scheduleEffect(trial, reportMillis, Effect.REPORT);
    if (fenced) {
      scheduleEffect(trial, 27_000, Effect.KILL);
    }

    assertThat(trial.runAndCheckIdle()).isEqualTo(expectedIdle);
  }

  /** The hook cuts off the workers and the controller at 20 s, and exits 5 s later. */
  @Test
  void slowHookDoesNotPostponeAPartitionWithoutAWaitingCommit() {
    FakeTrial trial = createExternalToolTrial(25_000);
    scheduleEffect(trial, 20_000, Effect.PAUSE);

    assertThat(trial.runAndCheckIdle()).isFalse();
  }

  /** Commits wait from {@code waitMillis}, and from 26 s on, probes get {@code laterReply}. */
  @ParameterizedTest
  @CsvSource({
    "20000, ADMITTED, false",
    "21000, ADMITTED, true",
    "20000, ERROR, true",
    "20000, SILENT, true"
  })
  void commitThatWaitsUntilTheElectionShowsThePartition(
      long waitMillis, ProbeReply laterReply, boolean expectedIdle) {
    FakeTrial trial = createExternalToolTrial(27_000);
    scheduleEffect(trial, waitMillis, Effect.WAITING_COMMITS);
    trial.runAt(26_000, () -> trial.worker.probeReply = laterReply);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expectedIdle);
  }

  @Test
  void lateAckDoesNotPostponeAPartitionThatAWaitingCommitShows() {
    FakeTrial trial = createExternalToolTrial(27_000);
    scheduleEffect(trial, 20_000, Effect.WAITING_COMMITS);
    trial.runAt(22_000, () -> trial.worker.capacity = 100);
    trial.runAt(22_020, () -> trial.worker.capacity = 0);

    assertThat(trial.runAndCheckIdle()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"27000, false", "26700, false", "26000, true"})
  void fencingOfAPartitionedPrimaryIsNotTheEffect(long waitEndMillis, boolean expectedIdle) {
    FakeTrial trial = createExternalToolTrial(20_000);
    scheduleEffect(trial, 20_000, Effect.WAITING_COMMITS);
    trial.runAt(waitEndMillis, () -> trial.worker.probeReply = ProbeReply.SILENT);
    scheduleEffect(trial, 27_000, Effect.KILL);

    assertThat(trial.runAndCheckIdle()).isEqualTo(expectedIdle);
  }

  private static void scheduleEffect(FakeTrial trial, long millis, Effect effect) {
    trial.runAt(
        millis,
        () -> {
          switch (effect) {
            case KILL -> trial.cluster.removeNode("database-1");
            case PAUSE -> trial.cluster.silentNodes.add("database-1");
            case DEMOTION -> trial.cluster.setReplica("database-1", 1, null);
            case WAITING_COMMITS -> trial.worker.probeReply = ProbeReply.ADMITTED;
            case REPORT ->
                trial.agent.recordEvent(
                    new Event(
                        "agent", HookReport.EVENT_KIND, "", Map.of(HookReport.STEP, "fault")));
          }
        });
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

  /** The acks end {@code idleMillis} before 25 s, and database-2 is promoted at 28.5 s. */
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
}
