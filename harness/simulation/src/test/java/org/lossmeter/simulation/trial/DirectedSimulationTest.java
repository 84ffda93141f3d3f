package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.simulation.kernel.Seeds;

/** Runs {@code -Ddirected.seeds} trials of each {@link DirectedScenario}. */
class DirectedSimulationTest {
  @Test
  void deposedPrimaryLosesOnlyItsOwnAcks() {
    assertThat(runTrials(DirectedScenario.SECOND_FAILOVER))
        .allMatch(result -> result.verdict() == Verdict.LOSS)
        .anyMatch(result -> result.lostByNode().keySet().equals(Set.of("database-1")));
  }

  @ParameterizedTest
  @EnumSource(names = {"OUTAGE_AT_LATE_STEP", "OUTAGE_AFTER_MARKER", "OUTAGE_ON_PRIMARY_SIDE"})
  void outageOfEveryWorkerAtAStepIsUnderLoad(DirectedScenario scenario) {
    assertThat(runTrials(scenario))
        .allMatch(result -> result.reasons().contains(Reason.UNDER_LOAD));
  }

  @Test
  void failoverBetweenRoundsHasARoundOfItsOwn() {
    assertThat(runTrials(DirectedScenario.FAILOVER_BETWEEN_ROUNDS))
        .filteredOn(result -> result.trial().observations().rounds().size() == 1)
        .isNotEmpty()
        .allSatisfy(
            result ->
                assertThat(result.rounds())
                    .extracting(round -> round.reasons().contains(Reason.UNPLANNED_DATABASE_FAULT))
                    .containsExactly(false, true));
  }

  @Test
  void stepThatAPausedMachineDelaysHitsAnIdlePrimary() {
    assertThat(runTrials(DirectedScenario.PAUSE_AT_STEP))
        .allMatch(result -> result.reasons().contains(Reason.INSUFFICIENT_ACKS));
  }

  @Test
  void movedControllerKeepsTheTimesOfEarlierEvents() {
    Recording recording =
        TrialSimulation.runSeed(
                0, DirectedScenario.CONTROLLER_MOVE::drawScenario, TrialMutation.NONE)
            .recording();

    assertThat(recording.trial().observations().roles()).anyMatch(RoleObservation::unmeasured);
    assertThat(recording.events())
        .filteredOn(event -> event.kind().equals(EventKinds.ACKS_STARTED))
        .first()
        .satisfies(event -> assertThat(event.readNumber(Event.MILLIS, -1)).isBetween(0L, 1_000L));
  }

  @Test
  void controllerThatIsStoppedUntilThePromotionContinues() {
    TrialResult result =
        TrialSimulation.runSeed(
                0,
                DirectedScenario.CONTROLLER_STOP_UNTIL_PROMOTION::drawScenario,
                TrialMutation.NONE)
            .result();

    assertThat(result.verdict()).isEqualTo(Verdict.ZERO_LOSS);
    StepObservation stop = result.trial().observations().harnessSteps().get(1);
    long stopMillis = stop.endMillis() - stop.startMillis();
    // failover.deadline is 8 s.
    assertThat(stopMillis).isGreaterThanOrEqualTo(1_500).isLessThan(8_000);
  }

  /** {@code FINDINGS_AGREE_WITH_RESULT} fails if the lost events change a round's bounds. */
  @Test
  void roundKeepsItsBoundsAfterTheLossOfAWorker() {
    DirectedScenario scenario = DirectedScenario.WORKER_LOSS_AFTER_UNREAD_ROUND;

    assertThat(
            Seeds.readProperties("directed", 0, 12)
                .runAll(
                    seed ->
                        TrialSimulation.runSeed(seed, scenario::drawScenario, TrialMutation.NONE)))
        .filteredOn(trial -> trial.result().verdict() != Verdict.INVALID)
        .flatExtracting(trial -> trial.recording().events())
        .anyMatch(event -> event.kind().equals(EventKinds.EVENTS_MISSING));
  }

  private static List<TrialResult> runTrials(DirectedScenario scenario) {
    return Seeds.readProperties("directed", 0, 12)
        .runAll(
            seed ->
                TrialSimulation.runSeed(seed, scenario::drawScenario, TrialMutation.NONE).result());
  }
}
