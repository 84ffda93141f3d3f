package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.result.Expectation;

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

    assertThat(labels).hasSize(2);
    KnownIssue.expectFailure(
        "same-fault-row-labels", () -> assertThat(labels).doesNotHaveDuplicates());
  }
}
