package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.lossmeter.report.SyntheticAttempt.CLEAN;
import static org.lossmeter.result.Expectation.ZERO_LOSS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.Json;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.ControlProof;
import org.lossmeter.result.Expectation;

class ProfileAnswerTest {
  /** The bound that one clean trial gives. */
  private static final double TARGET_BOUND = 0.96;

  private SyntheticCampaign campaign;

  @BeforeEach
  void planOneTrial(@TempDir Path directory) {
    campaign = new SyntheticCampaign(directory, 1).planTrial("safe", ZERO_LOSS);
  }

  @ParameterizedTest
  @CsvSource({
    "INTERRUPTED,yes",
    "UNCOVERED,not_yet",
    "TIMED_OUT,not_yet",
    "LOG_ONLY,no",
    "LOSS,no",
    "UNPLANNED_LOSS,no"
  })
  void givesSameAnswerFirstInEveryFormat(SyntheticAttempt firstAttempt, String expected)
      throws IOException {
    campaign.addAttempts(firstAttempt, CLEAN);
    CampaignReport report = buildReport();
    String sentence = "Profile safe: " + expected.replace('_', ' ') + "\n";
    JsonNode json = Json.getMapper().readTree(ReportFormat.JSON.renderReport(report));
    Document html = Jsoup.parse(ReportFormat.HTML.renderReport(report));
    Document junit = Jsoup.parse(ReportFormat.JUNIT.renderReport(report));
    List<CSVRecord> csv =
        CSVParser.parse(
                ReportFormat.CSV.renderReport(report),
                CSVFormat.DEFAULT.builder().setHeader().get())
            .getRecords();

    assertThat(json.at("/profiles/0/name").asText()).isEqualTo("safe");
    assertThat(json.at("/profiles/0/answer").asText()).isEqualTo(expected);
    assertThat(ReportFormat.TEXT.renderReport(report))
        .startsWith("Under the fault kill-9, safe ")
        .contains("Can we promise zero loss?\n  " + sentence);
    assertThat(ReportFormat.MARKDOWN.renderReport(report))
        .contains("## Can we promise zero loss?\n\n### " + sentence);
    assertThat(csv.get(0).get("answer")).isEqualTo(expected);
    assertThat(html.select("#answers h3").text()).isEqualTo(sentence.strip());
    assertThat(html.select(".yes").isEmpty()).isNotEqualTo(expected.equals("yes"));
    assertThat(junit.select("testcase[classname=answer] system-out").isEmpty())
        .isNotEqualTo(expected.equals("yes"));
  }

  @Test
  void answersCleanProfileBesideLosingOne() throws IOException {
    campaign
        .addAttempts(CLEAN)
        .planTrial("unsafe", ZERO_LOSS, "replication.mode=async")
        .addAttempts(SyntheticAttempt.LOSS);

    assertThat(buildReport().result().profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.YES, Answer.NO);
  }

  @Test
  void withholdsYesWhileServerSettingIsUnknown() throws IOException {
    campaign.setServer("1.0", "unknown");
    campaign.addAttempts(CLEAN);
    assertThat(buildReport().result().profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NOT_YET);
  }

  @Test
  void withholdsYesWhileControlLostNothing() throws IOException {
    campaign.addAttempts(CLEAN).planTrial("control", Expectation.LOSS).addAttempts(CLEAN);

    assertThat(buildReport().result().profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NOT_YET);
  }

  @Test
  void countsNightsForFaultWithFewestTrials() throws IOException {
    campaign.addAttempts(CLEAN).planTrial("safe", ZERO_LOSS).addAttempts(CLEAN);
    for (int index = 0; index < 3; index++) {
      campaign.planTrial("safe", ZERO_LOSS, "fault.type=power-cut").addAttempts(CLEAN);
    }

    ProfileAnswer answer = campaign.build().profiles().get(0);

    assertThat(answer.nightsNeeded()).isEqualTo(160);
    assertThat(answer.explanation()).contains("637 more clean failovers, or 160 more nights");
    assertThat(answer.serverVersions()).containsExactly("1.0");
  }

  @Test
  void forecastExpectsNoEvidenceFromTrialsThatANightSkipped() throws IOException {
    campaign.addAttempts(CLEAN).planTrial("safe", ZERO_LOSS);

    assertThat(campaign.build().profiles().get(0).nightsNeeded()).isEqualTo(320);
  }

  @Test
  void forecastRequiresNewSeedsAfterARepeatedOne() throws IOException {
    campaign.addAttempts(CLEAN).planTrial("safe", ZERO_LOSS, "seed=1001").addAttempts(CLEAN);

    assertThat(campaign.build().profiles().get(0).explanation())
        .contains("320 more clean failovers, or 160 more nights of this campaign with new seeds");
  }

  @Test
  void forecastsNothingWithoutConclusiveRound() throws IOException {
    ProfileAnswer answer =
        campaign.addAttempts(SyntheticAttempt.LEDGER_MAJORITY_LOST).build().profiles().get(0);

    assertThat(answer.nightsNeeded()).isNull();
    assertThat(answer.explanation())
        .startsWith("It has no conclusive round.")
        .doesNotContain("night", "%");
    assertThat(campaign.renderReport(ReportFormat.TEXT))
        .doesNotContain("Downtime and latency", "Causes and fixes");
  }

