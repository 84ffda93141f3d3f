package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.RowRules;

/** Words the checker's answer for one profile. */
record AnswerText(ProfileView view) {
  String explainAnswer() {
    return switch (view.findAnswer().orElseThrow()) {
      case YES -> describeSample() + " " + describeBound();
      case NOT_YET ->
          Phrases.joinSentences(
              describeSample(), describeBound(), new ObstacleText(view).describeObstacles());
      case NO -> describeMissingAcks();
    };
  }

  /** Returns the profile's clause of the report's first sentence, which counts in {@code unit}. */
  String summarizeResult(String unit) {
    CampaignTotals totals = view.getProfile().totals();
    if (totals.countConclusive() == 0 && view.sumLossBounds().upper() == 0) {
      return view.formatLabel() + " has no conclusive round";
    }
    StringJoiner remarks = new StringJoiner("; ", " (", ")").setEmptyValue("");
    if (view.findAnswer().filter(answer -> answer != Answer.NO).isPresent()) {
      remarks.add(
          formatHighestBound(CampaignRow::lossProbabilityBound)
              .map(
                  bound ->
                      "its risk of loss may still be up to " + bound + " per " + getSampleUnit())
              .orElse("no bound yet"));
    }
    view.getProfile().rows().stream()
        .filter(CampaignRow::unplannedDatabaseFault)
        .flatMap(row -> Stream.ofNullable(row.lossBounds()))
        .reduce(LossBounds::add)
        .ifPresent(
            bounds ->
                remarks.add(Phrases.formatBounds(bounds) + " of them beside an unplanned fault"));
    Phrases.describeUnresolved(totals).ifPresent(remarks::add);
    int pendingCount = view.listPendingTrials().size();
    if (pendingCount > 0) {
      remarks.add(formatCount(pendingCount, "trial") + " still to be collected");
    }
    int unboundedCount =
        RowRules.sumTrials(
                view.getProfile().trials().stream().filter(trial -> !trial.pending()).toList())
            .unboundedAttempts();
    return "%s lost %s%s%s%s"
        .formatted(
            view.formatLabel(),
            Phrases.formatLoss(
                totals,
                FaultResult.hasOnlyPlantedLosses(view.getProfile().trials())
                    ? "planted write"
                    : unit),
            totals.countConclusive() == 0 ? "" : " in " + Phrases.describeRounds(totals),
            unboundedCount > 0 && Phrases.hasOnlyUnknownLoss(totals)
                ? ", and an unknown number in " + formatCount(unboundedCount, "invalid attempt")
                : "",
            remarks);
  }

  Block createBlock(List<Paragraph> causes, AnswerCard card) {
    List<Paragraph> paragraphs = new ArrayList<>(List.of(Paragraph.of("", explainAnswer())));
    paragraphs.add(view.createSetupView().describeUnsafeReplication());
    paragraphs.addAll(causes);
    paragraphs.addAll(card.listParagraphs());
    paragraphs.addAll(view.listSetupNotes());
    paragraphs.add(new Paragraph(Paragraph.Kind.NOTE, "", view.computeTimings().describeTimings()));
    return new Block(
        "Profile " + view.getName() + ": " + view.formatAnswer(),
        view.findAnswer().orElseThrow().getLabel(),
        paragraphs,
        Table.EMPTY,
        AttemptEntry.listEntries(view.getProfile().trials()).stream()
            .filter(
                entry ->
                    AttemptRules.hasMissingAck(entry.attempt())
                        || AttemptRules.isUnresolved(entry.attempt()))
            .min(AttemptEntry.WORST_FIRST)
            .map(entry -> entry.attempt().directory())
            .orElse(null));
  }

  private String getSampleUnit() {
    return view.getProfile().totals().recoveries() == 0 ? "failover" : "round";
  }

  private String describeSample() {
    CampaignTotals totals = view.getProfile().totals();
    int assumedCount =
        totals.countAssumedLosses()
            + view.getProfile().rows().stream().mapToInt(CampaignRow::sharedUncoveredRounds).sum();

    return Phrases.joinSentences(
        totals.countConclusive() == 0
            ? "It has no conclusive round."
            : "It lost nothing in "
                + Phrases.describeSamples(totals.failovers(), totals.recoveries())
                + ".",
        assumedCount == 0
            ? ""
            : formatCount(assumedCount, "other round")
                + " may have lost writes, which the risk assumes.");
  }

  private String describeBound() {
    return formatHighestBound(CampaignRow::lossProbabilityBound)
        .map(
            bound ->
                "Each fault's risk of losing any write is at most %s per %s%s, with 95%% confidence."
                    .formatted(
                        bound,
                        getSampleUnit(),
                        formatHighestBound(CampaignRow::trialLossProbabilityBound)
                            .filter(trialBound -> !trialBound.equals(bound))
                            .map(trialBound -> ", and " + trialBound + " per trial")
                            .orElse("")))
        .orElse("");
  }

  private String describeMissingAcks() {
    ProfileSummary profile = view.getProfile();
    long logOnlyCount =
        Objects.requireNonNullElse(profile.totals().counts(), Counts.ZERO).acknowledgedLogOnly();
    StringJoiner text =
        new StringJoiner(", and ").setEmptyValue("kept acknowledged writes only in its log");
    if (view.sumLossBounds().lower() > 0) {
      text.add("lost " + Phrases.formatLoss(profile.totals(), "acknowledged write"));
    }
    if (logOnlyCount > 0) {
      text.add(
          "kept "
              + formatCount(logOnlyCount, "acknowledged write")
              + " only in its log, which no query reads");
    }
    return profile.rows().stream()
        .filter(
            row ->
                TrialSummary.listAttempts(view.listTrials(row)).stream()
                    .anyMatch(AttemptRules::hasMissingAck))
        .map(Phrases::describeFault)
        .distinct()
        .collect(Collectors.joining(", ", "Under ", ", the database " + text + "."));
  }

  private Optional<String> formatHighestBound(Function<CampaignRow, @Nullable Double> accessor) {
    return view.findHighestBound(accessor).map(Phrases::formatPercent);
  }
}
