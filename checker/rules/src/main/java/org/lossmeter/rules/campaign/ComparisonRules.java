package org.lossmeter.rules.campaign;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.statistics.distribution.NormalDistribution;
import org.apache.commons.statistics.distribution.TDistribution;
import org.jspecify.annotations.Nullable;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Estimate;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.TrialSummary;

/**
 * Estimates how the figures of two sets of trials differ. The trial is the unit of sampling,
 * because its rounds share machines and processes. No answer depends on these intervals.
 */
public final class ComparisonRules {
  private static final double TAIL_PROBABILITY = 0.025;
  private static final double NORMAL_QUANTILE =
      NormalDistribution.of(0, 1).inverseSurvivalProbability(TAIL_PROBABILITY);

  /** Hides platform differences in the last digits. */
  private static final MathContext PRECISION = new MathContext(6);

  /** The mean of one value for each trial, and the variance of that mean. */
  private record TrialMean(int count, double mean, double variance) {
    static TrialMean of(double[] values) {
      double mean = Arrays.stream(values).average().orElse(0);
      double squares = Arrays.stream(values).map(value -> (value - mean) * (value - mean)).sum();
      return new TrialMean(values.length, mean, squares / (values.length - 1) / values.length);
    }

    @Nullable Estimate createEstimate() {
      if (count == 0) {
        return null;
      }
      Estimate estimate = createInterval(mean, variance, count - 1);
      return estimate.lower() == null || estimate.lower() >= 0
          ? estimate
          : new Estimate(estimate.value(), 0.0, estimate.upper());
    }
  }

  private ComparisonRules() {}

  /**
   * Compares the means of the trials' values with Welch's interval. A trial's value is the mean of
   * its rounds' downtimes, and the median of their other figures.
   */
  public static Difference compareMetric(
      RoundMetric metric, List<TrialSummary> trialsA, List<TrialSummary> trialsB) {
    TrialMean a = averageTrials(metric, trialsA);
    TrialMean b = averageTrials(metric, trialsB);
    Estimate change = null;
    if (a.count() > 0 && b.count() > 0) {
      double variance = a.variance() + b.variance();
      double degreesOfFreedom =
          variance
              * variance
              / (a.variance() * a.variance() / (a.count() - 1)
                  + b.variance() * b.variance() / (b.count() - 1));
      change = createInterval(b.mean() - a.mean(), variance, degreesOfFreedom);
    }
    return createDifference(a.createEstimate(), b.createEstimate(), change);
  }

  /**
   * Compares the shares of rounds that lose writes, with Wilson's and Newcombe's intervals.
   *
   * @param correlation between the rounds of one trial, which reduces the effective sample
   */
  public static Difference compareLossRates(
      List<TrialSummary> trialsA, List<TrialSummary> trialsB, double correlation) {
    LossRate a = LossRate.of(trialsA, correlation);
    LossRate b = LossRate.of(trialsB, correlation);
    Estimate change = null;
    if (a != null && b != null) {
      double value = b.share() - a.share();
      change =
          roundEstimate(
              value,
              value - StrictMath.hypot(b.share() - b.lower(), a.upper() - a.share()),
              value + StrictMath.hypot(b.upper() - b.share(), a.share() - a.lower()));
    }
    return createDifference(
        a == null ? null : a.createEstimate(), b == null ? null : b.createEstimate(), change);
  }

  /** A round that may hide a loss is clean for {@code lower}, and a loss for {@code upper}. */
  private record LossRate(double share, double lower, double upper) {
    static @Nullable LossRate of(List<TrialSummary> trials, double correlation) {
      CampaignTotals totals = RowRules.sumTrials(trials);
      if (totals.countConclusive() == 0) {
        return null;
      }
      double roundCount = totals.countConclusive() + totals.countAssumedLosses();
      double squares =
          TrialSummary.listAttempts(trials).stream()
              .mapToLong(attempt -> attempt.evidence().rounds().conclusive())
              .map(count -> count * count)
              .sum();
      double designEffect = 1 + (squares / totals.countConclusive() - 1) * correlation;
      double sampleSize = roundCount / designEffect;
      double share = (double) totals.countWithLoss() / totals.countConclusive();
      double lower = computeWilsonLimit(totals.countWithLoss() / roundCount, sampleSize, -1);
      double upper =
          computeWilsonLimit(
              (totals.countWithLoss() + totals.countAssumedLosses()) / roundCount, sampleSize, 1);
      return new LossRate(share, share == 0 ? 0 : lower, Math.min(1, upper));
    }

    Estimate createEstimate() {
      return roundEstimate(share, lower, upper);
    }
  }

  private static double computeWilsonLimit(double share, double sampleSize, int sign) {
    double weight = NORMAL_QUANTILE * NORMAL_QUANTILE / sampleSize;
    return (share + weight / 2 + sign * Math.sqrt(weight * (share * (1 - share) + weight / 4)))
        / (1 + weight);
  }

  private static TrialMean averageTrials(RoundMetric metric, List<TrialSummary> trials) {
    return TrialMean.of(
        trials.stream()
            .map(
                trial ->
                    trial.attempts().stream()
                        .filter(AttemptRules::countsForTimings)
                        .flatMap(attempt -> metric.listValues(attempt.diagnosis()).stream())
                        .mapToLong(Long::longValue)
                        .sorted()
                        .toArray())
            .filter(values -> values.length > 0)
            .mapToDouble(
                values ->
                    metric == RoundMetric.DOWNTIME
                        ? Arrays.stream(values).average().orElseThrow()
                        : Percentiles.getPercentile(values, 50))
            .toArray());
  }

  /** {@code variance} is NaN if it comes from a single trial. */
  private static Estimate createInterval(double value, double variance, double degreesOfFreedom) {
    if (Double.isNaN(variance)) {
      return new Estimate(roundValue(value), null, null);
    }
    double margin =
        variance == 0
            ? 0
            : TDistribution.of(degreesOfFreedom).inverseSurvivalProbability(TAIL_PROBABILITY)
                * Math.sqrt(variance);
    return roundEstimate(value, value - margin, value + margin);
  }

  private static Difference createDifference(
      @Nullable Estimate a, @Nullable Estimate b, @Nullable Estimate change) {
    Difference.Direction direction;
    if (change == null || change.lower() == null || change.upper() == null) {
      direction = Difference.Direction.TOO_FEW_SAMPLES;
    } else if (change.lower() > 0) {
      direction = Difference.Direction.HIGHER;
    } else {
      direction = change.upper() < 0 ? Difference.Direction.LOWER : Difference.Direction.UNCLEAR;
    }
    return new Difference(a, b, change, direction);
  }

  private static Estimate roundEstimate(double value, double lower, double upper) {
    return new Estimate(roundValue(value), roundValue(lower), roundValue(upper));
  }

  private static double roundValue(double value) {
    return new BigDecimal(value).round(PRECISION).doubleValue();
  }
}
