package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.report.SyntheticAttempt.CLEAN;
import static org.lossmeter.result.Expectation.ZERO_LOSS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.report.view.AnswerCard;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.AnswerSettings;

class AnswerCardTest {
  @TempDir Path directory;

  @Test
  void everyFormatStatesWhatTheAnswerRestsOn() throws IOException {
    CampaignPool pool = new CampaignPool(directory);
    for (int day = 1; day <= 2; day++) {
      SyntheticCampaign night =
          new SyntheticCampaign(directory, day, new AnswerSettings(0.05 * day, List.of("kill-9")));
      night.server = night.server.withCommitContract(new CommitContract("WAIT 1", null, true, 2));
      night.planTrial("safe", ZERO_LOSS);
      if (day == 2) {
        night.addAttempts(SyntheticAttempt.TIMED_OUT);
      }
      pool.addCampaign(night.directory, night.addAttempts(CLEAN).build());
    }
    CampaignReport report = pool.buildReport(0.05);

    AnswerCard expected =
        new AnswerCard(
            "A yes means that the fault kill-9 loses writes in at most 5% of its rounds. That holds with 95% confidence, however often you look and add campaigns.",
            "Trials are independent, and the rounds of one trial are correlated by at most 0.1. At any correlation, a whole trial's risk of losing a write is at most 97.6%. The campaign accepts without proof that kill-9 can lose writes (accept_unproven).",
            "They take the reply to WAIT 1 as the ack, cancel a commit that times out, and retry up to 2 times. The answer holds for an application that does the same.",
            "1 round under kill-9 may have hidden a loss. 1 injected fault went uncounted.",
            "This report covers night-1, night-2.",
            "Under kill-9, 0 lost in 1 failover, unknown in 1 attempt, 1 unresolved attempt; previously 0 lost in 1 failover. The assumed correlation changed from 0.05 to 0.1; a pool uses the highest.");
    assertThat(report.result().profiles().get(0).card()).isEqualTo(expected);
    for (String text :
        List.of(
            ReportFormat.TEXT.renderReport(report),
            ReportFormat.MARKDOWN.renderReport(report),
            ReportFormat.JSON.renderReport(report),
            Jsoup.parse(ReportFormat.HTML.renderReport(report)).select("#answers").text())) {
      assertThat(text)
          .containsSubsequence(
              expected.target(),
              expected.assumptions(),
              expected.commitContract(),
              expected.unresolvedRounds(),
              expected.campaigns(),
              expected.changes());
    }
  }

  @Test
  void asyncProfileWithoutLossIsInconclusiveAndFailsInJUnit() throws IOException {
    SyntheticCampaign night = new SyntheticCampaign(directory, 1);
    night.planTrial("production", ZERO_LOSS, "replication.mode=async").addAttempts(CLEAN);

    assertRuledOut(night, "waits for no replica");
  }

  @Test
  void commitOverrideIsInconclusiveAndFailsInJUnit() throws IOException {
    SyntheticCampaign night = new SyntheticCampaign(directory, 1);
    night.server =
        night.server.withCommitOverrides(
            List.of(new CommitOverride("role <payments>", "synchronous_commit", "off")));
    night.planTrial("production", ZERO_LOSS).addAttempts(CLEAN);

    assertRuledOut(night, "role <payments> commits with synchronous_commit = off");
  }

  @Test
  void missingInputIsNamedAndSkippedInJUnit() throws IOException {
    SyntheticCampaign night = new SyntheticCampaign(directory, 1);
    night.server =
        night.server.withMissingInputs(
            List.of(new MissingInput("standby_names", "The standby archive may be a receiver.")));
    night.planTrial("production", ZERO_LOSS).addAttempts(CLEAN);

    assertThat(night.build().verdict()).isEqualTo(Verdict.ZERO_LOSS);
    assertThat(parseJUnit(night).select("testcase[classname=answer] skipped").attr("message"))
        .contains("The standby archive may be a receiver.", "capture", "standby_names");
  }

  private static void assertRuledOut(SyntheticCampaign night, String expected) throws IOException {
    CampaignResult result = night.build();
    Document junit = parseJUnit(night);

    assertThat(result.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
    assertThat(result.findings()).singleElement().asString().contains(expected);
    assertThat(junit.select("testsuite").attr("failures")).isEqualTo("1");
    assertThat(junit.select("testcase[classname=answer] failure").attr("message"))
        .contains(expected);
  }

  private static Document parseJUnit(SyntheticCampaign night) throws IOException {
    return Jsoup.parse(night.renderReport(ReportFormat.JUNIT));
  }
}
