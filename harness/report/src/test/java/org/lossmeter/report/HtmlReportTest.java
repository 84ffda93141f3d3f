package org.lossmeter.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.result.Expectation;

class HtmlReportTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"LOSS", "SCATTERED_LOSS"})
  void fitsThreeHundredPlottedTrialsInFiveMegabytes(SyntheticAttempt kind) throws IOException {
    SyntheticCampaign campaign = runCampaign(kind);
    CampaignResult single = campaign.build();
    CampaignResult night =
        CampaignResult.of(
            single.campaigns(),
            single.settings(),
            Collections.nCopies(300, single.trials().get(0)));

    String html = ReportFormat.HTML.renderReport(CampaignReport.of(night, campaign.directory));

    assertThat(html.getBytes(UTF_8).length).isLessThan(5_000_000);
    assertThat(Jsoup.parse(html).select("article path.lost").size()).isEqualTo(300);
  }

  @Test
  void linksCardAndCellToWorstTrialAndTableToInvalidAttempt() throws IOException {
    SyntheticCampaign campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.NO_PRIMARY, SyntheticAttempt.SCATTERED_LOSS)
            .planTrial("safe", Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.LOSS);

    Document page = Jsoup.parse(campaign.renderReport(ReportFormat.HTML));

    List<Element> sections =
        page.select("#answers a, #matrix a, #unusable a").stream()
            .map(link -> page.selectFirst(link.attr("href")).parent())
            .toList();
    assertThat(sections)
        .extracting(section -> section.select("nav a").last().attr("href"))
        .containsExactly(
            "trials/attempt-3/report.html",
            "trials/attempt-3/report.html",
            "trials/attempt-1/report.html");
    assertThat(page.select("#matrix " + sections.get(0).selectFirst("nav a").attr("href")))
        .hasSize(1);
    assertThat(page.selectFirst("#attempts details")).isEqualTo(sections.get(0));
    assertThat(page.select("#evidence th").text())
        .contains("Risk per round")
        .doesNotContain("Needed");
  }

  @Test
  void omitsLoadPlotWhenMetricsAreMalformed() throws IOException {
    SyntheticCampaign campaign = runCampaign(SyntheticAttempt.CLEAN);
    assertThat(campaign.renderReport(ReportFormat.HTML))
        .contains("Acks per second, peak 60,000", "First ack from database-3");

    Files.writeString(campaign.getAttemptDirectory(1).resolve("metrics.json"), "{");

    assertThat(campaign.renderReport(ReportFormat.HTML))
        .contains("Every issued write")
        .doesNotContain("Acks per second, peak");
  }

  @Tag("extended")
  @ParameterizedTest
  @CsvSource({"CLEAN,zero_loss,0", "LOSS,loss,0", "NO_PRIMARY,inconclusive,1"})
  void showsNumbersOfJsonInChromium(
      SyntheticAttempt kind, String expectedVerdict, int expectedUnusableCount) throws Exception {
    Chromium chromium = Chromium.findOrSkip(directory);
    SyntheticCampaign campaign =
        runCampaign(kind)
            .planTrial("<script>document.body.remove()</script>", Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.CLEAN);
    CampaignFiles.writeReports(campaign.directory, campaign.build());
    JsonNode rows = Json.getMapper().readTree(campaign.renderReport(ReportFormat.JSON)).get("rows");

    Document page = chromium.loadPage(campaign.directory.resolve("report.html"));

    assertThat(page.select("#findings h2").text()).isEqualTo("Verdict: " + expectedVerdict);
    assertThat(page.select("#unusable tbody tr")).hasSize(expectedUnusableCount);
    assertThat(page.select("#unusable")).hasSize(expectedUnusableCount);
    assertThat(page.select("article")).hasSize(2);
    assertThat(readColumn(page, "Failovers")).isEqualTo(rows.findValuesAsText("failovers"));
    assertThat(readColumn(page, "Lost"))
        .isEqualTo(
            rows.valueStream().map(row -> row.at("/counts/lost").asText("no evidence")).toList());
    assertThat(readColumn(page, "Upper bound"))
        .isEqualTo(
            rows.valueStream()
                .map(row -> row.at("/loss_bounds/upper").asText())
                .filter(text -> !text.isEmpty())
                .toList());
  }

  @Tag("extended")
  @Test
  void showsEveryClientWindowOfTrialInChromium() throws Exception {
    Document page =
        Chromium.findOrSkip(directory)
            .loadPage(
                runCampaign(SyntheticAttempt.LOSS).getAttemptDirectory(1).resolve("report.html"));

    assertThat(page.select("#windows tbody tr")).hasSize(400);
    assertThat(page.selectFirst("#windows tbody tr").text())
        .isEqualTo("1 9,000 261002..270001 -8,998..+1 1 90");
    assertThat(page.select("svg text").eachText()).contains("fault", "-1,000", "0");
  }

  @Test
  void comparesLosingProfileWithTheOneThatHasItsFix() throws IOException {
    SyntheticCampaign campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial("fast", Expectation.LOSS, "fault.count=3", "replication.mode=async")
            .addAttempts(SyntheticAttempt.LOSS)
            .planTrial("safe", Expectation.ZERO_LOSS, "fault.count=3")
            .addAttempts(SyntheticAttempt.CLEAN)
            .planTrial("safe", Expectation.ZERO_LOSS, "fault.type=pause")
            .addAttempts(SyntheticAttempt.CLEAN);

    Document page = Jsoup.parse(campaign.renderReport(ReportFormat.HTML));

    assertThat(page.select("#causes .block").text())
        .containsSubsequence(
            "async replication",
            "in 3 rounds",
            "--set fault.count=3",
            "Profile safe has that setting, and lost 0 in 3 rounds of kill-9.",
            "Median latency goes from 11",
            "to 19");
    assertThat(page.select("#answers").text())
        .contains("The campaign accepts without proof that pause can lose writes");
    assertThat(page.select("#summary").text())
        .matches(
            "Under 2 faults .kill-9, pause., safe lost 0 acknowledged writes in 4 failovers .* 96% per failover.\\. Under the fault kill-9, fast .control. lost [0-9,]+ acknowledged writes in 3 of 3 failovers.");
    assertThat(page.select("body > section").eachAttr("id")).startsWith("answers", "matrix");
    assertThat(page.select("#matrix rect:last-child").eachAttr("width"))
        .containsExactly("0%", "100%", "0%");
    assertThat(
            Jsoup.parse(campaign.getAttemptDirectory(1).resolve("report.html").toFile())
                .select("#rounds figure"))
        .hasSize(3);
  }

  private SyntheticCampaign runCampaign(SyntheticAttempt kind) throws IOException {
    SyntheticCampaign campaign = new SyntheticCampaign(directory, 1);
    campaign.clientCount = 400;
    return campaign
        .planTrial("mysql-like", Expectation.ZERO_LOSS, "fault.type=replica-lag")
        .addAttempts(kind);
  }

  private static List<String> readColumn(Document page, String title) {
    return page.select("#rows td[data-title=" + title + "]").stream()
        .map(cell -> cell.text().replace(",", ""))
        .toList();
  }
}
