package org.lossmeter.coordinator.reproduction;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.settings.StepList;

/**
 * The rounds that one list of steps has run.
 *
 * @param losingDraws the steps of each round that lost writes, with the values that it drew
 */
record Measurement(StepList steps, int roundCount, List<StepList> losingDraws) {
  double computeLossShare() {
    return roundCount == 0 ? 0 : (double) losingDraws.size() / roundCount;
  }

  /** {@code other} measured the same steps. */
  Measurement addRounds(Measurement other) {
    return new Measurement(
        steps,
        roundCount + other.roundCount,
        Stream.concat(losingDraws.stream(), other.losingDraws.stream()).toList());
  }
}
