package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.LOST;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.SLOW_AGENT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;

/** Named scenarios in which the polls do not show which node is the latest primary. */
class PrimaryScenarioTest {
  private static final String ASYNC = "replication.mode=async";
  private static final String RESTART_AS_PRIMARY = "failover.restart_as_primary=true";

  /**
   * The controller cannot reach the successor, so the restarted primary looks like the only one.
   */
  @Test
  void restartAfterTheElectionOfAnUnseenSuccessorRaisesTheUpperBound() {
    new NamedScenario(
            ASYNC,
            RESTART_AS_PRIMARY,
            "failover.detection_timeout=600ms",
            "harness_faults=[{at: fault, steps: [{action: link-stall, target: controller, peers: replicas, duration: 2500ms}]}]")
        .setSteps(
            random ->
                """
                name: fault, action: power-cut, target: primary
                action: wait, duration: %dms
                action: restart, target: primary
                action: link-stall, target: primary, peers: peers, duration: 2500ms
                action: wait, until: promotion
                action: switchover
                action: wait, duration: 1200ms"""
                    .formatted(random.nextInt(1, 600)))
        .runUntilReached(
            "a restart served clients beside its unseen successor",
            run -> !run.listServingRestarts().isEmpty() && run.hasAckOfDeposedPrimary());
  }

  /**
   * The restart is writable first, and looks like the only primary while the successor is stopped.
   */
  @Test
  void deposedRestartBesideASilentSuccessorLosesNoneOfItsAcks() {
    new NamedScenario(
            ASYNC, RESTART_AS_PRIMARY, "failover.detection_timeout=1500ms", "failover.deadline=8s")
        .setSteps(
            random ->
                """
                name: fault, action: power-cut, target: primary
                action: link-stall, target: primary, peers: peers
                action: restart, target: primary
                action: wait, until: promotion
                action: link-reset, target: primary, peers: clients, duration: 1s
                action: wait, duration: 1500ms
                action: link-stall, target: replicas, peers: [controller, clients], duration: %dms
                action: wait, duration: 5s
                action: heal"""
                    .formatted(random.nextInt(2_500, 4_000)))
        .runUntilReached(
            "a deposed restart served clients while its successor was silent",
            run ->
                !run.listServingRestarts().isEmpty()
                    && run.hasAckOfDeposedPrimary()
                    && run.hasSuccessorThatTurned(NodeRole.UNREACHABLE));
  }

  @Test
  void restartJustAfterItsSuccessorsElectionIsANewPrimary() {
    new NamedScenario(ASYNC, RESTART_AS_PRIMARY, "failover.detection_timeout=600ms")
        .setSteps(
            random ->
                """
                action: link-stall, target: primary, peers: peers
                name: fault, action: power-cut, target: primary
                action: wait, duration: %dms
                action: restart, target: primary
                action: wait, duration: 550ms"""
                    .formatted(random.nextInt(100, 600)))
        .runUntilReached(
            "a restart followed its successor's election within 100 ms",
            run -> run.streamRestartLeads().anyMatch(millis -> millis < 0 && millis > -100));
  }

  @Test
  void stalePrimaryThatRepliesFirstAfterAGapIsNotTheLatest() {
    assertThat(
            new NamedScenario(ASYNC, "fault.type=split-brain", "failover.detection_timeout=1500ms")
                .addProcessFailure(
                    random ->
                        new Scenario.Failure("controller", random.nextInt(3_500, 8_000), 2_900))
                .runUntilReached(
                    "two primaries served clients during a gap in the polls",
                    run ->
                        run.hasRole(NodeRole.UNOBSERVED)
                            && run.hasAckOfDeposedPrimary()
                            && run.countLost() > 0))
        .as("the stale primary does not follow its successor")
        .allMatch(run -> run.createTimeline().listSuccession().size() == 2);
  }

  @Test
  void successorThatMissesPollsMakesItsPredecessorNoNewPrimary() {
    assertThat(
            new NamedScenario(ASYNC, "failover.detection_timeout=3s", "failover.deadline=8s")
                .setSteps(
                    """
                    name: fault, action: link-reset, target: primary, peers: peers
                    action: wait, until: promotion
                    action: wait, duration: 1400ms
                    action: signal, signal: stop, target: replicas, duration: 2300ms
                    action: wait, duration: 3s""")
                .runUntilReached(
                    "the successor missed polls while its predecessor served clients",
                    run ->
                        run.hasSuccessorThatTurned(NodeRole.UNREACHABLE)
                            && run.hasAckOfDeposedPrimary()))
        .allMatch(run -> run.getResult().lossBounds().upper() == run.countLost())
        .as("the predecessor does not regain the role")
        .allMatch(
            run ->
                run.createTimeline().listHolders().stream()
                    .skip(1)
                    .noneMatch(holder -> holder.node().equals("database-1")));
  }

