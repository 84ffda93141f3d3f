package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Estimate;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.TrialSummary;

class ComparisonRulesTest {
  /** The expected values are those of SciPy's ttest_ind with equal_var=False. */
  @Test
  void matchesWelchsInterval() {
    Difference difference =
        compareLatencies(createTrials(4400, 4500, 4700), createTrials(6500, 6900, 7400, 6600));

    assertEstimate(difference.a(), 4533.33, 4153.88, 4912.79, 0.1);
    assertEstimate(difference.change(), 2316.67, 1706.44, 2926.89, 0.1);
    assertThat(difference.direction()).isEqualTo(Difference.Direction.HIGHER);
  }

  @Test
  void singleTrialGivesNoIntervalHoweverManyRoundsItHas() {
    Difference difference = compareLatencies(createTrials(4400), createTrials(9000, 9001));

    assertThat(difference.a()).isEqualTo(new Estimate(4400, null, null));
    assertThat(difference.direction()).isEqualTo(Difference.Direction.TOO_FEW_SAMPLES);
    assertThat(compareLatencies(createTrials(), createTrials(1, 2)).change()).isNull();
    assertThat(compareLatencies(createTrials(5, 5), createTrials(5, 5)).direction())
        .isEqualTo(Difference.Direction.UNCLEAR);
  }

  /** Each trial has a level of its own, which all its rounds share. */
  @Test
  void identicalSystemsDifferInAboutFivePercentOfComparisons() {
    Random random = new Random(1);
    Supplier<List<TrialSummary>> campaign =
        () ->
            createTrials(
                LongStream.generate(() -> Math.round(5000 + 300 * random.nextGaussian()))
                    .limit(5)
                    .toArray());

    assertThat(
            IntStream.range(0, 2000)
                .filter(
                    index ->
                        compareLatencies(campaign.get(), campaign.get()).direction()
                            != Difference.Direction.UNCLEAR)
                .count())
        .isBetween(50L, 120L);
  }

  /** Newcombe (1998) gives 0.0524 to 0.3339 for 56 of 70 against 48 of 80. */
  @Test
  void matchesNewcombesIntervalForIndependentRounds() {
    assertEstimate(
        ComparisonRules.compareLossRates(createLosses(48, 80, 0), createLosses(56, 70, 0), 0)
            .change(),
        0.2,
        0.0524,
        0.3339,
        1e-4);
  }

  @Test
  void correlationAndUnverifiedRoundsWidenTheLossInterval() {
    Estimate independent =
        ComparisonRules.compareLossRates(createLosses(0, 100, 0), List.of(), 0).a();

    assertEstimate(independent, 0, 0, 0.0370, 1e-4);
    assertEstimate(
        ComparisonRules.compareLossRates(createLosses(0, 100, 0), List.of(), 1).a(),
        0,
        0,
        0.7935,
        1e-4);
    assertEstimate(
        ComparisonRules.compareLossRates(createLosses(0, 90, 10), List.of(), 0).a(),
        0,
        0,
        0.1744,
        1e-4);
  }

  private static void assertEstimate(
      Estimate estimate, double value, double lower, double upper, double tolerance) {
    assertThat(new double[] {estimate.value(), estimate.lower(), estimate.upper()})
        .containsExactly(new double[] {value, lower, upper}, within(tolerance));
  }

  private static Difference compareLatencies(List<TrialSummary> a, List<TrialSummary> b) {
    return ComparisonRules.compareMetric(RoundMetric.LATENCY_P50, a, b);
  }

  private static List<TrialSummary> createTrials(long... latencies) {
    CampaignModel model = new CampaignModel();
    for (long latency : latencies) {
      model.addTrial(
          attempt ->
              attempt.diagnosis =
                  Diagnosis.NONE.withSteadyLatencyP50Micros(
                      Arrays.asList(latency, null, latency, 10 * latency)));
    }
    return model.trials;
  }

  private static List<TrialSummary> createLosses(
      int lossCount, int roundCount, int uncoveredCount) {
    return new CampaignModel()
        .addTrial(
            attempt -> {
              attempt.conclusive = roundCount;
              attempt.withLoss = lossCount;
              attempt.uncovered = uncoveredCount;
            })
        .trials;
  }
}
