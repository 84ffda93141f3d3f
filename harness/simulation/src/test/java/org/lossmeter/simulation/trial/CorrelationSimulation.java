package org.lossmeter.simulation.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.common.Json;
import org.lossmeter.result.Verdict;
import org.lossmeter.simulation.kernel.Simulator;

/**
 * Prints which rounds of simulated trials lose writes, as input for {@code
 * benchmarks/detection/correlation.py}. The arguments are a label, the trials per preset, the
 * rounds per trial, and any settings as {@code KEY=VALUE}. {@code -Dcorrelation.preset} selects one
 * preset.
 */
public final class CorrelationSimulation {
  private static final List<String> PRESETS =
      Optional.ofNullable(System.getProperty("correlation.preset"))
          .map(List::of)
          .orElse(ScenarioGenerator.PRESETS);

  private CorrelationSimulation() {}

  public static void main(String[] arguments) {
    int trialCount = Integer.parseInt(arguments[1]);
    int roundCount = Integer.parseInt(arguments[2]);
    String[] settings = Arrays.copyOfRange(arguments, 3, arguments.length);
    for (int seed = 0; seed < trialCount; seed++) {
      for (String preset : PRESETS) {
        Map<String, Object> trial =
            Map.of(
                "bug",
                arguments[0],
                "overrides",
                settings,
                "fault",
                preset,
                "max_latency_millis",
                DatabaseModel.drawMaxLatencyMillis(new Simulator(seed)),
                "lost",
                listLosses(preset, seed, roundCount, settings));
        System.out.println(new String(Json.toBytes(trial), UTF_8));
      }
    }
  }

  /** A bug can crash a node or violate an invariant. That trial then has no rounds. */
  private static List<Boolean> listLosses(
      String preset, int seed, int roundCount, String[] settings) {
    try {
      return NightSimulationTest.runTrial(preset, seed, roundCount, List.of(), settings)
          .roundVerdicts()
          .stream()
          .filter(Verdict::isConclusive)
          .map(Verdict.LOSS::equals)
          .toList();
    } catch (AssertionError failure) {
      System.err.println(failure.getMessage().lines().findFirst().orElseThrow());
      return List.of();
    }
  }
}
