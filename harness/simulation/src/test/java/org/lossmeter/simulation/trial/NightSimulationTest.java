package org.lossmeter.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.lossmeter.result.Verdict;

/**
 * Runs each preset's varied rounds back to back under the night's settings, for {@code
 * -Dnight.seeds} seeds and {@code -Dnight.nodes} database nodes.
 */
class NightSimulationTest {
  private static final long SEED_COUNT = Long.getLong("night.seeds", 1);
  private static final int NODE_COUNT = Integer.getInteger("night.nodes", 3);
  private static final int ROUND_COUNT = 20;

  @ParameterizedTest
  @MethodSource("listPresets")
  void safeSettingsFinishEveryRoundWithoutLoss(String preset) {
    List<TrialSimulation.Summary> trials =
        LongStream.range(0, SEED_COUNT)
            .parallel()
            .mapToObj(seed -> runTrial(preset, seed, ROUND_COUNT))
            .toList();
    List<Verdict> verdicts =
        trials.stream().flatMap(trial -> trial.roundVerdicts().stream()).toList();
    System.out.printf(
        "%s: %d of %d rounds conclusive, %.1f s per round, reasons %s%n",
        preset,
        Collections.frequency(verdicts, Verdict.ZERO_LOSS),
        verdicts.size(),
        trials.stream()
                .mapToLong(trial -> trial.result().trial().observations().totalLoad().millis())
                .sum()
            / 1e3
            / verdicts.size(),
        trials.stream().flatMap(trial -> trial.result().reasons().stream()).distinct().toList());

    assertThat(verdicts)
        .hasSize((int) SEED_COUNT * ROUND_COUNT)
        .contains(Verdict.ZERO_LOSS)
        .doesNotContain(Verdict.LOSS);
  }

  static List<String> listPresets() {
    return ScenarioGenerator.PRESETS;
  }

  static TrialSimulation.Summary runTrial(String preset, long seed, int roundCount) {
    List<String> overrides =
        List.of(
            "seed=" + seed,
            "database.nodes=" + NODE_COUNT,
            "replication.mode=semi-sync",
            "load.workers=2",
            "load.clients=2",
            "load.rate=100",
            "load.duration=" + 5 * roundCount + "s",
            "fault.type=" + preset,
            "fault.count=" + roundCount);
    Scenario scenario = new Scenario(overrides, Scenario.loadSettings(overrides), List.of(), false);
    return TrialSimulation.runSeed(seed, simulator -> scenario, TrialMutation.NONE);
  }
}