  /** Without its manager, the former primary is never demoted. */
  @Test
  void successorOnALostMachineIsNotReplacedByItsPredecessor() {
    assertThat(
            NamedScenario.createSafePreset(
                    "one-way-partition", 1, "failover.detection_timeout=600ms")
                .addMachineFailure(LOST, "failover-manager", 1, Stage.SETTLE, 0, 0)
                .addMachineFailure(LOST, "database-2", 1, Stage.SETTLE, 0, 0)
                .runUntilReached(
                    "the successor's machine was lost",
                    run ->
                        run.countMachineFailures() == 2
                            && run.listServingPrimaries().size() == 2
                            && run.listServingPrimaries().get(1).node().equals("database-2")))
        .as("the lost machine ends the attempt before any final read")
        .allMatch(run -> run.summary().recording().trial().seal() == null);
  }

  /** The manager is stopped too, so the former primary is the only one that replies. */
  @Test
  void formerPrimaryIsNotReadWhileItsSuccessorIsStopped() {
    assertThat(
            new NamedScenario()
                .setSteps(
                    """
                    name: fault, action: link-stall, target: primary, peers: [peers, clients]
                    action: wait, until: promotion
                    action: wait, duration: 4s""")
                .addProcessFailure(
                    random -> new Scenario.Failure("failover-manager", 7_000, 30_000))
                .addProcessFailure(random -> new Scenario.Failure("database-2", 7_000, 30_000))
                .runUntilReached(
                    "the successor served clients before it was stopped",
                    run ->
                        run.listServingPrimaries().size() >= 2
                            && run.listServingPrimaries().get(1).node().equals("database-2")))
        .as("the successor's acks are not lost")
        .allMatch(run -> run.countLost() == 0);
  }

  /** The agents pause, so the former primary stays isolated and its successor out of reach. */
  @Test
  void successorThatAnUnfinishedStepCutsOffIsAwaited() {
    assertThat(
            new NamedScenario(ASYNC)
                .setSteps(
                    """
            name: fault, action: link-stall, target: primary, peers: peers
            action: wait, until: promotion
            action: wait, duration: 1s
            name: cut, action: link-stall, target: current-primary, peers: controller
            action: wait, duration: 4s""")
                .addMachineFailure(SLOW_AGENT, "database-1", 1, Stage.STEP, 3_000, 25_000)
                .addMachineFailure(
                    random ->
                        new MachineFailure(
                            SLOW_AGENT,
                            "database-" + random.nextInt(2, 4),
                            1,
                            Stage.STEP,
                            3_000,
                            25_000))
                .runUntilReached(
                    "a paused agent kept the successor cut off",
                    run ->
                        run.streamSteps("cut")
                            .anyMatch(step -> step.lastsBeyond(step.startMillis() + 20_000))))
        .as("the former primary is not read")
        .noneMatch(run -> run.hasSettledRead("database-1"));
  }

  @Test
  void lateMarkerDoesNotVerifyARestartedPrimary() {
    new NamedScenario(
            ASYNC,
            RESTART_AS_PRIMARY,
            "failover.detection_timeout=1500ms",
            "load.timeout=2s",
            "replication.ack_point=receive",
            "harness_faults=[{at: fault, steps: [{action: link-stall, target: controller, peers: clients, duration: 2100ms}]}]")
        .setSteps(
            """
            name: fault, action: power-cut, target: primary
            action: link-stall, target: primary, peers: peers
            action: restart, target: primary
            action: wait, duration: 600ms
            action: link-stall, target: primary, peers: all
            action: wait, duration: 2s""")
        .runUntilReached(
            "a restart served clients before their markers",
            run -> !run.listServingRestarts().isEmpty());
  }

