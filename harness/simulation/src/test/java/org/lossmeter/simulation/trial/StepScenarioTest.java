package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.SILENT;

import org.junit.jupiter.api.Test;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.StepObservation;

/** Named scenarios in which a step misses its target, or takes effect at an unexpected time. */
class StepScenarioTest {
  /** The controller dies after it has recorded the start of the wipe, and before it sends it. */
  @Test
  void wipeThatNeverArrivedExplainsNoDamage() {
    assertThat(
            new NamedScenario("replication.mode=async", "fault.count=2")
                .setDatabase(DatabaseModel.GTID_DESTROYING_STATE_AND_LOG)
                .setSteps(
                    """
                    name: fault, action: power-cut, target: primary
                    action: wait, duration: 2s
                    name: wipe, action: wipe, target: primary, trigger: ack, offset: 1s
                    action: restart, target: primary""")
                .addProcessFailure(random -> new Scenario.Failure("controller", 5_300, 0))
                .runUntilReached(
                    "the controller died before it sent its wipe, and the restore found the crash's damage",
                    run ->
                        run.streamSteps("wipe")
                                .limit(1)
                                .anyMatch(
                                    step ->
                                        step.status() != StepObservation.Status.APPLIED
                                            && step.countEffects("database-1") == 0)
                            && run.streamRoundsFrom(1)
                                .limit(1)
                                .flatMap(round -> round.restore().stream())
                                .anyMatch(restore -> restore.kind().isDamage())))
        .allMatch(run -> run.hasReason(1, Reason.ANOMALY));
  }

  @Test
  void promotionJustBeforeAStepDoesNotEndItsEffect() {
    new NamedScenario(
            "replication.mode=sync", "failover.detection_timeout=600ms", "load.timeout=1800ms")
        .setSteps(
            random ->
                """
                name: fault, action: power-cut, target: primary
                action: wait, duration: %dms
                name: last, action: disk-delay, delay: 300ms, target: replicas"""
                    .formatted(random.nextInt(450, 700)))
        .runUntilReached(
            "a promotion preceded the last step, and its first poll followed it",
            run ->
                run.streamSteps("last")
                    .anyMatch(
                        step ->
                            run.streamElectionMillis()
                                    .anyMatch(millis -> millis < step.startMillis())
                                && run.getObservations().roles().stream()
                                    .filter(
                                        role ->
                                            role.role() == NodeRole.PRIMARY
                                                && !role.node().equals("database-1"))
                                    .allMatch(role -> role.millis() > step.startMillis())));
  }

  @Test
  void endOfOneNodesApplyStallEndsNoOtherStall() {
    new NamedScenario("replication.mode=sync")
        .setSteps(
            """
            name: fault, action: apply-stall, target: primary
            action: signal, signal: kill, target: failover-manager
            action: power-cut, target: primary
            name: short, action: apply-stall, target: replica-2, duration: 55ms""")
        .runUntilReached(
            "the short stall ended",
            run -> run.streamSteps("short").anyMatch(step -> step.endMillis() != null));
  }

  @Test
  void failedStallIsNotAssignedTheEndOfAnEarlierOne() {
    new NamedScenario("replication.mode=sync", "fault.count=4", "load.duration=10s")
        .setSteps(
            """
            name: fault, action: apply-stall, target: replica-1, duration: 1700ms
            action: signal, signal: kill, target: primary
            name: failed, action: apply-stall, target: primary
            action: wait, duration: 400ms""")
        .runUntilReached(
            "a dead node missed its stall", run -> run.hasReason(2, Reason.FAULT_MISSED));
  }

  @Test
  void restartedPrimaryMayExecuteAWriteInTheEventOfItsPromotion() {
    new NamedScenario(
            "replication.mode=async",
            "failover.restart_as_primary=true",
            "failover.detection_timeout=3s",
            "fault.count=3",
            "load.duration=8s",
            "fault.requires_failover=false")
        .setSteps(
            """
            name: fault, action: signal, signal: kill, target: primary
            action: restart, target: primary
            action: disk-stall, target: primary, duration: 100ms""")
        .runUntilReached("a restart served clients", run -> !run.listServingRestarts().isEmpty());
  }

  /** The manager's machine is silent when the switchover is due, and returns around the read. */
  @Test
  void switchoverThatTimedOutChangesNoFinishedRound() {
    new NamedScenario(
            "replication.mode=sync",
            "failover.detection_timeout=3s",
            "failover.deadline=8s",
            "fault.count=3",
            "load.duration=9s",
            "fault.requires_failover=false")
        .setDatabase(DatabaseModel.GTID_DESTROYING_STATE_AND_LOG)
        .setSteps(
            """
            name: fault, action: power-cut, target: replica-2
            action: restart, target: replica-2
            action: signal, signal: stop, target: failover-manager
            action: wait, duration: 1200ms
            name: switchover, action: switchover""")
        .addMachineFailure(SILENT, "failover-manager", 1, Stage.SETTLE, 0, 19_250)
        .runUntilReached(
            "a switchover timed out before the round's read",
            run ->
                run.streamSteps("switchover")
                        .limit(1)
                        .anyMatch(step -> step.status() != StepObservation.Status.APPLIED)
                    && run.countMachineFailures() == 1);
  }
}
