package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.report.SyntheticAttempt.AGENT_LOST;
import static org.lossmeter.report.SyntheticAttempt.AGENT_LOST_AFTER_TWO_ROUNDS;
import static org.lossmeter.report.SyntheticAttempt.ANOMALY;
import static org.lossmeter.report.SyntheticAttempt.CLEAN;
import static org.lossmeter.report.SyntheticAttempt.LOSS;
import static org.lossmeter.result.Expectation.ZERO_LOSS;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.parser.Parser;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.result.Answer;

/**
 * A pool of two variants. The first has a continuation, a pending attempt and an unresolved round,
 * and lost nothing. The second ran a night later, and lost writes.
 */
class ReportAgreementTest {
  private static final String ROUNDS = "fault.count=5";
  private static final String CONTINUED = "trials/attempt-1";
  private static final String CONTINUATION = "trials/attempt-2";
  private static final String UNRESOLVED = "trials/attempt-3";
  private static final String PENDING = "trials/attempt-4";
  private static final String ROW_LOSS =
      "0 lost in 14 failovers, unknown in 1 attempt, 1 unresolved attempt";
  private static final String PENDING_CLAUSE =
      "evidence of 1 trial is still to be collected (" + PENDING + ")";

  @TempDir Path directory;
  private SyntheticCampaign first;
  private CampaignReport report;

  @BeforeEach
  void poolCampaigns() throws IOException {
    first = new SyntheticCampaign(directory, 1).addCampaignLabels("safe");
    first
        .planTrial("safe", ZERO_LOSS, ROUNDS)
        .addAttempts(AGENT_LOST_AFTER_TWO_ROUNDS)
        .addContinuation(3, CLEAN);
    first.planTrial("safe", ZERO_LOSS, ROUNDS).addAttempts(ANOMALY);
    first.planTrial("safe", ZERO_LOSS, ROUNDS).addAttempts(AGENT_LOST, CLEAN).markPending();
    SyntheticCampaign second = new SyntheticCampaign(directory, 2);
    second.setServer("1.0", "off");
    second.planTrial("safe", ZERO_LOSS, ROUNDS).addAttempts(LOSS);
    CampaignPool pool = new CampaignPool(first.directory);
    pool.addCampaign(first.directory, first.build());
    pool.addCampaign(second.directory, second.build());
    report = pool.buildReport(Answer.DEFAULT_TARGET);
  }

  @Test
  void everyFormatStatesTheSameResult() throws IOException {
    ProfileAnswer clean = report.result().profiles().get(0);
    ProfileAnswer lossy = report.result().profiles().get(1);
    assertThat(clean.explanation())
        .startsWith("It lost nothing in 14 failovers.")
        .contains(UNRESOLVED + " is unresolved (anomaly)", "the seal of night-1", PENDING_CLAUSE);
    assertThat(clean.card().changes()).isEqualTo("The latest campaign did not run this variant.");
    assertThat(lossy.card().changes())
        .contains("lost in 5 of 5 failovers; previously " + ROW_LOSS, "from on to off");
    // Only the unresolved attempt has too few conclusive rounds.
    List<String> findings =
        List.of("no conclusive attempt for 1 of 3 planned trials", "the " + PENDING_CLAUSE);

    for (String text :
        List.of(
            ReportFormat.TEXT.renderReport(report),
            ReportFormat.MARKDOWN.renderReport(report).replace("\\", ""),
            Jsoup.parse(ReportFormat.HTML.renderReport(report)).text())) {
      assertThat(text.replaceAll("\\s+", " "))
          .containsSubsequence(
              "safe (variant 1) lost 0 acknowledged writes in 14 failovers (",
              "1 unresolved attempt; 1 trial still to be collected)",
              "Profile safe (variant 1): not yet",
              clean.explanation(),
              clean.card().changes(),
              "Profile safe (variant 2): no",
              lossy.explanation(),
              lossy.card().changes(),
              "Lost writes by fault",
              ROW_LOSS,
              "Continuations",
              CONTINUED,
              CONTINUATION)
          .contains(findings)
          .doesNotContain("an unknown number");
    }
    Document junit = Jsoup.parse(ReportFormat.JUNIT.renderReport(report), Parser.xmlParser());
    assertThat(junit.select("testcase[classname=answer] failure").eachText())
        .satisfiesExactly(
            text -> assertThat(text).contains(clean.explanation()),
            text -> assertThat(text).contains(lossy.explanation()));
    assertThat(junit.select("testcase[name=verdict]").text()).contains(findings);
  }

