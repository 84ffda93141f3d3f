package org.lossmeter.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.StringOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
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

  /** Renders a campaign, analyzing one recording at a time for the attempts' sections. */
  public static String renderCampaign(CampaignReport report) throws IOException {
    List<String> sections = new ArrayList<>();
    long byteCount = 0;
    for (AttemptEntry entry : AttemptEntry.listByPriority(report.result())) {
      Path directory =
          report.baseDirectory().toAbsolutePath().resolve(entry.attempt().directory()).normalize();
      TrialResult result = TrialAnalyzer.analyze(directory.resolve(TrialFiles.RECORDING));
      String section =
          renderTemplate(
              "attempt.jte",
              Map.of(
                  "entry",
                  entry,
                  "detail",
                  TrialDetail.read(directory, result, MAX_CAMPAIGN_PLOT_SEGMENTS)));
      byteCount += section.getBytes(UTF_8).length;
      if (byteCount > MAX_ATTEMPT_SECTION_BYTES) {
        break;
      }
      sections.add(section);
    }
    return renderTemplate(
        "campaign.jte",
        Map.of("page", new CampaignPage(report, report.result().describeProfiles(), sections)));
  }

  private static String renderTemplate(String name, Map<String, Object> parameters) {
    StringOutput output = new StringOutput();
    ENGINE.render(name, parameters, output);
    return output.toString();
  }
}
