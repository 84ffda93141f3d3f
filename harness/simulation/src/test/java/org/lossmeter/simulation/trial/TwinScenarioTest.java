package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.PARTITIONED;
import static org.lossmeter.simulation.trial.MachineFailure.Kind.RESTARTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.lossmeter.simulation.kernel.Seeds;
import org.lossmeter.simulation.trial.TwinRuns.Subject;

/** {@link TwinRuns} whose trial's machine fails just after a finding, or during an operation. */
class TwinScenarioTest {
  private static final int RUN_COUNT = 12;

  @Test
  void restartAfterTheDecisionOfALosingRoundKeepsItsLoss() {
    assertThat(runTwins(Subject.LOSS, RESTARTED, 1, Stage.SEGMENT, 0, 0, 2_000))
        .anyMatch(pair -> pair.recorded().lossCount() > 0);
  }

  @Test
  void restartAfterAFailedRestoreKeepsItsRoundUnresolved() {
    assertThat(runTwins(Subject.FAILED_RESTORE, RESTARTED, 1, Stage.LOAD_END, 0, 20, 2_000))
        .anyMatch(pair -> pair.recorded().unresolvedCount() > 0);
  }

  @Test
  void restartAfterAMissedFailoverKeepsItsRoundUnresolved() {
    assertThat(runTwins(Subject.MISSED_FAILOVER, RESTARTED, 2, Stage.STEP, 8_000, 1_000, 2_000))
        .anyMatch(pair -> pair.recorded().unresolvedCount() > 0);
  }

  /** The 12 seeds have each failure of the collection twice. */
  @Test
  void failedCollectionAfterARestartOnlyDelaysTheLoss() {
    assertThat(runTwins(Subject.LOSS, RESTARTED, 2, Stage.MARKER, 0, 0, 2_000))
        .hasSize(RUN_COUNT)
        .anyMatch(pair -> pair.recorded().lossCount() > 0);
  }

  @Test
  void partitionBetweenTwoRoundsLeavesNoUnresolvedRound() {
    assertThat(runTwins(Subject.NOTHING, PARTITIONED, 2, Stage.MARKER, 0, 100, 50_000))
        .allMatch(pair -> pair.reference().isEmpty());
  }

  /** Each further run's failure is {@code stepMillis} later. Returns the pairs that had theirs. */
  private static List<TwinRuns.Summary> runTwins(
      Subject subject,
      MachineFailure.Kind kind,
      int round,
      Stage stage,
      long delayMillis,
      long stepMillis,
      long durationMillis) {
    List<TwinRuns.Summary> pairs =
        new Seeds(0, RUN_COUNT)
                .runAll(
                    seed ->
                        TwinRuns.runTwins(
                            seed,
                            subject,
                            Layout.COMPACT,
                            new MachineFailure(
                                kind,
                                "database-1",
                                round,
                                stage,
                                delayMillis + seed * stepMillis,
                                durationMillis)))
                .stream()
                .filter(pair -> pair.recorded() != null)
                .toList();
    assertThat(pairs).as("pairs with a failure").hasSizeGreaterThanOrEqualTo(RUN_COUNT / 3);
    return pairs;
  }
}
