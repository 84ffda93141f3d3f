package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.result.FixDecision;
import org.lossmeter.result.TrialSummary;

class FixRulesTest {
  private static final double CORRELATION = 0.2;
  private static final List<TrialSummary> LOSING = createTrials(5, 3);
  private static final List<TrialSummary> CLEAN = createTrials(5, 0);

  @ParameterizedTest
  @CsvSource({
    "4, 5, 0, ACCEPTED",
    "2, 5, 0, ACCEPTED",
    "4, 4, 0, ACCEPTED",
    "4, 3, 0, UNDECIDED",
    "1, 5, 0, UNDECIDED",
    "0, 5, 0, UNDECIDED",
    "4, 0, 0, UNDECIDED",
    "4, 5, 1, REJECTED",
    "0, 1, 1, REJECTED"
  })
  void acceptsOnlyManyCleanRoundsBesideAFrequentLoss(
      int unchangedLossCount, int trialCount, int lossCount, FixDecision expected) {
    assertThat(
            FixRules.decideFix(
                createTrials(5, unchangedLossCount),
                createTrials(trialCount, lossCount),
                CLEAN,
                CORRELATION))
        .isEqualTo(expected);
  }

  @Test
  void lossUnderTheOriginalStepsRejects() {
    assertThat(FixRules.decideFix(LOSING, CLEAN, createTrials(1, 1), CORRELATION))
        .isEqualTo(FixDecision.REJECTED);
  }

  @Test
  void acceptanceNeedsARoundOfTheOriginalSteps() {
    assertThat(FixRules.decideFix(LOSING, CLEAN, List.of(), CORRELATION))
        .isEqualTo(FixDecision.UNDECIDED);
  }

  @Test
  void lossOfAnInvalidAttemptRejects() {
    assertThat(
            decideWithTrial(
                attempt -> {
                  attempt.loseWrites();
                  attempt.stopByHarness();
                }))
        .containsOnly(FixDecision.REJECTED);
  }

  @Test
  void roundThatMayHideALossPreventsAcceptance() {
    assertThat(decideWithTrial(attempt -> {})).containsOnly(FixDecision.ACCEPTED);
    assertThat(decideWithTrial(CampaignModel.Attempt::leaveRoundUnresolved))
        .containsOnly(FixDecision.UNDECIDED);
    assertThat(decideWithTrial(CampaignModel.Attempt::endInvalid))
        .containsOnly(FixDecision.UNDECIDED);
    assertThat(decideWithTrial(attempt -> attempt.logOnlyAcks = 1))
        .containsOnly(FixDecision.UNDECIDED);
  }

  /** Returns the decisions with a further trial of the reduced steps, and of the original ones. */
  private static List<FixDecision> decideWithTrial(Consumer<CampaignModel.Attempt> change) {
    List<TrialSummary> trial = new CampaignModel().addTrial(change).trials;
    return List.of(
        FixRules.decideFix(
            LOSING, Stream.concat(CLEAN.stream(), trial.stream()).toList(), CLEAN, CORRELATION),
        FixRules.decideFix(LOSING, CLEAN, trial, CORRELATION));
  }

  /** Returns trials of four rounds, of which {@code lossCount} lose writes in each. */
  private static List<TrialSummary> createTrials(int trialCount, int lossCount) {
    CampaignModel model = new CampaignModel();
    for (int index = 0; index < trialCount; index++) {
      model.addTrial(
          attempt -> {
            if (lossCount > 0) {
              attempt.loseWrites();
            }
            attempt.planned = 4;
            attempt.conclusive = 4;
            attempt.withLoss = lossCount;
          });
    }
    return model.trials;
  }
}
