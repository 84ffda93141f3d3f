package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.settings.SettingsLoader;

/**
 * The writes after an invalid attempt's last read are uncounted, so its loss has no upper bound.
 */
class InvalidLossTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "AGENT_LOST_AFTER_LOSS, at least 7 acknowledged writes, 7, ''",
    "FINAL_READ_FAILED, '0 acknowledged writes in 1 failover, and an unknown number in 1 invalid attempt', 0, ''",
    "AGENT_LOST, 0 acknowledged writes, 0, 0"
  })
  void rowHasAnUpperBoundOnlyIfARerunReplacesItsInvalidAttempt(
      SyntheticAttempt invalid, String expectedLoss, String expectedLost, String expectedUpperBound)
      throws IOException {
    SyntheticCampaign campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(invalid, SyntheticAttempt.CLEAN);

    assertThat(campaign.renderReport(ReportFormat.MARKDOWN)).contains("safe lost " + expectedLoss);
    CSVRecord row =
        CSVFormat.RFC4180
            .builder()
            .setHeader()
            .get()
            .parse(new StringReader(campaign.renderReport(ReportFormat.CSV)))
            .getRecords()
            .get(0);
    assertThat(row.get("lost")).isEqualTo(expectedLost);
    assertThat(row.get("loss_upper_bound")).isEqualTo(expectedUpperBound);
  }

  @Test
  void lossOfAKeptRoundHasAnExplanation() {
    Recording recording =
        SyntheticAttempt.AGENT_LOST_AFTER_LOSS.createRecording(
            "00000000000000a1",
            "test",
            SettingsLoader.load(null, List.of("fault.count=3"), 8),
            Map.of(),
            new ServerObservation("database-1", "1.0", new TreeMap<>()));
    TrialRecord trial = recording.trial();
    TrialResult result =
        TrialAnalyzer.analyze(
            recording.withTrial(
                trial.withInvalidity(trial.invalidity().withMajorityConfirmed(true))));

    assertThat(result.keptRounds()).extracting(round -> round.counts().lost()).containsExactly(7L);
    assertThat(result.diagnosis().explanations())
        .extracting(Diagnosis.Explanation::missingAcks)
        .containsExactly(7L);
    assertThat(result.lossWindows().stream().mapToLong(LossWindow::lost).sum()).isEqualTo(7);
    assertThat(new TrialView(result).listCauses().toString())
        .contains("acknowledged 7 of that round's lost writes");
  }
}
