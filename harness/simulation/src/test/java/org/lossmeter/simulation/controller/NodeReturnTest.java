package org.lossmeter.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

/** The primary is killed at 10 s, and no node is promoted within the deadline of 30 s. */
class NodeReturnTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsOnlyTheFaultsDeadNodesAndReadsTheNextPrimary(boolean takeover) {
    FakeTrial trial = createTrial(false);
    trial.runAt(20_000, () -> trial.agent.exitedProcesses.add("database-3"));
    trial.agent.restartListener = () -> trial.agent.exitedProcesses.remove("database-1");
    if (takeover) {
      trial.runAt(47_000, trial::startController);
    }
    trial.electAt(48_000, "database-1", 2);

    RoundObservation round = trial.runRound();

    assertThat(round.steps())
        .extracting(StepObservation::name)
        .containsExactly("fault", "restart-dead-nodes");
    assertThat(round.steps().get(1).targets()).containsExactly("database-1");
    assertThat(trial.agent.appliedMillis.get("restart-dead-nodes")).isBetween(40_000L, 46_000L);
    assertThat(round.effectsEndMillis()).isGreaterThanOrEqualTo(round.steps().get(1).startMillis());
    assertThat(round.read().node()).isEqualTo("database-1");
  }

  /**
   * A finding would leave the round unresolved if the harness stopped the attempt before its read.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void missingPrimaryIsAFindingOnlyAfterTheNodesReturned(boolean elected) {
    FakeTrial trial = createTrial(false);
    trial.agent.restartListener = () -> trial.agent.exitedProcesses.remove("database-1");
    if (elected) {
      trial.electAt(48_000, "database-1", 2);
    }

    trial.runToRecording();

    assertThat(
            trial.agent.segments.listFindingsOfEachPrefix().stream()
                .anyMatch(round -> round.reasons().contains(Reason.NO_PRIMARY)))
        .isEqualTo(!elected);
  }

  @ParameterizedTest
  @CsvSource({
    "patroni, false, false",
    "patroni, true, true",
    "external, false, false",
    "external, true, false"
  })
  void nodesReturnToABlockedPrimaryOnlyAsReplicas(
      String manager, boolean blocked, boolean expected) {
    FakeTrial trial =
        new FakeTrial(
            "fault.requires_failover=false",
            "database.type=postgresql",
            "failover.manager=" + manager,
            "failover.detection_timeout=20s");
    long capacity = trial.worker.capacity;
    trial.agent.killListener = () -> trial.agent.exitedProcesses.add("database-1");
    trial.runAt(12_000, () -> trial.worker.capacity = blocked ? 0 : capacity);
    trial.electAt(13_000, "database-2", 2);
    trial.agent.restartListener =
        () -> {
          trial.agent.exitedProcesses.remove("database-1");
          trial.worker.capacity = capacity;
        };

    assertThat(trial.runRound().countAcksAfterPromotion("database-2") > 0)
        .isEqualTo(expected || !blocked);
    assertThat(trial.agent.appliedMillis.containsKey("restart-dead-nodes")).isEqualTo(expected);
  }

  @Test
  void faultThatRequiresAFailoverLeavesItsNodesDead() {
    FakeTrial trial = createTrial(true);

    assertThat(trial.runToRecording().invalidity().reason()).isEqualTo(Reason.NO_PRIMARY);
    assertThat(trial.agent.appliedMillis).containsOnlyKeys("fault");
  }

  @Test
  void promotionBeforeTheDeadlineLeavesTheNodesDead() {
    FakeTrial trial = createTrial(false);
    trial.electAt(39_000, "database-2", 2);

    assertThat(trial.runRound().steps()).extracting(StepObservation::name).containsExactly("fault");
  }

  @ParameterizedTest
  @CsvSource({"false, APPLIED", "true, UNCONFIRMED"})
  void healNeedsItsPromotionOnlyIfTheFaultRequiresAFailover(
      boolean required, StepObservation.Status expected) {
    FakeTrial trial =
        new FakeTrial(
            "fault.requires_failover=" + required,
            "fault.steps=[{name: fault, action: link-stall, target: primary}, {action: heal, trigger: promotion}]");

    assertThat(trial.runRound().steps().get(1).status()).isEqualTo(expected);
  }

  private static FakeTrial createTrial(boolean requiresFailover) {
    FakeTrial trial = new FakeTrial("fault.requires_failover=" + requiresFailover);
    trial.agent.killListener = () -> trial.agent.exitedProcesses.add("database-1");
    return trial;
  }
}
