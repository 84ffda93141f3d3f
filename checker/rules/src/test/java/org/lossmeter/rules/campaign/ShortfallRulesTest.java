package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.result.Answer;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.Verdict;

class ShortfallRulesTest {
  private final CampaignModel model = new CampaignModel();

  ShortfallRulesTest() {
    model.targetBound = 0.01;
    model.correlation = 0.2;
    model.useSettings("{'fault': {'type': 'kill-9', 'count': 10}}");
  }

  @Test
  void lacksExactlyTheFewestTrialsThatGiveAYes() {
    model.addTrial("safe", Expectation.ZERO_LOSS, List.of());
    assertThat(countLackingTrials()).containsExactly(Map.entry("trial-0", 60L));

    addTrials(59, attempt -> {});
    assertThat(countLackingTrials()).containsExactly(Map.entry("trial-0", 1L));
    assertThat(model.listAnswers()).containsExactly(Answer.NOT_YET);

    addTrials(1, attempt -> {});
    assertThat(countLackingTrials()).isEmpty();
    assertThat(model.listAnswers()).containsExactly(Answer.YES);
  }

  @Test
  void shortFirstTrialDoesNotInflateTheShortfall() {
    addTrials(1, attempt -> attempt.conclusive = 1);

    assertThat(countLackingTrials()).containsExactly(Map.entry("trial-0", 60L));
  }

  /** Each batch runs at once, as on a fleet without a limit. */
  @ParameterizedTest
  @CsvSource({"0,0", "1,0", "0,5", "2,3"})
  void batchesEndAtTheFirstYes(int uncoveredCount, int recoveryCount) {
    addTrials(
        uncoveredCount,
        attempt -> {
          attempt.leaveRoundUncovered();
          attempt.conclusive = 9;
        });
    do {
      addTrials(
          countLackingTrials().getOrDefault("trial-0", 1L),
          attempt -> attempt.recoveries = recoveryCount);
    } while (!countLackingTrials().isEmpty());
    assertThat(model.listAnswers()).containsExactly(Answer.YES);

    model.trials.remove(model.trials.size() - 1);
    assertThat(model.listAnswers()).containsExactly(Answer.NOT_YET);
  }

  @Test
  void lossEndsItsProfileAndTheControlsThatOnlyItAwaits() {
    addTrials(1, attempt -> {});
    model.addTrial("control", Expectation.LOSS, List.of(attempt -> {}));
    assertThat(countLackingTrials()).containsOnlyKeys("trial-0", "trial-1");

    addTrials(1, CampaignModel.Attempt::loseWrites);
    assertThat(countLackingTrials()).isEmpty();
  }

  @Test
  void controlRepeatsOnlyTheFaultThatLacksAProof() {
    model.acceptUnproven.put(model.campaignId, List.of());
    addTrials(60, attempt -> {});
    addControlTrial(CampaignModel.Attempt::loseWrites);
    model.fault = "pause";
    model.useSettings("{'fault': {'type': 'pause', 'count': 10}}");
    addTrials(60, attempt -> {});
    addControlTrial(attempt -> {});
    assertThat(countLackingTrials()).containsExactly(Map.entry("trial-121", 1L));

    addControlTrial(CampaignModel.Attempt::loseWrites);
    assertThat(countLackingTrials()).isEmpty();
    assertThat(model.getFirstProfile().answer()).isEqualTo(Answer.YES);
  }

  @Test
  void abandonsAControlThatStaysCleanForAsLongAsAYesTakes() {
    addTrials(60, attempt -> {});
    for (int index = 0; index < 59; index++) {
      addControlTrial(attempt -> {});
    }
    assertThat(countLackingTrials()).containsExactly(Map.entry("trial-60", 1L));

    addControlTrial(attempt -> {});
    assertThat(countLackingTrials()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"unresolved,60", "uncovered,600", "empty,3"})
  void abandonsARowThatCannotReachTheTarget(String kind, int expectedTrialCount) {
    do {
      addTrials(
          1,
          attempt -> {
            attempt.verdict = Verdict.INCONCLUSIVE;
            attempt.conclusive = kind.equals("empty") ? 0 : 9;
            attempt.unresolved = kind.equals("unresolved") ? 1 : 0;
            attempt.uncovered = kind.equals("uncovered") ? 1 : 0;
          });
    } while (!countLackingTrials().isEmpty());

    assertThat(model.trials).hasSize(expectedTrialCount);
  }

  private void addControlTrial(Consumer<CampaignModel.Attempt> change) {
    model.addTrial(
        "control",
        Expectation.LOSS,
        List.of(
            change.andThen(
                attempt -> attempt.servers = new ServerSummary(List.of("2.0"), Map.of()))));
  }

  private void addTrials(long count, Consumer<CampaignModel.Attempt> change) {
    for (long index = 0; index < count; index++) {
      model.addTrial(
          attempt -> {
            attempt.planned = 10;
            attempt.conclusive = 10;
            change.accept(attempt);
          });
    }
  }

  private Map<String, Long> countLackingTrials() {
    return ShortfallRules.countLackingTrials(model.createInput());
  }
}
