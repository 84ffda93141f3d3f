package org.lossmeter.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.CampaignRules;

/** An attempt with the planned trial that it belongs to. */
public record AttemptEntry(TrialSummary trial, AttemptSummary attempt) {
  /** Orders by lost writes, then by the upper bound, both descending, and then by verdict. */
  static final Comparator<AttemptSummary> WORST_FIRST =
      Comparator.comparingLong((AttemptSummary attempt) -> getBounds(attempt).lower())
          .thenComparingLong(attempt -> getBounds(attempt).upper())
          .reversed()
          .thenComparing(AttemptRules::isReplaceable)
          .thenComparing(AttemptSummary::verdict);

  /** Returns all attempts, with those that need investigation first and in plan order otherwise. */
  static List<AttemptEntry> listByPriority(CampaignResult result) {
    return result.trials().stream()
        .flatMap(
            trial -> trial.attempts().stream().map(attempt -> new AttemptEntry(trial, attempt)))
        .sorted(
            Comparator.comparing(
                    (AttemptEntry entry) -> CampaignRules.decideTrialVerdict(entry.trial))
                .thenComparing(AttemptEntry::attempt, WORST_FIRST))
        .toList();
  }

  /** Returns the relative URL of the report in an attempt's {@code directory}. */
  public static String formatReportUrl(String directory) {
    return URLEncoder.encode(directory + "/" + TrialFiles.REPORT, UTF_8)
        .replace("%2F", "/")
        .replace("+", "%20");
  }

  /** Returns the CSS class of the attempt's verdict. */
  public String getStyle() {
    return attempt.verdict() == Verdict.LOSS
        ? CampaignPage.getLossStyle(trial.expectation())
        : attempt.verdict().getLabel();
  }

  private static LossBounds getBounds(AttemptSummary attempt) {
    return Objects.requireNonNullElse(attempt.lossBounds(), new LossBounds(0, 0));
  }
}
