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
  private static final String OTHER_BUILD = "0.4.0+other";

  private SyntheticCampaign campaign;

  @BeforeEach
  void writeLosingCampaign(@TempDir Path directory) throws IOException {
    campaign = new SyntheticCampaign(directory, 1);
    writeLoss();
  }

  private void writeLoss() throws IOException {
    campaign.planTrial("safe", Expectation.ZERO_LOSS).addAttempts(SyntheticAttempt.LOSS);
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
  void anotherBuildMayChangeTheWordingButNoConclusion(@TempDir Path directory) throws IOException {
    campaign = new SyntheticCampaign(directory, 2);
    campaign.buildVersion = OTHER_BUILD;
    writeLoss();
    Path file = campaign.directory.resolve(CampaignFiles.CAMPAIGN_JSON);
    replaceReportBuild(file);
    replaceText(file, "Acknowledged writes were lost", "Writes were lost");
    assertThat(verifyCampaign()).isEqualTo(new Verification(1, List.of(), List.of(), 6));

    replaceText(file, "\"answer\": \"no\"", "\"answer\": \"yes\"");
    assertThat(verifyCampaign().problems()).containsExactly(Verification.TOTALS_PROBLEM);
  }

  @ParameterizedTest
  @ValueSource(strings = {"report.html", "report.csv", "junit.xml", "trials/attempt-1/report.html"})
  void anyEditOfAnotherBuildsReportFails(String fileName, @TempDir Path directory)
      throws IOException {
    campaign = new SyntheticCampaign(directory, 2);
    campaign.buildVersion = OTHER_BUILD;
    writeLoss();
    replaceReportBuild(campaign.directory.resolve(CampaignFiles.CAMPAIGN_JSON));
    Path file = campaign.directory.resolve(fileName);

    Files.writeString(file, Files.readString(file) + FALSE_REPORT);

    assertThat(verifyCampaign().problems())
        .singleElement()
        .asString()
        .endsWith(file.getFileName() + " differs from its digest in reports.sha256");
  }

  @Test
  void editedBuildVersionDoesNotHideAReplacedReport() throws IOException {
    Files.writeString(campaign.directory.resolve("report.html"), FALSE_REPORT);
    replaceReportBuild(campaign.directory.resolve(CampaignFiles.CAMPAIGN_JSON));

    assertThat(verifyCampaign().problems())
        .singleElement()
        .asString()
        .contains("report_build_version is " + OTHER_BUILD);
  }

  @Test
  void editedFormatVersionDoesNotHideAReplacedReport() throws IOException {
    Files.writeString(campaign.directory.resolve("report.html"), FALSE_REPORT);
    replaceText(
        campaign.directory.resolve(CampaignFiles.CAMPAIGN_JSON),
        "\"format_version\": " + CampaignResult.FORMAT_VERSION,
        "\"format_version\": 7");

    assertThat(verifyCampaign().problems())
        .containsExactly(
            "trials/attempt-1: the recording is newer than campaign.json's format_version 7");
  }

  @Test
  void editedBuildVersionDoesNotHideAReplacedPooledReport() throws IOException {
    Path summary = writePooledReport();
    Files.writeString(summary.resolve("report.html"), FALSE_REPORT);
    replaceReportBuild(summary.resolve("report.json"));

    assertThat(PooledReportCheck.verifyDirectory(summary).problems())
        .singleElement()
        .asString()
        .contains("report_build_version is " + OTHER_BUILD, "run report again");
  }

  @ParameterizedTest
  @EnumSource(names = {"HTML", "JSON"})
  void editedFileOfAPooledReportFails(ReportFormat format) throws IOException {
    Path summary = writePooledReport();

    replaceText(summary.resolve(format.getFileName()), "13,500", "0");

    assertThat(PooledReportCheck.verifyDirectory(summary).problems())
        .singleElement()
        .asString()
        .startsWith(format.getFileName());
  }

  private Path writePooledReport() throws IOException {
    Path summary = Files.createDirectory(campaign.directory.resolveSibling("summary"));
    CampaignPool pool = new CampaignPool(summary);
    pool.addCampaign(campaign.directory, campaign.build());
    for (ReportFormat written : ReportFormat.values()) {
      written.writeFile(pool.buildReport(0.05));
    }
    assertThat(PooledReportCheck.verifyDirectory(summary))
        .isEqualTo(new Verification(1, List.of(), List.of(), 0));
    return summary;
  }

  private static void replaceReportBuild(Path file) throws IOException {
    String field = "\"report_build_version\": \"";
    replaceText(file, field + BuildInfo.getVersion(), field + OTHER_BUILD);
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
