package org.lossmeter.rules.campaign;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.result.Answer.NOT_YET;
import static org.lossmeter.result.Answer.YES;
import static org.lossmeter.result.Verdict.ZERO_LOSS;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.ControlProof;
import org.lossmeter.result.Expectation;
import org.lossmeter.rules.campaign.CampaignModel.Attempt;

class ProofRulesTest {
  private static final String SETTINGS =
      "{'database': {'type': '%s'}, 'replication': {'mode': '%s'}, 'fault': {%s}}";

  private final CampaignModel campaign = new CampaignModel();

  @BeforeEach
  void requireProofs() {
    campaign.acceptUnproven.put("night-1", List.of());
  }

  @Test
  void faultThatNoProfileShowedToLoseWritesGivesNoYes() {
    addTestedProfile("'type': 'kill-9'").assertResult(ZERO_LOSS, NOT_YET);

    assertThat(campaign.getFirstProfile().obstacles())
        .containsExactly(AnswerObstacle.UNPROVEN_FAULTS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      'type': 'pause', 'steps': [1]  | one | 'type': 'pause', 'steps': [2], 'count': 5 | PROVEN
      'type': 'pause'                | two | 'type': 'pause'                           | NO_CONTROL
      'type': 'pause'                | one | 'type': 'kill-9'                          | NO_CONTROL
      'type': 'pause'                | one | 'type': 'pause', 'duration': '9s'         | NO_CONTROL
      'type': 'custom', 'steps': [1] | one | 'type': 'custom', 'steps': [1]            | PROVEN
      'type': 'custom', 'steps': [1] | one | 'type': 'renamed', 'steps': [1]           | PROVEN
      'type': 'custom', 'steps': [1] | one | 'type': 'custom', 'steps': [2]            | NO_CONTROL
      """)
  void lossProvesTheSameFaultOnTheSameTypeOfDatabase(
      String testedFault, String controlType, String controlFault, ControlProof expected) {
    addTestedProfile(testedFault)
        .useSettings(SETTINGS.formatted(controlType, "async", controlFault))
        .addTrial("control", Expectation.LOSS, List.of(Attempt::loseWrites))
        .assertResult(ZERO_LOSS, expected == ControlProof.PROVEN ? YES : NOT_YET);

    assertThat(campaign.getFirstRow().controlProof()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "ZERO_LOSS,planned,PROVEN",
    "CALIBRATION,planted,NO_CONTROL",
    "LOSS,unplanned,NO_CONTROL",
    "LOSS,legacy,NO_CONTROL",
    "LOSS,none,CONTROL_LOST_NOTHING"
  })
  void onlyACurrentLossUnderThePlannedFaultIsAProof(
      Expectation expectation, String loss, ControlProof expected) {
    Consumer<Attempt> change =
        attempt -> {
          if (!loss.equals("none")) {
            attempt.loseWrites();
          }
          attempt.calibration = loss.equals("planted") ? CalibrationOutcome.Status.PASSED : null;
          attempt.unplannedLosses = loss.equals("unplanned") ? 1 : 0;
          attempt.legacyFormat = loss.equals("legacy");
        };
    addTestedProfile("'type': 'kill-9'").campaignId = "night-2";
    campaign
        .useSettings(SETTINGS.formatted("one", "async", "'type': 'kill-9'"))
        .addTrial("other", expectation, List.of(change));

    assertThat(campaign.getFirstRow().controlProof()).isEqualTo(expected);
    assertThat(campaign.getFirstProfile().answer())
        .isEqualTo(expected == ControlProof.PROVEN ? YES : NOT_YET);
  }

  @Test
  void latestCampaignDecidesWhichFaultsNeedNoProof() {
    campaign.acceptUnproven.put("night-2", List.of("kill-9"));
    campaign.acceptUnproven.put("night-3", List.of("pause"));
    addTestedProfile("'type': 'kill-9'").campaignId = "night-2";
    campaign.addCleanTrial().assertResult(ZERO_LOSS, YES);

    campaign.campaignId = "night-3";
    campaign.addCleanTrial().assertResult(ZERO_LOSS, NOT_YET);
  }

  private CampaignModel addTestedProfile(String fault) {
    return campaign.useSettings(SETTINGS.formatted("one", "semi-sync", fault)).addCleanTrial();
  }
}
