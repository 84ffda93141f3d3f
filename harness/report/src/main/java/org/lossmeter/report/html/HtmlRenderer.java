package org.lossmeter.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.ParallelAnalysis;
import org.lossmeter.report.SummaryCache;
import org.lossmeter.report.comparison.CampaignComparison;
import org.lossmeter.report.comparison.ComparisonView;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.status.StatusView;
import org.lossmeter.report.view.CampaignView;
import org.lossmeter.report.view.ContinuationLink;
import org.lossmeter.report.view.FaultResult;
import org.lossmeter.report.view.RerunCommand;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;

/**
 * Renders self-contained HTML reports, without scripts, from precompiled templates. Thread-safe.
 */
public final class HtmlRenderer {
  /** Leaves 500 KB of a 5 MB campaign report for its summary tables. */
  private static final int MAX_ATTEMPT_SECTION_BYTES = 4_500_000;

  private static final int MAX_CAMPAIGN_PLOT_SEGMENTS = 450;
  private static final int MAX_TRIAL_PLOT_SEGMENTS = 50_000;
  private static final TemplateEngine ENGINE =
      TemplateEngine.createPrecompiled(
          null,
          ContentType.Html,
          HtmlRenderer.class.getClassLoader(),
          "org.lossmeter.report.html.generated");

  /** An attempt that may get a section. The worst attempt of a bar has rank 0. */
  private record Candidate(LossBar bar, int rank) {}

  private HtmlRenderer() {}

  public static String renderTrial(Path trialDirectory, TrialResult result) throws IOException {
    return renderTemplate(
        "trial.jte",
        Map.of("detail", TrialDetail.read(trialDirectory, result, MAX_TRIAL_PLOT_SEGMENTS)));
  }

  /**
   * Renders a campaign from its recordings. Every bar gets a section for its worst attempt; the
   * next worst follow in turn until the size limit.
   */
  public static String renderCampaign(CampaignReport report) throws IOException {
    CampaignView view = CampaignView.of(report);
    List<LossBar> bars = LossBar.listBars(FaultResult.listResults(view.profiles()));
    Map<String, String> sections = renderSections(report, listCandidates(bars));
    return renderTemplate("campaign.jte", Map.of("page", new CampaignPage(view, bars, sections)));
  }

  public static String renderComparison(CampaignComparison comparison) {
    return renderTemplate("comparison.jte", Map.of("view", new ComparisonView(comparison)));
  }

  /** Renders the page of {@code status --serve}, whose server also has its script. */
  public static String renderStatus(CampaignStatus status, boolean hasReport) {
    return renderTemplate(
        "status.jte", Map.of("view", new StatusView(status), "hasReport", hasReport));
  }

  private static List<Candidate> listCandidates(List<LossBar> bars) {
    return bars.stream()
        .sorted(LossBar.WORST_FIRST)
        .flatMap(
            bar ->
                IntStream.range(0, bar.entries().size()).mapToObj(rank -> new Candidate(bar, rank)))
        .sorted(Comparator.comparingInt(Candidate::rank))
        .toList();
  }

  private static Map<String, String> renderSections(
      CampaignReport report, List<Candidate> candidates) throws IOException {
    Map<String, String> sections = new HashMap<>();
    Deque<String> rendered = new ArrayDeque<>();
    long byteCount = 0;
    for (int index = 0; index < candidates.size(); index++) {
      Candidate candidate = candidates.get(index);
      if (candidate.rank() > 0 && byteCount >= MAX_ATTEMPT_SECTION_BYTES) {
        break;
      }
      if (rendered.isEmpty()) {
        List<Candidate> batch =
            candidates.stream().skip(index).limit(ParallelAnalysis.countThreads()).toList();
        rendered.addAll(
            ParallelAnalysis.mapInputs(
                batch, next -> renderAttempt(report, next.bar(), next.rank())));
      }
      String section = rendered.remove();
      // The launcher must not decide which attempts get a section.
      byteCount += RerunCommand.normalizeLauncher(section).getBytes(UTF_8).length;
      sections.put(candidate.bar().entries().get(candidate.rank()).attempt().directory(), section);
    }
    return sections;
  }

  private static String renderAttempt(CampaignReport report, LossBar bar, int rank)
      throws IOException {
    Path directory =
        report
            .baseDirectory()
            .toAbsolutePath()
            .resolve(bar.entries().get(rank).attempt().directory())
            .normalize();
    TrialSummary trial = bar.entries().get(rank).trial();
    TrialResult result = SummaryCache.loadResult(directory);
    return renderTemplate(
        "attempt.jte",
        Map.of(
            "bar",
            bar,
            "rank",
            rank,
            "links",
            ContinuationLink.listLinks(
                report.result().trials().stream()
                    .filter(
                        candidate ->
                            candidate.campaignId().equals(trial.campaignId())
                                && candidate.trialId().equals(trial.trialId()))
                    .toList()),
            "campaignLabel",
            formatCampaignLabel(report.result().campaigns(), trial),
            "detail",
            TrialDetail.read(directory, result, MAX_CAMPAIGN_PLOT_SEGMENTS)));
  }

  /** Distinguishes the trials of a pool, whose campaigns use the same names. Empty for one. */
  private static String formatCampaignLabel(List<CampaignInfo> campaigns, TrialSummary trial) {
    return campaigns.stream()
        .filter(
            campaign -> campaigns.size() > 1 && campaign.campaignId().equals(trial.campaignId()))
        .map(
            campaign ->
                " of campaign %s (%s)"
                    .formatted(
                        campaign.campaignId(),
                        LocalDate.ofInstant(Instant.parse(campaign.startedAt()), ZoneOffset.UTC)))
        .findFirst()
        .orElse("");
  }

  private static String renderTemplate(String name, Map<String, Object> parameters) {
    StringOutput output = new StringOutput();
    ENGINE.render(name, parameters, output);
    return output.toString();
  }
}
