package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.view.PlanForecast;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.CampaignLoader;
import org.lossmeter.settings.CampaignSettings;
import org.lossmeter.settings.PlannedTrial;

/** What a campaign file's plan forecasts, and what it gives if it runs as planned. */
class ExamplePlanTest {
  private static final int CORE_COUNT = 8;

  @ParameterizedTest
  @CsvSource({
    "night,23 clean trials of 120 rounds for each fault,0.0090288",
    "short-trials,60 clean trials of 10 rounds for each fault,0.00916609"
  })
  void cleanExampleGivesYesAtTheDefaultTarget(
      String name, String expectedNeed, double expectedBound) {
    CampaignResult planned =
        planCampaign(CampaignLoader.load(Path.of("../../examples", name + ".yaml"), CORE_COUNT));
    assertThat(PlanForecast.formatLines(planned))
        .singleElement()
        .asString()
        .contains(expectedNeed)
        .endsWith("which is enough.");

    CampaignResult result =
        planned.withTrials(
            planned.trials().stream().map(trial -> runTrial(planned, trial)).toList());

    assertThat(result.verdict()).isEqualTo(Verdict.ZERO_LOSS);
    assertThat(result.profiles().get(0).answer()).isEqualTo(Answer.YES);
    assertThat(result.profiles().get(0).lossProbabilityBound()).isEqualTo(expectedBound);
  }

  @Test
  void forecastNamesTheCampaignsAndControlsThatAPlanLacks() {
    String file =
        """
        faults: [kill-9, pause, switchover]
        repeats: 12
        accept_unproven: switchover
        settings: {fault.count: 26}
        profiles:
          safe:
          async: {settings: {replication.mode: async}}
          control: {expect: loss, faults: kill-9, settings: {replication.mode: async}}
        """;

    assertThat(
            PlanForecast.formatLines(
                planCampaign(CampaignLoader.loadText("file", file, CORE_COUNT))))
        .containsExactly(
            "Profile safe: a yes at 1% needs 38 clean trials of 26 rounds for each fault, at a correlation of 0.2. This campaign plans 12, so it takes 4 such campaigns. A yes also needs a loss of another profile under pause, and no control runs that; add one (expect: loss), or list the fault in accept_unproven.",
            "Profile async: it can never get a yes. Its primary waits for no replica, which rules out a yes.");
  }

  @Test
  void forecastRulesOutAFaultWithoutStepsAndAControlOfTheSameSystem() {
    String file =
        """
        faults: [kill-9]
        accept_unproven: all
        profiles:
          idle: {faults: [kill-9, none], settings: {replication.ack_point: receive}}
          safe:
          other: {settings: {failover.promotion: most-applied}}
          control: {expect: loss, faults: pause, settings: {load.rate: 70, load.clients: 7}}
        """;

    assertThat(
            PlanForecast.formatLines(
                planCampaign(CampaignLoader.loadText("file", file, CORE_COUNT))))
        .satisfiesExactly(
            line ->
                assertThat(line).startsWith("Profile idle: it can never get a yes. The fault none"),
            line ->
                assertThat(line)
                    .startsWith("Profile safe: it can never get a yes. The control control"),
            line -> assertThat(line).startsWith("Profile other: a yes at 1% needs"));
  }

  private static CampaignResult planCampaign(CampaignSettings campaign) {
    CampaignBuilder builder =
        new CampaignBuilder(
            new CampaignInfo("night", "2027-01-01T00:00:00Z", campaign.answerSettings()));
    for (int index = 0; index < campaign.trials().size(); index++) {
      PlannedTrial trial = campaign.trials().get(index);
      Expectation stated = trial.expectLoss() ? Expectation.LOSS : Expectation.ZERO_LOSS;
      builder.addTrial(
          Integer.toString(index),
          trial.profile(),
          trial.calibration() ? Expectation.CALIBRATION : stated,
          trial.settings());
    }
    return builder.build();
  }

  /** Only a control or a calibration loses a write. */
  private static TrialSummary runTrial(CampaignResult planned, TrialSummary trial) {
    int roundCount = planned.settings().get(trial.settingsDigest()).at("/fault/count").asInt();
    int lossCount = trial.expectation() == Expectation.ZERO_LOSS ? 0 : 1;
    return trial.withAttempts(
        List.of(
            new AttemptSummary(
                trial.trialId(),
                trial.trialId(),
                BuildInfo.getVersion(),
                trial.settingsDigest(),
                "digest",
                lossCount == 0 ? Verdict.ZERO_LOSS : Verdict.LOSS,
                List.of(),
                List.of(),
                new Counts(lossCount, 0, lossCount, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
                new LossBounds(lossCount, lossCount),
                null,
                trial.expectation() == Expectation.CALIBRATION
                    ? new CalibrationOutcome(CalibrationOutcome.Status.PASSED, 1, 1, 0, 0, 0)
                    : null,
                AttemptEvidence.NONE
                    .withSeed(Long.parseLong(trial.trialId()))
                    .withServers(new ServerSummary(List.of("builtin"), Map.of()))
                    .withRounds(
                        new RoundTally(roundCount, roundCount, lossCount, 0, 0, 0, 0, 0, 0)),
                Diagnosis.NONE,
                List.of())));
  }
}