  @Test
  void linksInChromiumLeadToWhatTheyName() throws Exception {
    Chromium chromium = Chromium.findOrSkip(directory);
    ReportFormat.HTML.writeFile(report);

    Document page = chromium.loadPage(first.directory.resolve("report.html"));

    assertThat(page.select("#summary").text())
        .contains("lost 0 acknowledged writes in 14 failovers");
    assertThat(page.selectFirst("#rows tbody tr").text()).startsWith("kill-9 14 0 0 ");
    Element bar = page.selectFirst("#matrix a");
    assertThat(bar.text()).isEqualTo(ROW_LOSS);
    assertThat(page.selectFirst("#answers a").attr("href")).isEqualTo(bar.attr("href"));
    assertThat(page.selectFirst(bar.attr("href")).parent().text())
        .contains("Worst:", "Unresolved (anomaly)", "Unresolved: round 2 (anomaly)", UNRESOLVED)
        .doesNotContain("(exact)");
    assertThat(page.select("#continuations a").stream().map(link -> findSection(page, link)))
        .satisfiesExactly(
            section -> assertLink(section, "Continued by " + CONTINUATION, CONTINUATION),
            section -> assertLink(section, "Continues " + CONTINUED, CONTINUED));
    for (Element link : page.select("a[href]")) {
      if (link.attr("href").startsWith("#")) {
        assertThat(page.select(link.attr("href"))).as(link.text()).hasSize(1);
      } else {
        assertThat(first.directory.resolve(URI.create(link.attr("href")).getPath())).exists();
      }
    }

    Document continued = chromium.loadPage(first.getAttemptDirectory(1).resolve("report.html"));
    assertThat(continued.select(".banner").text()).contains("the verdicts of 2 finished rounds");
    assertThat(continued.select("#rounds summary").eachText())
        .hasSize(2)
        .allMatch(text -> text.contains("zero_loss, 0 lost"));
    for (Document trial :
        List.of(continued, Jsoup.parse(first.getAttemptDirectory(2).resolve("report.html")))) {
      assertThat(trial.select(".banner a").attr("href"))
          .isEqualTo("../../report.html#continuations");
    }
  }

  @Test
  void unresolvedAttemptPrecedesAnInvalidOne() throws IOException {
    SyntheticCampaign night = new SyntheticCampaign(directory, 3);
    night.planTrial("safe", ZERO_LOSS, ROUNDS).addAttempts(AGENT_LOST_AFTER_TWO_ROUNDS);
    night.planTrial("safe", ZERO_LOSS, ROUNDS).addAttempts(ANOMALY);

    assertThat(
            Jsoup.parse(night.renderReport(ReportFormat.HTML))
                .selectFirst("#attempts summary")
                .text())
        .contains("trial-2", "Unresolved (anomaly)");
  }

  @Test
  void cleanRoundsOfAnInterruptedTrialDoNotRaiseTheNeed() throws IOException {
    SyntheticCampaign night = new SyntheticCampaign(directory, 3);
    night.planTrial("safe", ZERO_LOSS, "fault.count=10").addAttempts(CLEAN);
    night.planTrial("safe", ZERO_LOSS, "fault.count=10");
    ProfileAnswer before = night.markPending().build().profiles().get(0);

    ProfileAnswer after = night.addAttempts(AGENT_LOST_AFTER_TWO_ROUNDS).build().profiles().get(0);

    assertThat(after.lossProbabilityBound()).isLessThan(before.lossProbabilityBound());
    assertThat(after.trialsNeeded()).isLessThanOrEqualTo(before.trialsNeeded());
    assertThat(after.nightsNeeded()).isLessThanOrEqualTo(before.nightsNeeded());
  }

  private static Element findSection(Document page, Element link) {
    return page.selectFirst(link.attr("href")).parent();
  }

  private static void assertLink(Element section, String expectedText, String expectedDirectory) {
    Element link = section.select("nav a").last();
    assertThat(link.text()).isEqualTo(expectedText);
    assertThat(link.attr("href")).isEqualTo(expectedDirectory + "/report.html");
  }
}
