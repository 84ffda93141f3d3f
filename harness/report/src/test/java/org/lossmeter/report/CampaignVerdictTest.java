package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.report.SyntheticAttempt.CLEAN;
import static org.lossmeter.report.SyntheticAttempt.LOSS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.ConfidenceBound;
import org.lossmeter.rules.campaign.RoundSample;

class CampaignVerdictTest {
  private SyntheticCampaign campaign;

  @BeforeEach
  void planOneTrial(@TempDir Path directory) {
    campaign = new SyntheticCampaign(directory, 1).planTrial("safe", Expectation.ZERO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({
    "UNCOVERED,INCONCLUSIVE,0",
    "LOG_ONLY,INCONCLUSIVE,0",
    "ANOMALY,INCONCLUSIVE,0",
    "TIMED_OUT,INCONCLUSIVE,1",
    "FINAL_READ_FAILED,INCONCLUSIVE,1",
    "NO_PRIMARY,INCONCLUSIVE,1",
    "MULTIPLE_PRIMARIES,INCONCLUSIVE,1",
    "LOSS,LOSS,0",
    "UNPLANNED_LOSS,LOSS,0",
    "SETUP_FAILED,ZERO_LOSS,0",
    "DEGRADED_BEFORE_FAULT,ZERO_LOSS,0",
    "LEDGER_MAJORITY_LOST,ZERO_LOSS,1",
    "AGENT_LOST,ZERO_LOSS,1",
    "INTERRUPTED,ZERO_LOSS,1"
  })
  void letsCleanRerunReplaceOnlyHarnessFailures(
      SyntheticAttempt firstAttempt, Verdict expected, int expectedUncountedCount)
      throws IOException {
    CampaignResult result = campaign.addAttempts(firstAttempt, CLEAN).build();

    assertThat(result.verdict()).isEqualTo(expected);
    assertThat(result.trials().get(0).attempts()).hasSize(2);
    assertThat(result.headline())
        .contains(
            "profile safe (builtin database, semi-sync, fallback_timeout=never, ack_point=fsync, manager=builtin)");
    assertThat(result.totals().uncountedFaults()).isEqualTo(expectedUncountedCount);
    assertThat(result.headline().endsWith("1 injected fault went uncounted."))
        .isEqualTo(expectedUncountedCount == 1);
  }

  @Test
  void keepsBoundsOfUnresolvedAttemptInItsRow() throws IOException {
    CampaignRow row = campaign.addAttempts(SyntheticAttempt.UNCOVERED, CLEAN).build().rows().get(0);

    assertThat(row.lossBounds()).isEqualTo(new LossBounds(0, 7));
    assertThat(row.lossProbabilityBound())
        .isEqualTo(ConfidenceBound.computeUpperBound(new RoundSample(List.of(1), 1), 0.2));
    assertThat(campaign.renderReport(ReportFormat.HTML))
        .contains("0 to 7 lost in 1 failover, 1 unresolved attempt");
  }

  @Test
  void countsRecoveriesApartFromFailovers() throws IOException {
    CampaignResult result =
        campaign
            .addAttempts(CLEAN)
            .planTrial("safe", Expectation.ZERO_LOSS, "fault.type=crash-restart")
            .addAttempts(SyntheticAttempt.RECOVERY)
            .build();

    assertThat(result.headline())
        .startsWith("No acknowledged write was lost in 1 failover and 1 recovery");
    assertThat(result.rows()).extracting(row -> row.totals().failovers()).containsExactly(1, 0);
  }

  @Test
  void statesLoadShortfall() throws IOException {
    assertThat(campaign.addAttempts(SyntheticAttempt.SHORTFALL).renderReport(ReportFormat.TEXT))
        .contains("Verdict: zero_loss", "did not send 5,000 of 60,000 scheduled writes");
  }

  @Test
  void isInconclusiveWithoutProfileUnderTest(@TempDir Path directory) throws IOException {
    SyntheticCampaign controls =
        new SyntheticCampaign(directory, 1)
            .planTrial("control", Expectation.LOSS)
            .addAttempts(LOSS);

    assertThat(controls.build().verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(controls.renderReport(ReportFormat.JUNIT)).contains("errors=\"1\"");
    assertThat(controls.renderReport(ReportFormat.CSV)).contains(",inconclusive,");
  }

  @Test
  void isInconclusiveWhileOnePlannedTrialHasNotRun() throws IOException {
    CampaignResult result =
        campaign.addAttempts(CLEAN).planTrial("safe", Expectation.ZERO_LOSS).build();

    assertThat(result.findings())
        .containsExactly(
            new FindingText(
                Verdict.INCONCLUSIVE,
                "Profile safe: no conclusive attempt for 1 of 2 planned trials."));
  }

  @ParameterizedTest
  @CsvSource({"ANOMALY", "FINAL_READ_FAILED"})
  void findingNamesTheAnomalyOrTheError(SyntheticAttempt kind) throws IOException {
    CampaignResult result = campaign.addAttempts(kind, CLEAN).build();
    String expected = result.trials().get(0).attempts().get(0).reasonDetails().get(0);

    assertThat(expected).isNotBlank();
    assertThat(result.findings().toString()).contains("does not cancel: " + expected);
  }

  @Test
  void reportsNoEvidenceInsteadOfZero() throws IOException {
    CampaignRow row =
        campaign
            .addAttempts(
                SyntheticAttempt.DEGRADED_BEFORE_FAULT, SyntheticAttempt.LEDGER_MAJORITY_LOST)
            .build()
            .rows()
            .get(0);

    assertThat(row.totals().counts()).isNull();
    assertThat(row.lossProbabilityBound()).isNull();
    assertThat(
            List.of(
                row.totals().failovers(),
                row.totals().invalidAttempts(),
                row.totals().inconclusiveAttempts()))
        .containsExactly(0, 1, 1);
    for (ReportFormat format :
        List.of(ReportFormat.TEXT, ReportFormat.HTML, ReportFormat.MARKDOWN, ReportFormat.CSV)) {
      assertThat(campaign.renderReport(format)).contains("no evidence");
    }
  }

  @Test
  void sumsRepeatsAndSeparatesUnplannedLoss() throws IOException {
    campaign.addAttempts(CLEAN);
    for (SyntheticAttempt kind : List.of(LOSS, LOSS, SyntheticAttempt.UNPLANNED_LOSS)) {
      campaign.planTrial("safe", Expectation.ZERO_LOSS).addAttempts(kind);
    }

    CampaignResult result = campaign.build();
    assertThat(result.rows())
        .extracting(row -> Phrases.describeFault(row) + ": " + Phrases.describeLoss(row.totals()))
        .containsExactly(
            "kill-9: 27,000 lost in 2 of 3 failovers",
            "kill-9 + unplanned fault: 13,500 lost in 1 of 1 failover");
    assertThat(campaign.build().profiles().get(0).explanation())
        .startsWith("Under kill-9, kill-9 + unplanned fault, the database lost");
    assertThat(result.rows().get(0).worstWindow().formatOffsets()).isEqualTo("-8,998..+1");
    assertThat(result.totals().counts().lost()).isEqualTo(40_500);
  }

  @ParameterizedTest
  @CsvSource({"LOSS,ZERO_LOSS", "CLEAN,INCONCLUSIVE", "UNPLANNED_LOSS,INCONCLUSIVE"})
  void requiresControlToLoseUnderPlannedFault(SyntheticAttempt controlAttempt, Verdict expected)
      throws IOException {
    campaign
        .addAttempts(CLEAN)
        .planTrial("control", Expectation.LOSS, "replication.mode=async")
        .addAttempts(CLEAN)
        .planTrial("control", Expectation.LOSS, "replication.mode=async", "fault.type=replica-lag")
        .addAttempts(controlAttempt);

    assertThat(campaign.build().verdict()).isEqualTo(expected);
  }

  /** Client 1 loses 261002..270001 and has 540001 unanswered; client 2 loses 130502..135001. */
  @ParameterizedTest
  @CsvSource({
    "261002,270001,PASSED,ZERO_LOSS",
    "261003,270001,FAILED,INCONCLUSIVE",
    "261001,270001,FAILED,INCONCLUSIVE",
    "261003,270002,FAILED,INCONCLUSIVE"
  })
  void comparesCalibrationByIdentity(
      long firstPlanted,
      long lastPlanted,
      CalibrationOutcome.Status expectedStatus,
      Verdict expectedVerdict)
      throws IOException {
    campaign.planted.add(1, firstPlanted, lastPlanted);
    campaign.planted.add(1, 540_001, 540_001);
    campaign.planted.add(2, 130_502, 135_001);

    CampaignResult result = runCalibration(LOSS);

    assertThat(result.trials().get(1).attempts().get(0).calibration().status())
        .isEqualTo(expectedStatus);
    assertThat(result.verdict()).isEqualTo(expectedVerdict);
    assertThat(
            CampaignResult.of(result.campaigns(), result.settings(), result.trials().subList(1, 2))
                .verdict())
        .as("the calibration alone")
        .isEqualTo(Verdict.INCONCLUSIVE);
  }

  @ParameterizedTest
  @CsvSource({"CLEAN,not calibrated", "LOSS,calibration failed"})
  void failsCalibrationWithoutPlantedList(SyntheticAttempt kind, String expectedMessage)
      throws IOException {
    assertThat(runCalibration(kind).findings())
        .singleElement()
        .extracting(FindingText::message)
        .asString()
        .contains(expectedMessage);
  }

  private CampaignResult runCalibration(SyntheticAttempt kind) throws IOException {
    return campaign
        .addAttempts(CLEAN)
        .planTrial("calibration", Expectation.CALIBRATION, "database.calibration_loss=0.0001")
        .addAttempts(kind)
        .build();
  }
}
