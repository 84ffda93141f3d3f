package org.lossmeter.coordinator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Endpoint;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.simulation.trial.SafeAttempts;

/**
 * Runs three of the night's trials for each of 100 two-core machines, without failures and then
 * with 2% of the machines lost, 2% slow and the coordinator killed twice. {@code
 * -Dfleet.machines=1000 -Dfleet.seeds=5} gives the full-size measurement.
 */
@Tag("extended")
class FleetSimulationTest {
  private static final int MACHINE_COUNT = Integer.getInteger("fleet.machines", 100);
  private static final int SEED_COUNT = Integer.getInteger("fleet.seeds", 1);
  private static final int FAILING_COUNT = MACHINE_COUNT / 50;
  private static final int ROUND_COUNT = 120;

  private final CampaignPlan plan =
      CampaignPlan.of(
          CampaignLoader.loadText(
              "night",
              """
              seed: 1
              faults: [kill-9, power-cut, split-brain]
              repeats: %s
              profiles:
                safe:
                  settings:
                    load: {clients: 400, workers: 2, rate: 60000, duration: 3333s}
                    fault.count: %s
                    replication.mode: semi-sync
              """
                  .formatted(MACHINE_COUNT, ROUND_COUNT),
              2));

  /**
   * The fleet has {@code percentage} of the machines that the trials fill in exactly three waves.
   * At 100, any lost machine forces a fourth wave, so that baseline lacks the failing machines.
   */
  @ParameterizedTest
  @CsvSource({"85, 85", "110, 110", "100, 96"})
  void failuresCostAtMostATenthOfTheTimeAndNoRound(
      int percentage, int baselinePercentage, @TempDir Path directory) {
    SafeAttempts source = new SafeAttempts(directory);
    FleetSimulation.Summary baseline =
        new FleetSimulation(
                plan, listAgents(baselinePercentage), new FleetAttempts(source, Map.of(), Map.of()))
            .runCampaign(List.of());
    checkRounds(baselinePercentage + "% without failures", baseline, baseline);
    assertThat(baseline.peakAttemptCount()).isEqualTo(listAgents(baselinePercentage).size());

    List<Double> ratios = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      FleetSimulation.Summary disturbed =
          runWithFailures(
              listAgents(percentage), source, new Random(seed), baseline.elapsedSeconds());
      checkRounds("seed " + seed, disturbed, baseline);
      assertThat(disturbed.result().totals().attempts()).isGreaterThan(plan.trials().size());
      ratios.add(disturbed.elapsedSeconds() / baseline.elapsedSeconds());
    }
    System.out.printf("%d distinct attempts were simulated%n", source.countRuns());
    assertThat(ratios).allMatch(ratio -> ratio <= 1.1);
  }

  private static List<Endpoint> listAgents(int percentage) {
    return IntStream.range(0, MACHINE_COUNT * percentage / 100)
        .mapToObj(index -> new Endpoint("host" + index, 1))
        .toList();
  }

  /** Every second slow machine is slow from the start. */
  private FleetSimulation.Summary runWithFailures(
      List<Endpoint> agents, SafeAttempts source, Random random, double spanSeconds) {
    List<Endpoint> shuffled = new ArrayList<>(agents);
    Collections.shuffle(shuffled, random);
    Map<Endpoint, Double> lossSeconds = new HashMap<>();
    Map<Endpoint, Double> slowSeconds = new HashMap<>();
    for (int index = 0; index < FAILING_COUNT; index++) {
      lossSeconds.put(shuffled.get(index), random.nextDouble(spanSeconds));
      slowSeconds.put(
          shuffled.get(FAILING_COUNT + index), index % 2 == 0 ? 0 : random.nextDouble(spanSeconds));
    }
    return new FleetSimulation(plan, agents, new FleetAttempts(source, lossSeconds, slowSeconds))
        .runCampaign(
            List.of(
                random.nextDouble(spanSeconds / 2),
                random.nextDouble(spanSeconds / 2, spanSeconds)));
  }

  private void checkRounds(
      String name, FleetSimulation.Summary run, FleetSimulation.Summary baseline) {
    CampaignTotals totals = run.result().totals();
    System.out.printf(
        Locale.ROOT,
        "%s: %d trials in %.0f s (%.3f times), %d attempts, %d at once, %d conclusive, %d inconclusive and %d unresolved rounds%n",
        name,
        totals.plannedTrials(),
        run.elapsedSeconds(),
        run.elapsedSeconds() / baseline.elapsedSeconds(),
        totals.attempts(),
        run.peakAttemptCount(),
        totals.countConclusive(),
        totals.inconclusiveRounds(),
        totals.unresolvedRounds());
    assertThat(run.result().trials()).hasSize(3 * MACHINE_COUNT);
    for (TrialSummary trial : run.result().trials()) {
      assertThat(trial.attempts().stream().mapToInt(FleetSimulationTest::countFinishedRounds).sum())
          .as("%s: finished rounds of %s", name, trial.trialId())
          .isEqualTo(ROUND_COUNT);
    }
    assertThat(totals.countConclusive()).isLessThanOrEqualTo(3 * MACHINE_COUNT * ROUND_COUNT);
    assertThat(totals.unresolvedRounds()).isZero();
    assertThat(totals.countWithLoss()).isZero();
  }

  private static int countFinishedRounds(AttemptSummary attempt) {
    AttemptEvidence evidence = attempt.evidence();
    if (evidence.finishedPart() != null) {
      return evidence.finishedPart().roundCount();
    }
    return attempt.counts() == null
        ? 0
        : evidence.rounds().conclusive() + evidence.rounds().inconclusive();
  }
}
