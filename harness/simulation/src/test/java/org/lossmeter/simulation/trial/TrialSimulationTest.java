package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.kernel.Seeds;

/** Runs {@code -Dtrial.seeds} seeds from {@code -Dtrial.firstSeed} on. */
@Tag("extended")
class TrialSimulationTest {
  private record Sample(
      Verdict verdict,
      List<Reason> reasons,
      List<Verdict> roundVerdicts,
      List<MachineFailure> failures) {}

  @Test
  void satisfiesEveryInvariant() {
    Seeds seeds = Seeds.readProperties("trial", 0, 2_000);
    List<Sample> samples = seeds.runAll(TrialSimulationTest::runSample);

    Map<Verdict, Long> verdictCounts = Seeds.countValues(samples.stream().map(Sample::verdict));
    List<MachineFailure> failures =
        samples.stream().flatMap(sample -> sample.failures().stream()).toList();
    long combinationCount =
        failures.stream()
            .map(
                failure ->
                    List.of(
                        failure.kind(),
                        failure.process().replaceAll("-\\d+$", ""),
                        failure.stage()))
            .distinct()
            .count();
    int possibleCount =
        MachineFailure.DRAWN_KINDS.size() * Role.values().length * Stage.DRAWN_STAGES.size();
    System.out.printf(
        "%d trials: %s%nreasons: %s%nrounds: %s%n%d machine failures, in %d of %d combinations of kind, role and stage%n",
        seeds.count(),
        verdictCounts,
        Seeds.countValues(samples.stream().flatMap(sample -> sample.reasons().stream())),
        Seeds.countValues(samples.stream().flatMap(sample -> sample.roundVerdicts().stream())),
        failures.size(),
        combinationCount,
        possibleCount);
    for (Verdict verdict : Verdict.values()) {
      assertThat(verdictCounts.getOrDefault(verdict, 0L))
          .as("trials with verdict %s", verdict)
          .isGreaterThanOrEqualTo(seeds.count() / 50);
    }
    assertThat(combinationCount)
        .isGreaterThanOrEqualTo(Math.min(possibleCount, seeds.count() / 100));
  }

  private static Sample runSample(long seed) {
    TrialSimulation.Summary summary = TrialSimulation.runSeed(seed);
    return new Sample(
        summary.result().verdict(),
        summary.result().reasons(),
        summary.roundVerdicts(),
        summary.machineFailures());
  }
}
