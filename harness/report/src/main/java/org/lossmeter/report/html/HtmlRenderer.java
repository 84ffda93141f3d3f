package org.lossmeter.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.view.CampaignView;
import org.lossmeter.report.view.FaultResult;
import org.lossmeter.result.TrialResult;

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

  private HtmlRenderer() {}

  public static String renderTrial(Path trialDirectory, TrialResult result) throws IOException {
    return renderTemplate(
        "trial.jte",
        Map.of("detail", TrialDetail.read(trialDirectory, result, MAX_TRIAL_PLOT_SEGMENTS)));
  }

  /**
   * Renders a campaign, analyzing one recording at a time. Every bar gets a section for its worst
   * attempt; the next worst follow in turn until the size limit.
   */
  public static String renderCampaign(CampaignReport report) throws IOException {
    CampaignView view = CampaignView.of(report);
    List<LossBar> bars = LossBar.listBars(FaultResult.listResults(view.profiles()));
    List<LossBar> worstFirst = bars.stream().sorted(LossBar.WORST_FIRST).toList();
    Map<String, String> sections = new HashMap<>();
    int rankCount = bars.stream().mapToInt(bar -> bar.entries().size()).max().orElse(0);
    long byteCount = 0;
    for (int rank = 0; rank < rankCount; rank++) {
      for (LossBar bar : worstFirst) {
        if (rank < bar.entries().size() && (rank == 0 || byteCount < MAX_ATTEMPT_SECTION_BYTES)) {
          String section = renderAttempt(report.baseDirectory(), bar, rank);
          byteCount += section.getBytes(UTF_8).length;
          sections.put(bar.entries().get(rank).attempt().directory(), section);
        }
      }
    }
    return renderTemplate("campaign.jte", Map.of("page", new CampaignPage(view, bars, sections)));
  }

  private static String renderAttempt(Path baseDirectory, LossBar bar, int rank)
      throws IOException {
    Path directory =
        baseDirectory
            .toAbsolutePath()
            .resolve(bar.entries().get(rank).attempt().directory())
            .normalize();
    TrialResult result = TrialAnalyzer.analyze(directory.resolve(TrialFiles.RECORDING));
    return renderTemplate(
        "attempt.jte",
        Map.of(
            "bar",
            bar,
            "rank",
            rank,
            "detail",
            TrialDetail.read(directory, result, MAX_CAMPAIGN_PLOT_SEGMENTS)));
  }

  private static String renderTemplate(String name, Map<String, Object> parameters) {
    StringOutput output = new StringOutput();
    ENGINE.render(name, parameters, output);
    return output.toString();
  }
}
