package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.result.ControlProof;
import org.lossmeter.result.Expectation;
import org.lossmeter.settings.AnswerSettings;

class RowLabelTest {
  @Test
  void faultsOfOneTypeWithDifferentSettingsHaveDifferentLabels(@TempDir Path directory)
      throws IOException {
    SyntheticCampaign campaign = new SyntheticCampaign(directory, 1);
    for (String direction : List.of("outbound", "inbound")) {
      campaign
          .planTrial(
              "safe",
              Expectation.ZERO_LOSS,
              "fault.type=one-way-partition",
              "fault.direction=" + direction)
          .addAttempts(SyntheticAttempt.CLEAN);
    }
    // The first table by fault. Two or more spaces separate its columns.
    List<String> labels =
        campaign
            .renderReport(ReportFormat.TEXT)
            .lines()
            .map(line -> line.strip().split(" {2,}", 2)[0])
            .dropWhile(label -> !label.equals("Fault"))
            .takeWhile(label -> !label.isEmpty())
            .filter(label -> label.startsWith("one-way-partition"))
            .toList();

    assertThat(labels)
        .containsExactly(
            "one-way-partition (direction=outbound)", "one-way-partition (direction=inbound)");
  }

  @Test
  void controlProvesOnlyTheFaultThatItRan(@TempDir Path directory) throws IOException {
    SyntheticCampaign campaign = new SyntheticCampaign(directory, 1, AnswerSettings.DEFAULT);
    String type = "fault.type=one-way-partition";
    campaign
        .planTrial("safe", Expectation.ZERO_LOSS, type, "fault.direction=inbound")
        .addAttempts(SyntheticAttempt.CLEAN);
    campaign
        .planTrial("safe", Expectation.ZERO_LOSS, type, "fault.direction=outbound")
        .addAttempts(SyntheticAttempt.CLEAN);
    campaign
        .planTrial("control", Expectation.LOSS, type, "fault.at=3s", "replication.mode=async")
        .addAttempts(SyntheticAttempt.LOSS);

    assertThat(campaign.build().controlProofs())
        .isEqualTo(
            Map.of(
                "one-way-partition (direction=inbound)",
                ControlProof.NO_CONTROL,
                "one-way-partition (direction=outbound)",
                ControlProof.PROVEN));
    assertThat(campaign.renderReport(ReportFormat.TEXT))
        .containsIgnoringWhitespaces(
            "No profile has shown that one-way-partition (direction=inbound) can lose");
  }
}