  @Test
  void forecastsRecoveriesApartFromFailovers() throws IOException {
    campaign.addAttempts(CLEAN);
    for (String profile : List.of("safe", "recovering")) {
      campaign
          .planTrial(profile, ZERO_LOSS, "fault.type=crash-restart")
          .addAttempts(SyntheticAttempt.RECOVERY);
    }

    List<ProfileAnswer> answers = campaign.build().profiles();

    assertThat(answers.get(0).explanation())
        .contains("at most 96% per round", "320 more clean failovers and 320 recoveries");
    assertThat(answers.get(1).nightsNeeded()).isNull();
  }

  @Test
  void takesAnyProfilesLossAsProofOfItsFault() throws IOException {
    campaign.addAttempts(CLEAN).planTrial("unsafe", ZERO_LOSS).addAttempts(SyntheticAttempt.LOSS);

    assertThat(campaign.build().controlProofs()).containsEntry("kill-9", ControlProof.PROVEN);
  }

  @Test
  void printsAnswersAndOneTableInTerminal() throws IOException {
    assertThat(
            CampaignText.format(campaign.addAttempts(SyntheticAttempt.LOSS).build())
                .lines()
                .filter(line -> line.matches("\\S.*")))
        .containsExactly(
            "Under the fault kill-9, safe lost 13,500 acknowledged writes in 1 of 1 failover.",
            "Can we promise zero loss?",
            "Lost writes by fault",
            "Verdict: loss");
  }

  @Test
  void namesOnlyFaultsThatEachProfileRanInFirstSentence() throws IOException {
    campaign.addAttempts(CLEAN).planTrial("safe", Expectation.ZERO_LOSS, "fault.type=pause");
    campaign.planTrial("unsafe", Expectation.ZERO_LOSS).addAttempts(SyntheticAttempt.LOSS);
    campaign
        .planTrial("unsafe", Expectation.ZERO_LOSS, "fault.type=pause")
        .addAttempts(SyntheticAttempt.SETUP_FAILED);
    campaign
        .planTrial("other", Expectation.ZERO_LOSS, "fault.type=power-cut")
        .addAttempts(SyntheticAttempt.UNCOVERED);
    campaign.planTrial("pending", Expectation.ZERO_LOSS, "fault.type=split-brain");

    assertThat(CampaignText.format(campaign.build()).lines().findFirst().orElseThrow())
        .startsWith("Under the fault kill-9, safe lost 0 acknowledged writes")
        .containsSubsequence(
            "; unsafe lost 13,500 writes",
            "; under the fault power-cut, other lost 0 to 7 writes",
            "; so far, pending has no conclusive round.")
        .doesNotContain("pause", "split-brain");
  }

  @Test
  void withholdsYesFromServersThatRanOnlySomeFaults() throws IOException {
    campaign.addAttempts(CLEAN).setServer("2.0", "on");
    campaign.planTrial("safe", ZERO_LOSS, "fault.type=power-cut").addAttempts(CLEAN);

    assertThat(buildReport().result().profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NOT_YET, Answer.NOT_YET);
  }

  @Test
  void attributesUncountedFaultToEveryVariantThatMayHaveRunIt() throws IOException {
    campaign.addAttempts(CLEAN).setServer("2.0", "on");
    campaign.planTrial("safe", ZERO_LOSS).addAttempts(SyntheticAttempt.TIMED_OUT, CLEAN);

    assertThat(buildReport().result().profiles())
        .extracting(ProfileAnswer::answer)
        .containsExactly(Answer.NOT_YET, Answer.NOT_YET);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"builtin|manager=builtin, require_quorum=false", "external|manager=external"})
  void namesOnlySettingsThatManagerObeys(String manager, String expectedSuffix) throws IOException {
    JsonNode settings =
        Json.getMapper()
            .readTree(
                """
        {"replication": {"mode": "sync", "ack_point": "fsync"},
         "failover": {"manager": "%s", "require_quorum": false}}"""
                    .formatted(manager));

    assertThat(RecordedSettings.describeDatabase(settings))
        .endsWith("ack_point=fsync, " + expectedSuffix);
  }

  private CampaignReport buildReport() {
    CampaignPool pool = new CampaignPool(campaign.directory);
    pool.addCampaign(campaign.directory, campaign.build());
    return pool.buildReport(TARGET_BOUND);
  }

  @ParameterizedTest
  @CsvSource({"async,NOT_YET", "semi-sync,YES"})
  void asyncProfileGetsNoYesAlthoughItLostNothing(
      String mode, Answer expected, @TempDir Path parent) throws IOException {
    SyntheticCampaign night =
        new SyntheticCampaign(parent, 1)
            .planTrial("tested", Expectation.ZERO_LOSS, "replication.mode=" + mode)
            .addAttempts(SyntheticAttempt.CLEAN);
    CampaignPool pool = new CampaignPool(parent);
    pool.addCampaign(night.directory, night.build());

    ProfileAnswer answer = pool.buildReport(0.96).result().profiles().get(0);

    assertThat(answer.answer()).isEqualTo(expected);
    assertThat(answer.nightsNeeded()).isNull();
    assertThat(answer.explanation().contains("waits for no replica"))
        .isEqualTo(expected == Answer.NOT_YET);
  }
}
