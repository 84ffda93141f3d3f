package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Collections;
import java.util.List;
import org.apache.commons.statistics.distribution.BetaDistribution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfidenceBoundTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 59, 3_600, 300_000})
  void matchesClosedFormOfIndependentRoundsWithoutLoss(int roundCount) {
    double expected = 1 - Math.pow(0.04, 1.0 / roundCount);

    assertThat(computeBound(1, roundCount, 0, 0))
        .isGreaterThanOrEqualTo(expected)
        .isCloseTo(expected, withinPercentage(1e-3));
  }

  /** The expected values are SciPy's roots of betabinom.pmf(0, n, a, b) ** trials = 0.04. */
  @ParameterizedTest
  @CsvSource({"25,120,0.2,0.009028794", "12,26,0.2,0.031275563", "60,10,0.05,0.006517332"})
  void matchesBetaBinomialWithoutLoss(
      int trialCount, int roundCount, double correlation, double expected) {
    assertThat(computeBound(trialCount, roundCount, 0, correlation))
        .isCloseTo(expected, withinPercentage(1e-3));
  }

  @ParameterizedTest
  @CsvSource({"1,0.005", "2,0.00166667", "9,0.000111111"})
  void isSlightlyAboveClopperPearsonAtTheSpentLevel(int eventCount, double alpha) {
    double expected = BetaDistribution.of(eventCount + 1, 1_000).inverseSurvivalProbability(alpha);

    assertThat(computeBound(1, 1_000, eventCount, 0)).isBetween(expected, expected * 1.01);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 120})
  void fullyCorrelatedTrialCountsAsOneRound(int roundCount) {
    assertThat(computeBound(25, roundCount, 0, 1)).isEqualTo(computeBound(25, 1, 0, 0));
  }

  @ParameterizedTest
  @CsvSource({"0,0,1", "0,4,1", "1,0,0.96"})
  void keepsExactValues(int cleanCount, int eventCount, double expected) {
    assertThat(computeBound(1, cleanCount, eventCount, 0.2)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "1,0,0.2,0.01,321",
    "1,1,0.2,0.01,740",
    "1,0,0.2,0.05,63",
    "1,0,0.2,0.96,1",
    "1,0,0,0.00001,321886",
    "3,0,0.2,0.01,130",
    "10,0,0.2,0.01,60",
    "26,0,0.2,0.01,38",
    "120,0,0.2,0.01,23",
    "120,0,0,0.01,3"
  })
  void forecastGivesTheFirstTrialCountThatMeetsTheTarget(
      int roundCount, int eventCount, double correlation, double target, int expected) {
    assertThat(
            ConfidenceBound.countTrialsNeeded(
                new RoundSample(List.of(), eventCount), List.of(roundCount), target, correlation))
        .isEqualTo(expected);
    assertThat(computeBound(expected, roundCount, eventCount, correlation))
        .isLessThanOrEqualTo(target);
    assertThat(computeBound(expected - 1, roundCount, eventCount, correlation))
        .isGreaterThan(target);
  }

  private static double computeBound(
      int trialCount, int roundCount, int eventCount, double correlation) {
    return ConfidenceBound.computeUpperBound(
        new RoundSample(Collections.nCopies(trialCount, roundCount), eventCount), correlation);
  }
}
