package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.result.Expectation;

/**
 * The writes after an invalid attempt's last read are uncounted, so its loss has no upper bound.
 */
class InvalidLossTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "AGENT_LOST_AFTER_LOSS, at least 7 acknowledged writes, 7, ''",
    "FINAL_READ_FAILED, an unknown number of acknowledged writes, 0, ''",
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
}
