package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;
import static org.lossmeter.report.view.Table.Column.ofNumbers;
import static org.lossmeter.report.view.Table.Column.ofText;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.campaign.CalibrationCheck;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.trial.VerdictRules;

/** The sentences and tables that the text, Markdown and HTML reports of a campaign share. */
public final class CampaignTables {
  /** Explains the columns of {@link #tabulateRows}. */
  public static final List<String> COLUMN_NOTES =
      List.of(
          "Recoveries: conclusive trials in which the same node resumed as primary.",
          "Upper bound: lost writes, plus acknowledged or uncovered writes that no query returns.",
          "Indeterminate: other writes that no query returns, such as unanswered ones.",
          "Worst window: sequence offsets from the fault, for the client that lost the most.",
          "Unresolved: invalid or inconclusive attempts that may hide a loss, so that no rerun replaces them.",
          "95% bound: upper bound on the probability that the fault loses writes; an unresolved attempt counts as a loss.",
          "Needed: further trials without loss that bring the 95% bound to the target.");

  private CampaignTables() {}

  public static String describeTotals(CampaignResult result) {
    CampaignTotals totals = result.totals();
    String campaigns =
        result.campaigns().size() > 1
            ? " in " + formatCount(result.campaigns().size(), "campaign")
            : "";
    return String.format(
        Locale.ROOT,
        "%s%s, %s: %,d conclusive, %,d inconclusive, %,d invalid.",
        formatCount(totals.plannedTrials(), "planned trial"),
        campaigns,
        formatCount(totals.attempts(), "attempt"),
        totals.countConclusiveAttempts(),
        totals.inconclusiveAttempts(),
        totals.invalidAttempts());
  }

  public static String describeProfile(ProfileView view) {
    return "Profile "
        + view.getName()
        + " ("
        + Phrases.describeExpectation(view.getProfile().expectation())
        + "): "
        + view.describeDatabase();
  }

  /** Returns two lines for each profile under test: its answer, and what was tested. */
  public static List<String> listAnswers(List<ProfileView> views) {
    List<String> lines =
        views.stream()
            .filter(view -> view.getProfile().isUnderTest())
            .flatMap(
                view -> Stream.of(view.describeAnswer(), "Tested: " + view.describeTested() + "."))
            .toList();
    return lines.isEmpty() ? List.of("Not from this campaign: no profile is under test.") : lines;
  }

  /** Returns one line for each profile whose servers reported their settings. */
  public static List<String> listServerSettings(List<ProfileView> views) {
    return views.stream()
        .filter(view -> !view.listServerSettings().isEmpty())
        .map(
            view ->
                "Profile " + view.getName() + ": " + String.join(", ", view.listServerSettings()))
        .toList();
  }

  /** Sums the calibration outcomes of all attempts; empty if no attempt has one. */
  public static Optional<String> describeCalibration(CampaignResult result) {
    return result.trials().stream()
        .flatMap(trial -> trial.attempts().stream())
        .map(AttemptSummary::calibration)
        .filter(Objects::nonNull)
        .reduce(CalibrationCheck::addCalibrations)
        .map(
            outcome ->
                outcome.status().getLabel() + ": " + Phrases.describeCalibration(outcome) + ".");
  }

  public static Table tabulateRows(ProfileView view) {
    return new Table(
        List.of(
            ofText("Fault"),
            ofNumbers("Failovers"),
            ofNumbers("Recoveries"),
            ofNumbers("With loss"),
            ofNumbers("Acknowledged"),
            ofNumbers("Lost"),
            ofNumbers("Upper bound"),
            ofNumbers("Indeterminate"),
            ofNumbers("Uncovered"),
            ofNumbers("Worst window"),
            ofNumbers("Invalid / inconclusive"),
            ofNumbers("Unresolved"),
            ofNumbers("95% bound"),
            ofNumbers("Needed (" + Phrases.formatPercent(view.getTargetBound()) + ")")),
        view.getProfile().rows().stream()
            .map(row -> formatRow(row, view.countTrialsNeeded(row)))
            .toList());
  }

  /** Returns every invalid or inconclusive attempt with its reasons. */
  public static Table tabulateUnusableAttempts(CampaignResult result) {
    List<List<String>> rows = new ArrayList<>();
    for (TrialSummary trial : result.trials()) {
      for (AttemptSummary attempt : trial.attempts()) {
        if (!attempt.verdict().isConclusive()) {
          rows.add(
              List.of(
                  attempt.directory(),
                  trial.profile(),
                  trial.fault(),
                  attempt.verdict().getLabel(),
                  AttemptRules.isUnresolved(attempt) ? "yes" : "no",
                  String.join(
                      "; ", Phrases.describeReasons(attempt.reasons(), attempt.reasonDetails()))));
        }
      }
    }
    return new Table(
        List.of(
            ofText("Directory"),
            ofText("Profile"),
            ofText("Fault"),
            ofText("Verdict"),
            ofText("Unresolved"),
            ofText("Reasons")),
        rows);
  }

  private static List<String> formatRow(CampaignRow row, @Nullable Long neededCount) {
    CampaignTotals totals = row.totals();
    Counts counts = totals.counts();
    Function<ToLongFunction<Counts>, String> formatCell =
        accessor -> counts == null ? "-" : formatCount(accessor.applyAsLong(counts));
    return List.of(
        Phrases.describeFault(row),
        formatCount(totals.failovers()),
        formatCount(totals.recoveries()),
        counts == null ? "-" : formatCount(totals.countWithLoss()),
        formatCell.apply(Counts::countAcknowledged),
        counts == null ? Phrases.NO_EVIDENCE : formatCount(counts.lost()),
        formatCell.apply(sum -> VerdictRules.computeLossBounds(sum).upper()),
        formatCell.apply(Counts::indeterminate),
        formatCell.apply(Counts::countUncovered),
        row.worstWindow() == null ? "-" : row.worstWindow().formatOffsets(),
        formatCount(totals.invalidAttempts()) + "/" + formatCount(totals.inconclusiveAttempts()),
        formatCount(totals.unresolvedAttempts()),
        row.lossProbabilityBound() == null
            ? "-"
            : Phrases.formatPercent(row.lossProbabilityBound()),
        neededCount == null ? "-" : formatCount(neededCount));
  }
}
