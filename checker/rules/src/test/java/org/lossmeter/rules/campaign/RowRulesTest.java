package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Verdict.INCONCLUSIVE;
import static org.lossmeter.rules.campaign.CampaignModel.computeUpperBound;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.CampaignModel.Attempt;

class RowRulesTest {
  @Test
  void boundsCountUnresolvedAndUncoveredRoundsAsLosses() {
    CampaignRow row =
        new CampaignModel()
            .addTrial(attempt -> attempt.recoveries = 30)
            .addTrial(
                attempt -> {
                  attempt.loseWrites();
                  attempt.withLoss = 3;
                  attempt.recoveries = 2;
                  attempt.recoveriesWithLoss = 1;
                })
            .addTrial(Attempt::leaveRoundUnresolved)
            .addTrial(Attempt::leaveRoundUncovered)
            .addTrial(Attempt::endInvalid)
            .addTrial(Attempt::stopByHarness)
            .addTrial(
                attempt -> {
                  attempt.verdict = INCONCLUSIVE;
                  attempt.conclusive = 10;
                })
            .getFirstRow();

    assertThat(row.lossProbabilityBound()).isEqualTo(computeUpperBound(6, 411));
    assertThat(row.failoverLossProbabilityBound()).isEqualTo(computeUpperBound(5, 379));
    assertThat(row.trialLossProbabilityBound()).isEqualTo(computeUpperBound(4, 5));
    assertThat(row.lossBounds()).isEqualTo(new LossBounds(3, 4));
  }

  @Test
  void invalidAttemptRemovesTheUpperBoundWhileItsTrialIsPending() {
    CampaignModel campaign =
        new CampaignModel()
            .addCleanTrial()
            .addTrial(
                attempt -> {
                  attempt.stopByHarness();
                  attempt.conclusive = 0;
                });
    campaign.trials.set(0, campaign.trials.get(0).withPending(true));
    assertThat(campaign.getFirstRow().totals().hasUpperBound()).isTrue();

    campaign.trials.set(1, campaign.trials.get(1).withPending(true));

    assertThat(campaign.getFirstRow().totals().hasUpperBound()).isFalse();
  }

  @Test
  void repeatedSeedAddsItsLossesButNoCleanRound() {
    CampaignModel campaign =
        new CampaignModel()
            .addTrial(attempt -> attempt.seed = 7)
            .addTrial(attempt -> attempt.seed = 7);
    CampaignRow row =
        campaign
            .addTrial(
                attempt -> {
                  attempt.seed = 7;
                  attempt.leaveRoundUncovered();
                })
            .getFirstRow();

    assertThat(row.lossProbabilityBound()).isEqualTo(computeUpperBound(1, 101));
    assertThat(row.failoverLossProbabilityBound()).isEqualTo(computeUpperBound(1, 101));
    assertThat(row.trialLossProbabilityBound()).isEqualTo(computeUpperBound(1, 2));
  }

  @Test
  void rowWithoutConclusiveRoundKeepsUncoveredWritesButHasNoBound() {
    CampaignRow row =
        new CampaignModel()
            .addTrial(
                attempt -> {
                  attempt.leaveRoundUncovered();
                  attempt.conclusive = 0;
                })
            .getFirstRow();

    assertThat(row.lossProbabilityBound()).isNull();
    assertThat(row.lossBounds()).isEqualTo(new LossBounds(0, 1));
  }

  @Test
  void recoveriesGiveNoFailoverBound() {
    assertThat(
            new CampaignModel()
                .addTrial(attempt -> attempt.recoveries = 100)
                .getFirstRow()
                .failoverLossProbabilityBound())
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,true"})
  void attemptWithoutConclusiveRoundIsCountedOnlyIfUnresolved(
      int unresolvedCount, boolean expectedCounts) {
    CampaignRow row =
        new CampaignModel()
            .addTrial(
                attempt -> {
                  attempt.verdict = INCONCLUSIVE;
                  attempt.conclusive = 0;
                  attempt.unresolved = unresolvedCount;
                })
            .getFirstRow();

    assertThat(row.totals().counts() != null).isEqualTo(expectedCounts);
  }

  @ParameterizedTest
  @CsvSource({
    "INCONCLUSIVE,90,false,true",
    "INCONCLUSIVE,89,false,false",
    "INCONCLUSIVE,100,true,false",
    "LOSS,1,true,true",
    "INVALID,100,false,false"
  })
  void trialIsCompleteAfterALossOrNinetyPercentOfItsRounds(
      Verdict verdict, int conclusiveCount, boolean interrupted, boolean expected) {
    AttemptSummary summary =
        CampaignModel.createAttempt(
            attempt -> {
              attempt.verdict = verdict;
              attempt.conclusive = conclusiveCount;
              attempt.interrupted = interrupted;
            });

    assertThat(AttemptRules.isComplete(summary)).isEqualTo(expected);
  }

  @Test
  void neitherALossNorAnEndBeforeTheFaultIsUnresolved() {
    CampaignRow row =
        new CampaignModel()
            .addTrial(
                attempt -> {
                  attempt.endInvalid();
                  attempt.faultBegan = false;
                })
            .addTrial(
                attempt -> {
                  attempt.leaveRoundUnresolved();
                  attempt.loseWrites();
                })
            .getFirstRow();

    assertThat(row.totals().unresolvedAttempts()).isZero();
    assertThat(row.totals().unresolvedRounds()).isOne();
  }
}
