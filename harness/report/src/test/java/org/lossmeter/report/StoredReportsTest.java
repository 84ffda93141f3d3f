package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.result.Expectation;

class StoredReportsTest {
  private static final String FALSE_REPORT = "Yes: zero loss";

  private SyntheticCampaign campaign;

  @BeforeEach
  void writeLosingCampaign(@TempDir Path directory) throws IOException {
    campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.LOSS);
    CampaignFiles.writeJson(campaign.directory, campaign.build());
    CampaignFiles.writeReports(campaign.directory, campaign.build());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "report.html",
        "report.txt",
        "report.md",
        "report.csv",
        "report.json",
        "junit.xml",
        "trials/attempt-1/report.html"
      })
  void replacedReportFailsAndDeletedOnePasses(String fileName) throws IOException {
    Path file = campaign.directory.resolve(fileName);
    Files.writeString(file, FALSE_REPORT);
    assertThat(verifyCampaign().problems())
        .singleElement()
        .asString()
        .contains(file.getFileName() + " differs");

    Files.delete(file);
    assertThat(verifyCampaign().problems()).isEmpty();
  }

  @Test
  void replacedReportOfATrialFails() throws IOException {
    Path trial = campaign.getAttemptDirectory(1);
    assertThat(Verification.verifyTrial(trial).problems()).isEmpty();

    Files.write(trial.resolve(TrialFiles.REPORT), new byte[] {(byte) 0xff});

    assertThat(Verification.verifyTrial(trial).problems())
        .containsExactly("report.html differs from the report that the recordings give");
  }

  @Test
  void reportOfTheOtherLauncherPasses() throws IOException {
    replaceText(campaign.directory.resolve("report.txt"), "lossmeter trial", "./lossmeter trial");

    assertThat(verifyCampaign()).isEqualTo(new Verification(1, List.of(), List.of(), 0));
  }

  @Test
  void anotherBuildMayChangeTheWordingButNoConclusion() throws IOException {
    Path file = campaign.directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    String field = "\"report_build_version\": \"";
    replaceText(file, field + BuildInfo.getVersion(), field + "other");
    replaceText(file, "Acknowledged writes were lost", "Writes were lost");
    assertThat(verifyCampaign()).isEqualTo(new Verification(1, List.of(), List.of(), 5));

    replaceText(file, "\"answer\": \"no\"", "\"answer\": \"yes\"");
    assertThat(verifyCampaign().problems()).containsExactly(Verification.TOTALS_PROBLEM);
  }

  @ParameterizedTest
  @EnumSource(names = {"HTML", "JSON"})
  void editedFileOfAPooledReportFails(ReportFormat format) throws IOException {
    Path summary = Files.createDirectory(campaign.directory.resolveSibling("summary"));
    CampaignPool pool = new CampaignPool(summary);
    pool.addCampaign(campaign.directory, campaign.build());
    for (ReportFormat written : ReportFormat.values()) {
      written.writeFile(pool.buildReport(0.05));
    }
    assertThat(PooledReportCheck.verifyDirectory(summary))
        .isEqualTo(new Verification(1, List.of(), List.of(), 0));

    replaceText(summary.resolve(format.getFileName()), "13,500", "0");

    assertThat(PooledReportCheck.verifyDirectory(summary).problems())
        .singleElement()
        .asString()
        .startsWith(format.getFileName());
  }

  private Verification verifyCampaign() throws IOException {
    return Verification.verifyCampaign(campaign.directory, CampaignFiles.read(campaign.directory));
  }

  private static void replaceText(Path file, String original, String replacement)
      throws IOException {
    String content = Files.readString(file);
    assertThat(content).contains(original);
    Files.writeString(file, content.replace(original, replacement));
  }
}
