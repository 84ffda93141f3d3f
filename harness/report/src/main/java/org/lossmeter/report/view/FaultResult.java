package org.lossmeter.report.view;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.campaign.AttemptRules;

/** One profile's result under one fault. */
public record FaultResult(ProfileView profile, CampaignRow row) {
  static final List<String> NOTES =
      List.of(
          "A write is lost if a client received its ack and the new primary lacks it. A profile is one configuration of the database. A control is a profile that is meant to lose writes, which shows that the fault can expose loss.",
          "Risk is the 95% upper bound on the chance that one injection of the fault, called a round, loses any write.");

  /** Returns the results grouped by fault, each group in the order of {@code profiles}. */
  public static List<FaultResult> listResults(List<ProfileView> profiles) {
    return profiles.stream()
        .flatMap(view -> view.getProfile().rows().stream().map(row -> new FaultResult(view, row)))
        .collect(
            Collectors.groupingBy(
                FaultResult::formatFault, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  static Table tabulateResults(List<FaultResult> results) {
    return new Table.Builder<>(results)
        .addText("Fault", FaultResult::formatFault)
        .addText("Profile", result -> result.profile.formatLabel())
        .addText("Writes", FaultResult::describeLoss)
        .addNumbers("Risk", result -> result.formatRisk().orElse(Table.NO_VALUE))
        .addNumbers(
            "Median downtime",
            result -> result.computeTimings().formatDowntime(Timings.Distribution::p50))
        .build();
  }

  public String formatFault() {
    return Phrases.describeFault(row);
  }

  public String describeLoss() {
    return Phrases.describeLoss(row.totals())
        + (hasOnlyPlantedLosses(profile.listTrials(row)) ? ", as planted" : "");
  }

  /** Returns whether {@code trials} lost writes, and a calibration had planted each of them. */
  static boolean hasOnlyPlantedLosses(List<TrialSummary> trials) {
    List<AttemptSummary> losses =
        TrialSummary.listAttempts(trials).stream().filter(AttemptRules::hasMissingAck).toList();
    return !losses.isEmpty()
        && losses.stream()
            .map(AttemptSummary::calibration)
            .allMatch(outcome -> outcome != null && outcome.unplantedLost() == 0);
  }

  /** Returns empty after a loss, or without a conclusive round. */
  public Optional<String> formatRisk() {
    return Optional.ofNullable(row.lossProbabilityBound())
        .filter(bound -> !hasMissingAck())
        .map(Phrases::formatPercent);
  }

  public LossBounds getBounds() {
    return Objects.requireNonNullElse(row.lossBounds(), LossBounds.ZERO);
  }

  /** Returns the worst first. */
  public List<AttemptEntry> listAttempts() {
    return AttemptEntry.listEntries(profile.listTrials(row)).stream()
        .sorted(AttemptEntry.WORST_FIRST)
        .toList();
  }

  /** Returns the CSS class. Only the answer yes is green. */
  public String getStyle() {
    if (hasMissingAck()) {
      return AttemptEntry.getLossStyle(row.expectation());
    }
    if (row.totals().countConclusive() == 0
        || row.totals().unresolvedAttempts() > 0
        || getBounds().upper() > 0) {
      return Verdict.INCONCLUSIVE.getLabel();
    }
    return profile.findAnswer().filter(Answer.YES::equals).map(Answer::getLabel).orElse("neutral");
  }

  Timings computeTimings() {
    return profile.computeTimings(row);
  }

  private boolean hasMissingAck() {
    return TrialSummary.listAttempts(profile.listTrials(row)).stream()
        .anyMatch(AttemptRules::hasMissingAck);
  }
}
