package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.stream.IntStream;
import org.lossmeter.result.Verdict;

/**
 * Counts the simulated failovers until safe semi-sync first loses a write. The arguments are the
 * rounds per trial and the limit on failovers. {@code benchmarks/detection/simulate} runs it with
 * each seeded bug on the class path.
 */
public final class DetectionSimulation {
  private static final List<String> PRESETS = ScenarioGenerator.PRESETS;

  private DetectionSimulation() {}

  public static void main(String[] arguments) {
    int roundCount = Integer.parseInt(arguments[0]);
    int trialLimit = Integer.parseInt(arguments[1]) / roundCount;
    int failoverCount = 0;
    for (int firstSeed = 0; firstSeed < trialLimit; firstSeed += PRESETS.size()) {
      List<List<Verdict>> batch =
          IntStream.range(firstSeed, firstSeed + PRESETS.size())
              .parallel()
              .mapToObj(seed -> runTrial(seed, roundCount))
              .toList();
      for (int round = 0; round < roundCount; round++) {
        for (int index = 0; index < batch.size(); index++) {
          if (round < batch.get(index).size()) {
            failoverCount++;
            if (batch.get(index).get(round) == Verdict.LOSS) {
              System.out.printf("%,d (%s)%n", failoverCount, PRESETS.get(index));
              return;
            }
          }
        }
      }
    }
    System.out.printf("> %,d%n", failoverCount);
  }

  /** A bug can crash a node or violate an invariant. That trial then has no verdicts. */
  private static List<Verdict> runTrial(int seed, int roundCount) {
    try {
      return NightSimulationTest.runTrial(
              PRESETS.get(seed % PRESETS.size()), seed, roundCount, List.of())
          .roundVerdicts();
    } catch (AssertionError failure) {
      System.err.println(failure.getMessage().lines().findFirst().orElseThrow());
      return List.of();
    }
  }
}
