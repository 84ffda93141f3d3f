package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.statistics.distribution.BinomialDistribution;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.result.Answer;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.Verdict;

/**
 * Simulates pools whose true risk per round equals the target. Their user evaluates the pool after
 * every trial and stops at the first yes, which is false. The campaigns state at least the true
 * correlation.
 */
@Tag("extended")
class FalseYesRateTest {
  private static final int POOL_COUNT = Integer.getInteger("pool.seeds", 1_000);
  private static final int TRIALS_PER_NIGHT = 5;

  /** How a round that lost writes appears. */
  enum Visibility {
    /** As a loss, which ends the search for a yes. */
    LOSS,
    UNCOVERED,
    /** As an uncovered round, after which the harness stops the attempt. */
    UNCOVERED_AND_STOPPED
  }

  /** {@code lengths} lists the round counts from which each trial draws its own. */
  @ParameterizedTest
  @CsvSource({
    "0.01, 0,    0,    120,        30, UNCOVERED",
    "0.01, 0.2,  0.2,  120,        60, UNCOVERED",
    "0.01, 0.2,  0.2,  26,         40, LOSS",
    "0.1,  0,    0,    1 2 5 26,   40, UNCOVERED",
    "0.1,  0,    0,    10,         40, UNCOVERED_AND_STOPPED",
    "0.1,  0.05, 0.05, 1 3 10 120, 30, UNCOVERED",
    "0.1,  0.05, 0.2,  26,         30, UNCOVERED",
    "0.1,  0.2,  0.2,  1 3 10 120, 40, UNCOVERED",
    "0.1,  0.2,  0.2,  1 3 10 120, 40, UNCOVERED_AND_STOPPED"
  })
  void falseYesAppearsInAtMostFivePercent(
      double risk,
      double trueCorrelation,
      double statedCorrelation,
      String lengths,
      int maxTrialCount,
      Visibility visibility) {
    Scenario scenario =
        new Scenario(
            risk,
            trueCorrelation,
            statedCorrelation,
            Arrays.stream(lengths.split(" ")).mapToInt(Integer::parseInt).toArray(),
            maxTrialCount,
            visibility);
    SplittableRandom random = new SplittableRandom(1);

    long yesCount =
        IntStream.range(0, POOL_COUNT).filter(index -> scenario.reachesYes(random.split())).count();

    System.out.printf(
        "risk %s, correlation %s (stated %s), rounds %s, %s: %d of %d false%n",
        risk, trueCorrelation, statedCorrelation, lengths, visibility, yesCount, POOL_COUNT);
    // A rule that never answers yes would meet the upper limit too.
    assertThat((double) yesCount / POOL_COUNT).isBetween(0.001, 0.05);
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Scenario(
      double risk,
      double trueCorrelation,
      double statedCorrelation,
      int[] lengths,
      int maxTrialCount,
      Visibility visibility) {

    boolean reachesYes(SplittableRandom random) {
      CampaignModel pool = new CampaignModel();
      pool.targetBound = risk;
      pool.correlation = statedCorrelation;
      int cleanCount = 0;
      int eventCount = 0;
      for (int index = 0; index < maxTrialCount; index++) {
        pool.campaignId = "night-" + index / TRIALS_PER_NIGHT;
        pool.addTrial(attempt -> drawAttempt(attempt, random));
        RoundTally rounds = pool.trials.get(index).attempts().get(0).evidence().rounds();
        cleanCount += rounds.countClean();
        eventCount += rounds.withLoss() + rounds.uncovered();
        // To save time, it skips a look at which not even a single test of independent rounds
        // passes.
        if (BinomialDistribution.of(cleanCount + eventCount, risk).cumulativeProbability(eventCount)
            > 0.05) {
          continue;
        }
        Answer answer = pool.getFirstProfile().answer();
        if (answer != Answer.NOT_YET) {
          return answer == Answer.YES;
        }
      }
      return false;
    }

    /** Draws from a Polya urn, which gives beta-binomial counts. */
    private void drawAttempt(CampaignModel.Attempt attempt, SplittableRandom random) {
      attempt.planned = lengths[random.nextInt(lengths.length)];
      double increment = trueCorrelation / (1 - trueCorrelation);
      int lossCount = 0;
      for (int index = 0; index < attempt.planned; index++) {
        if (random.nextDouble() < (risk + lossCount * increment) / (1 + index * increment)) {
          lossCount++;
        }
      }
      attempt.conclusive = attempt.planned;
      if (lossCount > 0 && visibility == Visibility.LOSS) {
        attempt.loseWrites();
        attempt.withLoss = lossCount;
      } else if (lossCount > 0 && visibility == Visibility.UNCOVERED) {
        attempt.verdict = Verdict.INCONCLUSIVE;
        attempt.uncovered = lossCount;
        attempt.conclusive -= lossCount;
      } else if (lossCount > 0) {
        attempt.uncovered = 1;
        attempt.stopByHarness();
      }
    }
  }
}
