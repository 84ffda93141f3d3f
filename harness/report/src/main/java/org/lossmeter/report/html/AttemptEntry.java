package org.lossmeter.report.html;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Comparator;
import java.util.Objects;
import org.lossmeter.common.Sha256;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/** An attempt with the planned trial that it belongs to. */
public record AttemptEntry(TrialSummary trial, AttemptSummary attempt) {
  /** Orders by lost writes, upper bound, verdict and longest downtime. */
  static final Comparator<AttemptEntry> WORST_FIRST =
      Comparator.comparing(
          AttemptEntry::attempt,
          Comparator.comparingLong(
                  (AttemptSummary attempt) -> -ProfileView.sumLossBounds(attempt).lower())
              .thenComparingLong(attempt -> -ProfileView.sumLossBounds(attempt).upper())
              .thenComparing(AttemptRules::isReplaceable)
              .thenComparing(AttemptSummary::verdict)
              .thenComparingLong(
                  attempt ->
                      -attempt.diagnosis().writeDowntimeMillis().stream()
                          .filter(Objects::nonNull)
                          .mapToLong(Long::longValue)
                          .max()
                          .orElse(0)));

  /** Returns the relative URL of the report in an attempt's {@code directory}. */
  public static String formatReportUrl(String directory) {
    return URLEncoder.encode(directory + "/" + TrialFiles.REPORT, UTF_8)
        .replace("%2F", "/")
        .replace("+", "%20");
  }

  /** Returns the ID of the attempt's section in the campaign's report. */
  public String getAnchor() {
    return "attempt-" + Sha256.computeHex(attempt.directory().getBytes(UTF_8)).substring(0, 12);
  }

  /** Returns the CSS class of the attempt's verdict. */
  public String getStyle() {
    return attempt.verdict() == Verdict.LOSS
        ? CampaignPage.getLossStyle(trial.expectation())
        : attempt.verdict().getLabel();
  }
}
