package org.lossmeter.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.report.diagnosis.RoundFacts;
import org.lossmeter.report.html.Milestone;
import org.lossmeter.report.html.TrialDetail;
import org.lossmeter.report.view.CauseView;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Expectation;
import org.lossmeter.rules.trial.ObservationFactory;
import org.lossmeter.settings.ReplicationResolver;
import org.lossmeter.settings.SettingsLoader;

/** What a reader needs in order to interpret a timeline, a window or a cause. */
class ReportDetailTest {
  @TempDir Path directory;

  @Test
  void timelineListsTheEndOfEachEffectAndTheHarnessFaults() throws IOException {
    Recording recording =
        SyntheticAttempt.CLEAN.createRecording(
            "0123456789abcdef",
            "1.0",
            SettingsLoader.load(null, List.of("load.clients=2"), 8, ReplicationResolver.NONE),
            Map.of(),
            new ServerObservation("database-1", "", new TreeMap<>()));
    Observations original = recording.trial().observations();
    Observations observations =
        original
            .withRounds(
                List.of(
                    original
                        .getRound(1)
                        .withDraw(
                            Json.getMapper()
                                .readTree(
                                    """
                                    {"steps": [{"name": "link-delay", "delay": "64700us", "direction": "both"}]}"""))
                        .withSteps(
                            List.of(
                                createStep("link-delay", "database-1", 30_000, 30_200L),
                                createStep("disk-stall", "database-2", 31_000, null)))))
            .withHarnessSteps(
                List.of(
                    createStep("power-cut", "ledger-1", 5_000, 5_010L),
                    createStep("power-cut", "ledger-1", 32_000, 32_010L)))
            .withUnplannedFaults(
                List.of(
                    new UnplannedFault(
                        UnplannedFault.Kind.EXITED, "worker-1", "", 33_000L, 33_500L)));
    TrialDetail detail =
        new TrialDetail(
            new TrialView(TrialAnalyzer.analyze(recording)),
            RoundFacts.indexRounds(recording.trial().withObservations(observations), List.of()),
            new TreeMap<>(),
            List.of(),
            1);

    assertThat(detail.createTimeline(1).milestones())
        .extracting(Milestone::text)
        .containsExactly(
            "Fault step: link-delay 64.7 ms on database-1 (both) with database-3",
            "End of link-delay 64.7 ms on database-1",
            "Fault step: disk-stall on database-2; its end was not observed",
            "Harness fault: power-cut on ledger-1",
            "Unplanned: worker-1 exited without a fault step",
            "database-3 was seen as primary");
  }

  @Test
  void everyColorOfATimelineIsInItsLegend() throws IOException {
    Document page = renderTrial(SyntheticAttempt.LOSS);

    assertThat(page.select("figure:contains(writable) figcaption i").eachAttr("class"))
        .containsAll(page.select("figure:contains(writable) rect[x]").eachAttr("class"));
  }

  @Test
  void windowShowsItsGaps() throws IOException {
    SyntheticCampaign campaign = runCampaign(1, SyntheticAttempt.SCATTERED_LOSS);

    assertThat(campaign.renderReport(ReportFormat.TEXT)).containsPattern("\\d with gaps");
    assertThat(runCampaign(2, SyntheticAttempt.LOSS).renderReport(ReportFormat.TEXT))
        .doesNotContain("with gaps");
    assertThat(
            Jsoup.parse(campaign.getAttemptDirectory(1).resolve("report.html").toFile())
                .selectFirst("#windows td[data-title=Sequences]")
                .text())
        .matches("\\d+, \\d+, \\d+ and 17 more to \\d+");
  }

  @Test
  void pooledTrialsNameTheirCampaigns() throws IOException {
    SyntheticCampaign first = runCampaign(1, SyntheticAttempt.LOSS);
    SyntheticCampaign second = runCampaign(2, SyntheticAttempt.CLEAN);
    CampaignPool pool = new CampaignPool(directory.resolve("pooled"));
    pool.addCampaign(first.directory, first.build());
    pool.addCampaign(second.directory, second.build());

    assertThat(
            Jsoup.parse(ReportFormat.HTML.renderReport(pool.buildReport(0.01)))
                .select("summary")
                .eachText())
        .satisfiesExactly(
            summary -> assertThat(summary).contains("trial-1 of campaign night-1 (2027-01-02)."),
            summary -> assertThat(summary).contains("trial-1 of campaign night-2 (2027-01-03)."));
    assertThat(Jsoup.parse(first.renderReport(ReportFormat.HTML)).select("summary").text())
        .contains("trial-1.");
  }

  @Test
  void firstSentenceLeavesControlsAndPlantedLossesToTheSecond() throws IOException {
    SyntheticCampaign campaign = runCampaign(1, SyntheticAttempt.CLEAN);
    for (String fault : List.of("pause", "power-cut")) {
      campaign
          .planTrial("safe", Expectation.ZERO_LOSS, "fault.type=" + fault)
          .addAttempts(SyntheticAttempt.CLEAN);
    }
    campaign.plantLosses = true;
    campaign
        .planTrial("check", Expectation.CALIBRATION, "database.calibration_loss=0.01")
        .addAttempts(SyntheticAttempt.LOSS);

    Document page = Jsoup.parse(campaign.renderReport(ReportFormat.HTML));

    assertThat(page.selectFirst("#summary").ownText())
        .matches("Under 3 faults, safe lost 0 acknowledged writes in 3 failovers \\(.*\\)\\.");
    assertThat(page.select("#summary small").text())
        .isEqualTo(
            "Under the fault kill-9, check (calibration) lost 13,500 planted writes in 1 of 1 failover.");
    assertThat(page.select("#matrix a").eachText())
        .contains("13,500 lost in 1 of 1 failover, as planted");
    assertThat(
            Jsoup.parse(campaign.getAttemptDirectory(4).resolve("report.html").toFile())
                .select("h1")
                .text())
        .isEqualTo("Yes. This calibration plants losses.");
  }

  @Test
  void causeStatesEachSentenceOnce() {
    LossCause second = LossCause.of(LossMechanism.TWO_PRIMARIES, "Seen.", "Second.", "Fence it.");
    LossCause first =
        LossCause.of(LossMechanism.ASYNC_REPLICATION, "Seen.", "First.", "Wait.").addFix(second);

    assertThat(
            CauseView.summarizeExplanation(
                new Diagnosis.Explanation(List.of(first, second), List.of(1), 1)))
        .endsWith("Observed: Seen. Inferred: First. Second. Fix: Wait. Fence it.");
  }

  private SyntheticCampaign runCampaign(int day, SyntheticAttempt kind) throws IOException {
    return new SyntheticCampaign(directory, day)
        .planTrial("safe", Expectation.ZERO_LOSS)
        .addAttempts(kind);
  }

  private Document renderTrial(SyntheticAttempt kind) throws IOException {
    return Jsoup.parse(runCampaign(1, kind).getAttemptDirectory(1).resolve("report.html").toFile());
  }

  private static StepObservation createStep(
      String action, String target, long startMillis, Long endMillis) {
    return ObservationFactory.createStep(
        action,
        action,
        List.of(target),
        action.startsWith("link-") ? List.of("database-3") : List.of(),
        startMillis,
        endMillis,
        StepObservation.Status.APPLIED,
        "",
        List.of());
  }
}
