package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.simulation.kernel.SourceMutant;

/** Puts defects that once gave wrong answers back into the source. The simulation must fail. */
@Tag("extended")
class RuleMutationTest {
  private static final int MAX_SEED_COUNT = 5_000;

  static List<Arguments> listDefects() {
    return List.of(
        Arguments.argumentSet(
            "step needs ledger agents",
            ScenarioFamily.LEDGER_MINORITY,
            TrialInvariant.LEDGER_MINORITY_CHANGES_NO_VERDICT,
            new SourceMutant(
                "harness/controller",
                "controller.fault.StepInjector",
                ".filter(agents.listNonLedgerProcesses()::contains)",
                "")),
        Arguments.argumentSet(
            "unplanned fault affects every round",
            ScenarioFamily.MACHINE_FAILURES,
            TrialInvariant.FAILURE_KEEPS_EARLIER_VERDICTS,
            new SourceMutant(
                "checker/rules",
                "rules.trial.UnplannedRules",
                "fault.overlaps(findStartMillis(), round.findEndMillis())",
                "true")),
        Arguments.argumentSet(
            "unread primary leaves sample",
            ScenarioFamily.NON_LINEAR_HISTORY,
            TrialInvariant.TRUE_LOSS_STAYS_IN_SAMPLE,
            new SourceMutant(
                "checker/rules",
                "rules.campaign.SampleRules",
                "LossBounds.ZERO.equals(bounds) && (explained || hasOnlyReasons())",
                "hasOnlyReasons(Reason.UNREAD_PRIMARY)")),
        Arguments.argumentSet(
            "restore repairs silently",
            ScenarioFamily.NON_LINEAR_HISTORY,
            TrialInvariant.RESTORE_HIDES_NO_DAMAGE,
            new SourceMutant(
                "checker/rules",
                "rules.trial.RestoreRules",
                "observation.kind().isDamage()",
                "false")));
  }

  @ParameterizedTest
  @MethodSource("listDefects")
  void detectsDefect(
      ScenarioFamily family,
      TrialInvariant expectedViolation,
      SourceMutant mutant,
      @TempDir Path mutantDirectory)
      throws Exception {
    Optional<SourceMutant.Violation> violation =
        mutant.findViolation(
            TrialSimulation.class,
            LongStream.range(0, MAX_SEED_COUNT)
                .filter(seed -> ScenarioFamily.selectFamily(seed) == family),
            failure -> failure.getMessage().contains(expectedViolation.name()),
            mutantDirectory);

    assertThat(violation).isPresent();
    System.out.println(
        mutant.className() + ": " + violation.get().message().lines().findFirst().orElseThrow());
    assertThat(catchThrowable(() -> TrialSimulation.runSeed(violation.get().seed())))
        .as("the same seed without the defect")
        .isNull();
  }
}
