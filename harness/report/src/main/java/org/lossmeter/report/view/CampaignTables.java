package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;
import static org.lossmeter.report.view.Table.Column.ofText;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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

  /** Compares the profiles by loss, downtime and latency. */
  public static Table tabulateProfiles(List<ProfileView> views) {
    return new Table.Builder<>(views)
        .addText("Profile", ProfileView::getName)
        .addText("Answer", ProfileView::formatAnswer)
        .addNumbers(
            "Faults",
            view ->
                formatCount(
                    view.getProfile().rows().stream().map(CampaignRow::fault).distinct().count()))
        .addNumbers(
            "Conclusive rounds", view -> formatCount(view.getProfile().totals().countConclusive()))
        .addNumbers("With loss", view -> formatCount(view.getProfile().totals().countWithLoss()))
        .addNumbers("Lost writes", view -> formatLoss(view.getProfile().totals()))
        .addNumbers(
            "Downtime median",
            view -> view.computeTimings().formatDowntime(Timings.Distribution::p50))
        .addNumbers(
            "Downtime p99", view -> view.computeTimings().formatDowntime(Timings.Distribution::p99))
        .addNumbers("Downtime max", view -> ProfileTables.formatMaxDowntime(view.computeTimings()))
        .addNumbers(
            "Latency median",
            view -> view.computeTimings().formatMedianLatency(Timings.Distribution::p50))
        .addNumbers(
            "Latency p99",
            view -> view.computeTimings().formatTailLatency(Timings.Distribution::p50))
        .build();
  }

  public static Table tabulateControlProofs(CampaignResult result) {
    return new Table.Builder<>(List.copyOf(ControlProof.indexFaults(result.rows()).entrySet()))
        .addText("Fault", Map.Entry::getKey)
        .addText("Proof", entry -> entry.getValue().getDescription())
        .build();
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

  private static String formatLoss(CampaignTotals totals) {
    return totals.counts() == null && totals.roundLoss() == null
        ? Phrases.NO_EVIDENCE
        : Phrases.formatBounds(
            VerdictRules.computeLossBounds(Objects.requireNonNullElse(totals.counts(), Counts.ZERO))
                .add(totals.roundLoss()));
  }
}