  /** A later round loses the same acks, which must not shrink the first round's upper bound. */
  /** The former primary holds one worker's writes for longer than its successor lives. */
  @Test
  void successorThatDiesBeforeTheOutcomesOfEarlierWritesHasAnExactLoss() {
    List<ScenarioRun> runs =
        new NamedScenario(ASYNC, "load.workers=2", "load.timeout=4s")
            .setSteps(
                """
                    action: link-stall, target: primary, peers: replicas
                    action: wait, duration: 800ms
                    action: link-stall, target: primary, peers: worker-2
                    action: link-stall, target: replica-1, peers: replicas
                    action: link-stall, target: replica-2, peers: replicas
                    action: switchover
                    action: wait, duration: 1ms, trigger: promotion
                    action: link-stall, target: current-primary, peers: former-primary
                    action: wait, duration: 1200ms, trigger: ack
                    name: fault, action: signal, signal: kill, target: current-primary
                    action: heal, trigger: promotion""")
            .runUntilReached(
                "the first primary returned after its successor had served clients",
                run ->
                    run.listServingPrimaries().size() == 3
                        && run.listServingPrimaries().get(2).node().equals("database-1"));

    assertThat(runs).allMatch(run -> run.countLost() > 0);
    KnownIssue.expectFailure(
        "unread-primary-range",
        "runs with unequal bounds",
        () ->
            assertThat(
                    runs.stream()
                        .filter(run -> run.getResult().lossBounds().upper() > run.countLost())
                        .count())
                .as("runs with unequal bounds")
                .isZero());
  }

  @Test
  void laterLossKeepsTheBoundOfAnUnreadPrimary() {
    new NamedScenario(
            ASYNC,
            RESTART_AS_PRIMARY,
            "fault.count=3",
            "load.duration=9s",
            "fault.requires_failover=false")
        .setSteps(
            """
            name: fault, action: link-stall, target: primary, peers: peers
            action: wait, duration: 2s
            action: power-cut, target: primary
            action: wait, until: promotion
            action: signal, signal: kill, target: replica-1
            action: signal, signal: kill, target: replica-2
            action: heal
            action: restart, target: primary""")
        .runUntilReached(
            "a primary returned after its successor had served clients",
            run -> run.streamRestartLeads().anyMatch(millis -> millis < 0));
  }

  @Test
  void primaryThatReturnsUnseenWithoutOldRowsRaisesTheUpperBound() {
    new NamedScenario(
            "failover.detection_timeout=600ms",
            "fault.count=3",
            "load.duration=9s",
            "fault.requires_failover=false",
            "harness_faults=[{at: fault, steps: [{action: link-stall, target: controller, peers: databases, duration: 4s}]}]")
        .setDatabase(DatabaseModel.GTID_HIDING_OLD_ROWS)
        .setSteps(
            """
            name: fault, action: link-stall, target: primary, peers: peers
            action: wait, duration: 1500ms
            action: heal
            action: wait, duration: 500ms
            action: switchover
            action: wait, duration: 1s
            action: switchover
            action: wait, duration: 1s""")
        .runUntilReached(
            "several primaries served clients unseen, and old rows were hidden",
            run ->
                run.listServingPrimaries().size() > 3 && run.hasReason(1, Reason.UNREAD_PRIMARY));
  }

  @Test
  void oldRowsThatVanishAndReturnCountInOneRound() {
    new NamedScenario("replication.mode=sync", "fault.count=4", "load.duration=12s")
        .setDatabase(DatabaseModel.GTID_HIDING_OLD_ROWS)
        .setSteps(
            """
            name: fault, action: link-stall, target: primary, peers: peers
            action: wait, until: promotion
            action: heal
            action: wait, duration: 1s
            action: switchover""")
        .runUntilReached(
            "a read lacked old rows", run -> !run.summary().truth().getMissingAtReads().isEmpty());
  }

  /** The simulated truth once ended such a round on the restart, although no client had used it. */
  @Test
  void restartInAnOldTermBesideItsSuccessorIsDeposed() {
    new NamedScenario(ASYNC, RESTART_AS_PRIMARY, "fault.count=2")
        .setSteps(
            """
            name: fault, action: signal, signal: kill, target: primary
            action: link-stall, target: primary, peers: peers
            action: wait, until: promotion
            action: restart, target: primary
            action: wait, duration: 2600ms""")
        .addMachineFailure(
            random ->
                new MachineFailure(
                    LOST, "failover-manager", 1, Stage.STEP, random.nextInt(1_500, 5_000), 0))
        .runUntilReached(
            "a machine failed while a restart in an old term was writable",
            run ->
                run.countMachineFailures() == 1
                    && run.summary().truth().listPromotions().size() > 2);
  }

  @Test
  void roundThatEndsOnADeposedPrimaryListsOnlyTrueLoss() {
    new NamedScenario(
            "replication.fallback_timeout=400ms", "fault.count=2", "fault.requires_failover=false")
        .setSteps(
            """
            name: fault, action: link-stall, target: primary, peers: peers
            action: wait, until: promotion
            action: wait, duration: 500ms
            action: signal, signal: kill, target: replica-1
            action: power-cut, target: replica-2
            action: heal""")
        .runUntilReached(
            "a deposed primary outlived its successor", ScenarioRun::hasAckOfDeposedPrimary);
  }
}
