package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Verdict;

/** A trial and its continuations are one sample of the trial's planned rounds. */
class AttemptChainTest {
  private static final Consumer<CampaignModel.Attempt> LOSE_MACHINE =
      attempt -> attempt.loseMachineAfter(60);
  private static final Consumer<CampaignModel.Attempt> CONTINUE =
      attempt -> attempt.continueAttempt(1, 40);

  private final CampaignModel model = new CampaignModel();

  @Test
  void continuedTrialCountsEachRoundOnceAndItsUnreadFault() {
    model.addTrial("safe", Expectation.ZERO_LOSS, List.of(LOSE_MACHINE, CONTINUE));

    model.assertResult(Verdict.ZERO_LOSS, Answer.YES);
    CampaignTotals totals = model.getFirstRow().totals();
    assertThat(totals.failovers()).isEqualTo(100);
    assertThat(totals.uncountedFaults()).isEqualTo(1);
    assertThat(totals.counts().issued()).isEqualTo(600);
    assertThat(totals.lossBounds()).isEqualTo(LossBounds.ZERO);
    assertThat(totals.hasUpperBound()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"100, true", "99, false"})
  void interruptionCompletesATrialOnlyAfterItsLastRound(int finishedCount, boolean expected) {
    AttemptSummary interrupted =
        CampaignModel.createAttempt(
            attempt -> {
              attempt.loseMachineAfter(finishedCount);
              attempt.verdict = Verdict.INCONCLUSIVE;
              attempt.stoppedByHarness = false;
              attempt.interrupted = true;
            });

    assertThat(AttemptChain.completesTrial(List.of(interrupted), Expectation.ZERO_LOSS))
        .isEqualTo(expected);
  }

  @Test
  void continuationIsNoIndependentTrial() {
    CampaignModel uninterrupted = new CampaignModel().addCleanTrial();
    uninterrupted.correlation = 0.2;
    model.correlation = 0.2;
    model.addTrial("safe", Expectation.ZERO_LOSS, List.of(LOSE_MACHINE, CONTINUE));

    assertThat(model.getFirstRow())
        .usingRecursiveComparison()
        .ignoringFields("totals")
        .isEqualTo(uninterrupted.getFirstRow());
  }

  @Test
  void secondCampaignWithTheSameSeedsAddsNoEvidence() {
    List<Consumer<CampaignModel.Attempt>> attempts =
        List.of(
            LOSE_MACHINE.andThen(attempt -> attempt.seed = 1),
            CONTINUE.andThen(attempt -> attempt.seed = 2));
    Double expected =
        model
            .addTrial("safe", Expectation.ZERO_LOSS, attempts)
            .getFirstRow()
            .lossProbabilityBound();
    model.campaignId = "night-2";

    assertThat(
            model
                .addTrial("safe", Expectation.ZERO_LOSS, attempts)
                .getFirstRow()
                .lossProbabilityBound())
        .isEqualTo(expected);
  }

  @Test
  void neitherPartAloneFinishesTheTrial() {
    for (Consumer<CampaignModel.Attempt> part : List.of(LOSE_MACHINE, CONTINUE)) {
      new CampaignModel().addTrial(part).assertResult(Verdict.INCONCLUSIVE, Answer.NOT_YET);
    }
  }

  @Test
  void continuationDoesNotRepeatAnInconclusiveRound() {
    model.addTrial(
        "safe",
        Expectation.ZERO_LOSS,
        List.of(LOSE_MACHINE.andThen(attempt -> attempt.conclusive = 49), CONTINUE));
    List<AttemptSummary> attempts = model.trials.get(0).attempts();

    assertThat(
            AttemptChain.findOpenChain(attempts.subList(0, 1), Expectation.ZERO_LOSS)
                .map(AttemptChain::countRemainingRounds))
        .contains(40);
    assertThat(AttemptChain.findOpenChain(attempts, Expectation.ZERO_LOSS)).isEmpty();
    assertThat(AttemptChain.completesTrial(attempts, Expectation.ZERO_LOSS)).isFalse();
  }

  @Test
  void lossInAKeptRoundPassesAControlWhoseContinuationLosesNothing() {
    model.addCleanTrial().useSettings("{'replication': {'mode': 'async'}}");
    model.addTrial(
        "control",
        Expectation.LOSS,
        List.of(
            LOSE_MACHINE.andThen(attempt -> attempt.withLoss = 3),
            attempt -> attempt.continueAttempt(2, 40)));

    assertThat(model.listProfiles().get(1).findings()).isEmpty();
  }

  @Test
  void findingOfAContinuedAttemptLeavesTheLossWithoutAnUpperBound() {
    model.addTrial(
        "safe",
        Expectation.ZERO_LOSS,
        List.of(LOSE_MACHINE.andThen(attempt -> attempt.withLoss = 1), CONTINUE));

    model.assertResult(Verdict.LOSS, Answer.NO);
    assertThat(model.getFirstRow().totals().hasUpperBound()).isFalse();
  }
}
