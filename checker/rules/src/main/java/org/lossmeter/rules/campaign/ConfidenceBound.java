package org.lossmeter.rules.campaign;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.apache.commons.numbers.rootfinder.BrentSolver;
import org.apache.commons.statistics.distribution.GammaDistribution;

/**
 * The one-sided 95% upper bound on the probability that a round loses writes. It holds at every
 * look, for trials of any lengths whose rounds are correlated. {@code journal/answer-rule.md} has
 * the derivation.
 *
 * <p>Each trial draws its loss rate from a beta distribution with the mean {@code risk} and the
 * intraclass correlation {@code correlation}. The <em>exposure</em> of a trial's clean rounds is
 * the negative logarithm of the probability that they are all clean. Over the summed exposure,
 * rounds with loss arrive at least as fast as a Poisson process of rate 1. A risk is therefore
 * rejected once the exposure exceeds what {@code eventCount + 1} arrivals need, except with the
 * probability that is spent on that {@code eventCount}.
 */
public final class ConfidenceBound {
  private static final double ALPHA_WITHOUT_EVENTS = 0.04;

  /** Divided by k(k+1) for k events, which sums to this value. */
  private static final double ALPHA_WITH_EVENTS = 0.01;

  private static final BrentSolver SOLVER = new BrentSolver(1e-13, 0, 0);
  private static final double MAX_RISK = 1 - 1e-9;

  /** Rounding up stays conservative and hides platform differences in the last digits. */
  private static final MathContext PRECISION = new MathContext(6, RoundingMode.CEILING);

  private ConfidenceBound() {}

  /** Returns the lowest risk that {@code sample} rejects, or 1 if it has no clean round. */
  public static double computeUpperBound(RoundSample sample, double correlation) {
    double requiredExposure = computeRequiredExposure(sample.eventCount());
    int[] trialCounts = countTrialsByRound(sample.cleanCounts());
    DoubleUnaryOperator surplus =
        risk -> computeExposure(trialCounts, risk, correlation) - requiredExposure;
    return surplus.applyAsDouble(MAX_RISK) <= 0
        ? 1
        : removeNumericalError(SOLVER.findRoot(surplus, 0, MAX_RISK))
            .round(PRECISION)
            .doubleValue();
  }

  /**
   * Returns how many more clean trials bring the bound of {@code sample} to {@code target}.
   *
   * @param typicalCounts the clean rounds of typical further trials; at least one is positive
   */
  public static long countTrialsNeeded(
      RoundSample sample, List<Integer> typicalCounts, double target, double correlation) {
    double missingExposure =
        computeRequiredExposure(sample.eventCount())
            - computeExposure(countTrialsByRound(sample.cleanCounts()), target, correlation);
    double exposurePerTrial =
        computeExposure(countTrialsByRound(typicalCounts), target, correlation)
            / typicalCounts.size();
    double trialCount = removeNumericalError(missingExposure / exposurePerTrial).doubleValue();
    // Near the target, the rounding of the bound decides.
    if (trialCount < 1) {
      return computeUpperBound(sample, correlation) <= target ? 0 : 1;
    }
    return (long) Math.ceil(trialCount);
  }

  private static double computeRequiredExposure(int eventCount) {
    double alpha =
        eventCount == 0
            ? ALPHA_WITHOUT_EVENTS
            : ALPHA_WITH_EVENTS / (eventCount * (eventCount + 1.0));
    return GammaDistribution.of(eventCount + 1.0, 1).inverseSurvivalProbability(alpha);
  }

  /** Returns, for each index from 0, the number of trials that have more clean rounds than that. */
  private static int[] countTrialsByRound(List<Integer> cleanCounts) {
    int[] trialCounts = new int[cleanCounts.isEmpty() ? 0 : Collections.max(cleanCounts)];
    for (int cleanCount : cleanCounts) {
      for (int index = 0; index < cleanCount; index++) {
        trialCounts[index]++;
      }
    }
    return trialCounts;
  }

  private static double computeExposure(int[] trialCounts, double risk, double correlation) {
    double exposure = 0;
    for (int index = 0; index < trialCounts.length; index++) {
      // The beta-binomial probability of a loss after `index` clean rounds of the same trial.
      double hazard =
          index == 0 ? risk : risk * (1 - correlation) / (1 - correlation + index * correlation);
      exposure -= trialCounts[index] * StrictMath.log1p(-hazard);
    }
    return exposure;
  }

  /** Keeps an exact value such as 0.96 from being rounded up to the next one. */
  private static BigDecimal removeNumericalError(double value) {
    return BigDecimal.valueOf(value).round(new MathContext(10));
  }
}
