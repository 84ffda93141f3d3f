package org.lossmeter.report.view;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/** An attempt with the planned trial that it belongs to. */
public record AttemptEntry(TrialSummary trial, AttemptSummary attempt) {
  /** Orders by lost writes, what else rules out a yes, upper bound, verdict and downtime. */
  public static final Comparator<AttemptEntry> WORST_FIRST =
      Comparator.comparing(
          AttemptEntry::attempt,
          Comparator.comparingLong(
                  (AttemptSummary attempt) -> -ProfileView.sumLossBounds(attempt).lower())
              .thenComparing(attempt -> !AttemptRules.hasMissingAck(attempt))
              .thenComparing(attempt -> !AttemptRules.isUnresolved(attempt))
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

  static List<AttemptEntry> listEntries(List<TrialSummary> trials) {
    return trials.stream()
        .flatMap(
            trial -> trial.attempts().stream().map(attempt -> new AttemptEntry(trial, attempt)))
        .toList();
  }

  static String getLossStyle(Expectation expectation) {
    return expectation == Expectation.ZERO_LOSS ? Verdict.LOSS.getLabel() : "expected";
  }

  /** Returns a sentence with the reasons that make the attempt unresolved; empty if it is not. */
  public String describeUnresolved() {
    return AttemptRules.isUnresolved(attempt)
        ? "Unresolved (%s): it may have hidden a loss."
            .formatted(Phrases.describeUnresolvedReasons(attempt.reasons()))
        : "";
  }

  /** Returns the CSS class of the attempt's verdict. */
  public String getStyle() {
    return attempt.verdict() == Verdict.LOSS
        ? getLossStyle(trial.expectation())
        : attempt.formatVerdict();
  }
}
