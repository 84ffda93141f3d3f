package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.DISK_FULL;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.LOST;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.REFUSING;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.REPLACED;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.RESTARTED;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.SILENT;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.SLOW_AGENT;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.STOPPED_PROCESS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/**
 * Named scenarios in which the failure of machines must change no round that it did not disturb.
 */
class MachineScenarioTest {
  /** A restarted agent is noticed at once, and a silent one only after its lease. */
  @Test
  void attemptIsDatedFromItsEarliestMachineFailure() {
    assertThat(
            NamedScenario.createSafePreset("kill-9", 4)
                .addMachineFailure(REPLACED, "failover-manager", 1, Stage.CHECKPOINT, 0, 700)
                .addMachineFailure(RESTARTED, "worker-2", 1, Stage.RESTORE, 25, 700)
                .runUntilReached(
                    "a second machine failed after a round without a manager",
                    run -> run.countMachineFailures() == 2))
        .as("the silent machine disturbed round 1")
        .allMatch(run -> run.getResult().trial().invalidity().firstDisturbedRound() == 1)
        .allMatch(run -> run.getResult().keptRounds().isEmpty());
  }

  /** Round 1 cannot settle without its manager, so the failure of round 2 never occurs. */
  @Test
  void attemptIsDatedFromASilentMachineThatBlocksItsFailover() {
    assertThat(
            NamedScenario.createSafePreset(
                    "one-way-partition", 4, "failover.detection_timeout=3s", "failover.deadline=8s")
                .addMachineFailure(REPLACED, "failover-manager", 1, Stage.FAULT_START, 16, 700)
                .addMachineFailure(RESTARTED, "worker-2", 2, Stage.MARKER, 25, 65_600)
                .runUntilReached("a machine failed", run -> run.countMachineFailures() > 0))
        .allMatch(run -> run.countMachineFailures() == 1)
        .allMatch(run -> run.getResult().trial().invalidity().firstDisturbedRound() == 1)
        .allMatch(run -> run.getResult().keptRounds().isEmpty());
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST", "REFUSING", "RESTARTED", "DISK_FULL"})
  void failedMachineCostsOnlyTheRoundThatItDisturbs(MachineFailure.Kind kind) {
    assertThat(
            NamedScenario.createSafePreset("kill-9", 6)
                .setLayout(Layout.COMPACT)
                .addMachineFailure(kind, "database-1", 4, Stage.MARKER, 0, 2_000)
                .runUntilReached(
                    "the machine failed in round 4",
                    run -> run.getResult().verdict() == Verdict.INVALID))
        .allSatisfy(
            run ->
                assertThat(run.getResult().keptRounds())
                    .extracting(TrialResult.Round::verdict)
                    .containsExactly(Verdict.ZERO_LOSS, Verdict.ZERO_LOSS, Verdict.ZERO_LOSS));
  }

  /**
   * The replacement controller publishes the last segment, and has not run the harness fault
   * itself.
   */
  @Test
  void keptRoundHasTheHarnessFaultOfAnEarlierController() {
    NamedScenario.createSafePreset(
            "kill-9",
            2,
            "harness_faults=[{steps: [{action: link-stall, target: worker-2, peers: databases, duration: 300ms}]}]")
        .addMachineFailure(REFUSING, "controller", 1, Stage.SEAL, 0, 0)
        .runUntilReached(
            "another controller finished the trial",
            run -> run.countMachineFailures() == 1 && run.hasReason(1, Reason.UNDER_LOAD));
  }

  @Test
  void keptRoundHasTheAgentsPauseThatOutlastedItsRead() {
    NamedScenario.createSafePreset("kill-9", 2)
        .addMachineFailure(
            random ->
                new MachineFailure(
                    SLOW_AGENT,
                    "failover-manager",
                    1,
                    Stage.STEP,
                    random.nextInt(500),
                    random.nextInt(3_000, 9_000)))
        .runUntilReached(
            "the pause ended after the read of round 1",
            run ->
                run.hasReason(1, Reason.UNPLANNED_DATABASE_FAULT)
                    && run.summary().recording().events().stream()
                        .anyMatch(
                            event ->
                                event.kind().equals(EventKinds.AGENT_PAUSED)
                                    && event.readNumber(Event.MILLIS, 0)
                                        > run.getObservations().getRound(1).findEndMillis()));
  }

  /** The failure of the database's machine is noticed first, and so is the attempt's reason. */
  @Test
  void attemptThatAlsoLostItsLedgerMajorityKeepsNoRound() {
    assertThat(
            NamedScenario.createSafePreset("kill-9", 6)
                .addMachineFailure(REFUSING, "database-1", 4, Stage.MARKER, 0, 0)
                .addMachineFailure(LOST, "ledger-1", 4, Stage.MARKER, 0, 0)
                .addMachineFailure(LOST, "ledger-2", 4, Stage.MARKER, 0, 0)
                .runUntilReached(
                    "three machines failed in round 4", run -> run.countMachineFailures() == 3))
        .allSatisfy(
            run -> {
              assertThat(run.getResult().roundFindings()).hasSizeGreaterThanOrEqualTo(3);
              assertThat(run.getResult().keptRounds()).isEmpty();
            });
  }

  @Test
  void silentMachineDuringTheRestoreLeavesNoUnresolvedRound() {
    NamedScenario.createSafePreset(
            "one-way-partition", 2, "failover.detection_timeout=3s", "failover.deadline=8s")
        .addMachineFailure(SILENT, "database-3", 1, Stage.RESTORE, 7, 16_750)
        .runUntilReached(
            "a replica's machine paused for longer than the restore waits",
            run -> run.countMachineFailures() == 1);
  }

  @Test
  void replicationCheckThatAPausedMachineFailsIsRepeated() {
    NamedScenario.createSafePreset("kill-9", 2, "failover.deadline=4s")
        .addMachineFailure(SILENT, "database-3", 1, Stage.READ, 1_567, 19_654)
        .runUntilReached(
            "the second fault followed the pause",
            run -> run.streamSteps("fault").anyMatch(step -> step.startMillis() > 20_000));
  }

  @Test
  void silentMachineOfTheManagerDuringAFailoverLeavesNoUnresolvedRound() {
    NamedScenario.createSafePreset("kill-9", 2)
        .addMachineFailure(SILENT, "failover-manager", 1, Stage.STEP, 0, 24_000)
        .runUntilReached(
            "no primary was elected in time",
            run -> run.streamElectionMillis().noneMatch(millis -> millis < 20_000));
  }

  @Test
  void silentMachineOfTheManagerDuringTheLastFailoverLeavesNoUnresolvedRound() {
    NamedScenario.createSafePreset("kill-9", 1)
        .addMachineFailure(SILENT, "failover-manager", 1, Stage.STEP, 0, 55_000)
        .runUntilReached(
            "no primary was elected before the final read",
            run -> run.streamElectionMillis().noneMatch(millis -> millis < 55_000));
  }

  @Test
  void slowAgentOfTheControllerOnlyDelaysAFault() {
    NamedScenario.createSafePreset("full-partition", 2)
        .setLayout(Layout.COMPACT)
        .addMachineFailure(SLOW_AGENT, "controller", 2, Stage.FAULT_START, 0, 13_000)
        .runUntilReached(
            "the second fault followed the pause",
            run -> run.streamSteps("fault").anyMatch(step -> step.startMillis() > 15_000));
  }

  /** The cut needs the agents of the nodes and their peers, and one of them replies too late. */
  @Test
  void powerCutThatAStalledAgentInterruptsLeavesNoFrozenCluster() {
    List.of("worker-2", "database-1", "database-2").forEach(this::stallAgentAtAPowerCut);
  }

  private void stallAgentAtAPowerCut(String process) {
    NamedScenario.createSafePreset("cluster-power-cut", 2)
        .addMachineFailure(SLOW_AGENT, process, 1, Stage.LOAD_START, 2_000, 9_300)
        .runUntilReached(
            "the power cut timed out",
            run -> run.streamSteps("fault").anyMatch(step -> step.failure() != null));
  }

  /** The stopped workers cannot tell the replacement controller how long no controller ran. */
  @Test
  void pauseAfterTheLoadIsDatedInNoEarlierRound() {
    assertThat(
            NamedScenario.createSafePreset("kill-9", 4)
                .setLayout(Layout.COMPACT)
                .addMachineFailure(SLOW_AGENT, "controller", 4, Stage.LOAD_END, 23, 21_000)
                .runUntilReached(
                    "a replacement controller took over after the workers had stopped",
                    run ->
                        run.hasEvent(EventKinds.AGENT_PAUSED) && run.hasRole(NodeRole.UNOBSERVED)))
        .as("the gap is recorded as unmeasured")
        .allMatch(
            run -> run.getObservations().roles().stream().anyMatch(RoleObservation::unmeasured));
  }

  /** The pause begins and ends in the time that the replacement controller's clock omits. */
  @Test
  void pauseThatATakeoverOmitsIsDatedInNoEarlierRound() {
    new NamedScenario("fault.count=4", "load.duration=13s")
        .setSteps(
            """
            action: snapshot, target: databases
            name: fault, action: signal, signal: kill, target: primary""")
        .setLayout(Layout.COMPACT)
        .addMachineFailure(SILENT, "controller", 4, Stage.STEP, 0, 17_880)
        .runUntilReached(
            "a replacement controller took over during the pause",
            run -> run.hasEvent(EventKinds.AGENT_PAUSED) && run.hasRole(NodeRole.UNOBSERVED));
  }

  /** The damage that the machine's own restore finds is lost with it. */
  @Test
  void roundWhoseRestoreALostMachineInterruptsIsRepeated() {
    assertThat(
            NamedScenario.createSafePreset("kill-9", 3)
                .addMachineFailure(LOST, "database-3", 2, Stage.RESTORE, 0, 0)
                .runUntilReached(
                    "the machine was lost after the read of round 2",
                    run ->
                        run.getResult().roundFindings().stream()
                            .anyMatch(round -> round.number() == 2 && round.finished())))
        .as("only the restored round is kept")
        .allMatch(run -> run.getResult().keptRounds().size() == 1);
  }

  /** The machine misses the first round's segment, and gets it with the second's. */
  @Test
  void returnOfALedgerMachineDelaysNoRound() {
    NamedScenario scenario = NamedScenario.createSafePreset("kill-9", 3);
    List<List<Long>> expected = listFaultMillis(scenario);

    scenario.addMachineFailure(MachineFailure.Kind.RESTARTED, "ledger-3", 1, Stage.SETUP, 0, 8_000);

    assertThat(listFaultMillis(scenario)).isEqualTo(expected);
  }

  private static List<List<Long>> listFaultMillis(NamedScenario scenario) {
    return scenario
        .runUntilReached("all rounds ran", run -> run.streamSteps("fault").count() == 3)
        .stream()
        .map(run -> run.streamSteps("fault").map(StepObservation::startMillis).toList())
        .toList();
  }

  /** The first round's segment lacks the manager's events, and the second one's has them all. */
  @Test
  void gapInTheManagersEventsEndsWithItsSegment() {
    new NamedScenario("fault.count=3", "load.duration=15s")
        .setSteps("name: fault, action: signal, signal: kill, target: failover-manager")
        .addMachineFailure(SILENT, "failover-manager", 1, Stage.SETUP, 846, 23_144)
        .runUntilReached(
            "rounds without a failover followed the pause",
            run -> run.hasEvent(EventKinds.AGENT_PAUSED) && run.hasReason(3, Reason.NO_FAILOVER));
  }

  @Test
  void lossOfTheWorkersEventsChangesNoFinishedRound() {
    NamedScenario.createSafePreset(
            "cluster-power-cut", 4, "replication.mode=sync", "failover.detection_timeout=600ms")
        .setDatabase(DatabaseModel.GTID)
        .setLayout(Layout.COMPACT)
        .addMachineFailure(LOST, "database-1", 2, Stage.MARKER, 0, 0)
        .runUntilReached(
            "the workers' machine was lost after round 1",
            run ->
                run.getResult().roundFindings().stream()
                    .anyMatch(round -> round.number() == 1 && round.finished()));
  }

  @Test
  void findingsOfAMovedControllerAgreeWithTheResult() {
    new NamedScenario("fault.count=3", "load.duration=9s", "failover.detection_timeout=1500ms")
        .setDatabase(DatabaseModel.GTID_DESTROYING_STATE_AND_LOG)
        .setLayout(Layout.COMPACT)
        .setSteps(
            """
            name: fault, action: switchover
            action: link-stall, target: primary, peers: [peers, clients], direction: inbound
            action: power-cut, target: primary
            action: restart, target: primary
            action: wait, duration: 2400ms""")
        .addMachineFailure(SLOW_AGENT, "controller", 3, Stage.MARKER, 0, 24_000)
        .addMachineFailure(DISK_FULL, "worker-2", 1, Stage.FINAL_READ, 5, 1_600)
        .runUntilReached(
            "the controller's agent paused, and the workers' disk filled",
            run -> run.countMachineFailures() == 2);
  }

  /** The commit waits for a replica that is gone, so it is logged and not visible. */
  @Test
  void waitingCommitOfALostWorkerIsNoAnomaly() {
    assertThat(
            new NamedScenario("load.timeout=5s", "fault.requires_failover=false")
                .setSteps("name: fault, action: signal, signal: kill, target: replicas")
                .addProcessFailure(
                    random -> new Scenario.Failure("worker-1", random.nextInt(3_500, 5_000), 0))
                .runUntilReached(
                    "an uncovered write was only in the log",
                    run ->
                        run.getResult().counts() != null
                            && run.getResult().counts().uncoveredLogOnly() > 0))
        .allSatisfy(run -> assertThat(run.getResult().reasons()).doesNotContain(Reason.ANOMALY));
  }

  @Test
  void ackThatNeverReachedTheLedgerStillShowsServiceByAPrimary() {
    new NamedScenario(
            "replication.mode=async",
            "failover.detection_timeout=600ms",
            "failover.require_quorum=false",
            "fault.requires_failover=false")
        .setDatabase(DatabaseModel.GTID_DESTROYING_STATE)
        .setSteps(
            """
            name: fault, action: link-stall, target: primary, peers: peers
            action: wait, duration: 800ms
            action: power-cut, target: primary
            action: wait, until: promotion
            action: signal, signal: kill, target: current-primary
            action: heal
            action: restart, target: primary
            action: wait, duration: 700ms""")
        .addMachineFailure(REPLACED, "worker-2", 1, Stage.SETTLE, 7, 1_300)
        .runUntilReached(
            "a worker was lost after a second failover",
            run -> run.countMachineFailures() == 1 && run.streamElectionMillis().count() >= 2);
  }

  @Test
  void fullDiskOfALedgerMachineThatHostsTheControllerIsAHarnessFailure() {
    NamedScenario.createSafePreset(
            "one-way-partition", 2, "failover.detection_timeout=3s", "failover.deadline=8s")
        .setLayout(Layout.COMPACT)
        .addMachineFailure(SILENT, "database-3", 1, Stage.LOAD_START, 1_000, 24_000)
        .addMachineFailure(DISK_FULL, "ledger-1", 1, Stage.READ, 0, 1_800)
        .runUntilReached(
            "the controller moved before a ledger node's disk filled",
            run ->
                run.countMachineFailures() == 2
                    && run.getResult()
                        .reasonDetails()
                        .toString()
                        .contains("controller is on a machine whose disk was full"));
  }

  /** The restore fails, and the controller is then lost and replaced. */
  @Test
  void failedRestoreBeforeATakeoverHasTheSameRoundInFindingsAndResult() {
    new NamedScenario("fault.count=3", "load.duration=9s", "failover.detection_timeout=1500ms")
        .setSteps("name: fault, action: signal, signal: kill, target: primary")
        .addMachineFailure(
            random ->
                new MachineFailure(
                    STOPPED_PROCESS, "database-2", 1, Stage.RESTORE, random.nextInt(3_000), 13_700))
        .addMachineFailure(REFUSING, "controller", 1, Stage.LOAD_END, 41, 0)
        .runUntilReached(
            "the rounds ended after a failed restore, and another controller finished the trial",
            run ->
                run.countMachineFailures() == 2 && run.getObservations().roundsFailure() != null);
  }
}
