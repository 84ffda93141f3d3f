package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathFactory;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.result.Expectation;
import org.xml.sax.InputSource;

class ReportFormatTest {
  private static final String PROFILE = "=1+1 <script>\"a\"</script> | *b* [c](d) &lt; \u001b[2J";

  private SyntheticCampaign campaign;

  @BeforeEach
  void runCampaign(@TempDir Path directory) throws IOException {
    campaign =
        new SyntheticCampaign(directory, 1)
            .planTrial(PROFILE, Expectation.ZERO_LOSS)
            .addAttempts(SyntheticAttempt.UNCOVERED, SyntheticAttempt.LOSS)
            .planTrial("control", Expectation.LOSS)
            .addAttempts(SyntheticAttempt.LOSS)
            .planTrial("control", Expectation.LOSS);
  }

  @Test
  void keepsProfileNameAsTextInHtml() throws IOException {
    Document html = Jsoup.parse(campaign.renderReport(ReportFormat.HTML));

    assertThat(html.select("script, link, img, [src]")).isEmpty();
    assertThat(html.select("#summary").text()).contains(PROFILE);
  }

  @Test
  void keepsProfileNameAsTextInCsv() throws IOException {
    List<CSVRecord> rows =
        CSVParser.parse(
                campaign.renderReport(ReportFormat.CSV),
                CSVFormat.DEFAULT.builder().setHeader().get())
            .getRecords();

    assertThat(rows.get(0).toMap())
        .containsEntry("profile", "'" + PROFILE)
        .containsEntry("lost", "13500")
        .containsEntry("worst_window_first_offset", "-8998");
  }

  @Test
  void keepsProfileNameAsTextInMarkdown() throws IOException {
    assertThat(campaign.renderReport(ReportFormat.MARKDOWN))
        .contains(
            "| =1+1 &lt;script&gt;\"a\"&lt;/script&gt; \\| \\*b\\* \\[c\\](d) &amp;lt;  \\[2J |")
        .doesNotContain("<script>");
  }

  @Test
  void removesTerminalEscapesFromText() throws IOException {
    assertThat(campaign.renderReport(ReportFormat.TEXT))
        .contains("\nVerdict: loss\n")
        .contains("=1+1 <script>")
        .doesNotContain("\u001b");
  }

  @Test
  void mapsLossToFailureAndMissingTrialToErrorInJUnit() throws Exception {
    assertThat(
            queryJUnit(
                "concat(/testsuite/@tests, ' ', /testsuite/@failures, ' ', /testsuite/@errors)"))
        .isEqualTo("5 3 1");
    assertThat(queryJUnit("//testcase[failure and @name='trial-1']/@classname"))
        .isEqualTo(PROFILE.replace('\u001b', ' ') + ".kill-9");
    assertThat(queryJUnit("//testcase[error]/@name")).isEqualTo("trial-3");
  }

  @Test
  void leadsTrialSummaryWithVerdictBoundsAndWindows() throws IOException {
    String text =
        TrialText.format(
            TrialAnalyzer.analyze(TrialFiles.locateRecording(campaign.getAttemptDirectory(2))));

    assertThat(text)
        .startsWith(
            """
        Verdict: loss
        Lost 13,500 of 810,000 acknowledged writes. Loss bounds: 13,500 to 13,500 (exact).
        Writes were down for 4.05 s. Steady write latency was 19.4 ms (p99 31 ms).

        Loss windows (offset 0 is the client's last write before the fault)
          Client   Lost       Sequences     Offsets  Ranges  Resolution
               1  9,000  261002..270001  -8,998..+1       1          90
        """)
        .containsSubsequence(
            "Cause: unknown",
            "database-1 acknowledged 13,500",
            "Rerun",
            "lossmeter trial",
            "--set seed=1001");
  }

  @ParameterizedTest
  @EnumSource(names = {"TEXT", "MARKDOWN"})
  void rerunCommandOfACampaignHasTheSeedOfTheLosingAttempt(ReportFormat format) throws IOException {
    assertThat(campaign.renderReport(format)).contains("--set seed=1001 ");
  }

  private String queryJUnit(String expression) throws Exception {
    InputSource xml = new InputSource(new StringReader(campaign.renderReport(ReportFormat.JUNIT)));
    return XPathFactory.newDefaultInstance()
        .newXPath()
        .evaluate(
            expression,
            DocumentBuilderFactory.newDefaultInstance().newDocumentBuilder().parse(xml));
  }
}
