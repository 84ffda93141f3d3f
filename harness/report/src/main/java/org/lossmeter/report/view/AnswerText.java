package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.campaign.EvidenceForecast;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Counts;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AnswerRules;
import org.lossmeter.rules.campaign.AttemptRules;

/** Words the checker's answer for one profile. */
record AnswerText(ProfileView view) {
  String explainAnswer() {
    return switch (view.findAnswer().orElseThrow()) {
      case YES -> describeSample() + " " + describeBound();
      case NOT_YET ->
          Phrases.joinSentences(describeSample(), describeBound(), describeMissingEvidence());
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
    return "%s lost %s%s%s"
        .formatted(
            view.formatLabel(),
            Phrases.formatLoss(totals, unit),
            totals.countConclusive() == 0 ? "" : " in " + Phrases.describeRounds(totals),
            remarks);
  }

  Block createBlock(List<Paragraph> causes, Map<String, ControlProof> controlProofs) {
    List<Paragraph> paragraphs = new ArrayList<>(List.of(Paragraph.of("", explainAnswer())));
    paragraphs.add(view.createSetupView().describeUnsafeReplication());
    paragraphs.addAll(causes);
    paragraphs.add(Paragraph.of("Caveat", describeCaveats(controlProofs)));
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

  private String describeCaveats(Map<String, ControlProof> controlProofs) {
    List<String> unproven =
        view.getProfile().rows().stream()
            .map(CampaignRow::formatFault)
            .distinct()
            .filter(fault -> controlProofs.get(fault) != ControlProof.PROVEN)
            .toList();
    int uncountedCount = view.getProfile().totals().uncountedFaults();
    return Phrases.joinSentences(
        uncountedCount == 0
            ? ""
            : formatCount(uncountedCount, "injected fault") + " went uncounted.",
        unproven.isEmpty() || view.findAnswer().orElseThrow() == Answer.NO
            ? ""
            : "No profile has shown that " + String.join(", ", unproven) + " can lose writes.");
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

  private String describeMissingEvidence() {
    List<String> unknownSettings = view.getServers().listUnknownSettings();
    if (!unknownSettings.isEmpty()) {
      return "The servers did not report "
          + String.join(", ", unknownSettings)
          + ", and a yes requires every setting to be known.";
    }
    ProfileSummary profile = view.getProfile();
    AnswerRules rules = view.getForecast().rules();
    if (rules.runsAsync(profile)) {
      return "Its primary waits for no replica, which rules out a yes.";
    }
    if (!rules.canReachYes(profile)) {
      return Phrases.joinSentences(
          "The findings rule out a yes, and further nights do not change that.",
          describeBlockingVariants(rules.listBlockingVariants(profile)));
    }
    return Phrases.joinSentences(
        rules.listFindings(profile).isEmpty()
            ? ""
            : "The evidence is incomplete; see the findings.",
        rules.awaitsPendingTrial(profile)
            ? "An unfinished attempt may have found a loss, so a yes needs the campaign's end; continue a killed one with --resume and the build that ran it."
            : "",
        profile.hasLegacyFormat() ? "Recordings of formats 1 to 7 never support a yes." : "",
        describeForecast());
  }

  private static String describeBlockingVariants(List<ProfileSummary> variants) {
    return variants.isEmpty()
        ? ""
        : variants.stream()
            .map(variant -> "variant " + variant.variant())
            .collect(
                Collectors.joining(
                    " and of ",
                    "A finding of ",
                    " may have hit these servers; if you have repaired them since, omit the earlier nights from the report."));
  }

  private String describeForecast() {
    EvidenceForecast forecast = view.getForecast();
    Long nightCount = forecast.countNightsNeeded();
    if (nightCount == null) {
      List<String> faults = forecast.listFaultsWithoutEvidence();
      return faults.isEmpty()
          ? "A yes needs failovers, and every conclusive round was a recovery."
          : "A bound or forecast needs a conclusive round of " + String.join(", ", faults) + ".";
    }
    long recoveryCount = forecast.countRecoveriesNeeded();
    return nightCount == 0
        ? ""
        : "A yes needs at most %s, which takes %s%s, or %s of this campaign%s."
            .formatted(
                Phrases.formatPercent(view.getTargetBound()),
                formatCount(forecast.countRoundsNeeded() - recoveryCount, "more clean failover"),
                recoveryCount == 0 ? "" : " and " + Phrases.describeSamples(0, recoveryCount),
                formatCount(nightCount, "more night"),
                view.getProfile().rows().stream().anyMatch(row -> row.repeatedSeeds() > 0)
                    ? " with new seeds"
                    : "");
  }

  /** Returns empty unless every fault has a bound. */
  private Optional<String> formatHighestBound(Function<CampaignRow, @Nullable Double> accessor) {
    double highest = 0;
    for (CampaignRow row : view.getProfile().rows()) {
      Double bound = accessor.apply(row);
      if (bound == null) {
        return Optional.empty();
      }
      highest = Math.max(highest, bound);
    }
    return Optional.of(Phrases.formatPercent(highest));
  }
}
