package org.lossmeter.report.view;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;

/**
 * Compares a profile that lost writes under {@code faults} with the most similar profile that has
 * the fix's {@code overrides}, under the faults that both ran.
 */
record FixCost(ProfileView losing, List<String> overrides, List<String> faults) {
  String describeCost(List<ProfileView> views) {
    return views.stream()
        .filter(this::hasFix)
        .min(Comparator.comparingInt(view -> listOtherDifferences(view).size()))
        .map(this::compareProfiles)
        .orElse(
            "Not measured, because no profile ran these faults with the fix. Add one, or compare the downtime and latency that the command prints.");
  }

  private boolean hasFix(ProfileView view) {
    Map<String, String> values = view.flattenSettings();
    view.getServers()
        .settings()
        .forEach(
            (name, reported) ->
                values.put("database.settings." + name, String.join(" or ", reported)));
    return view.getProfile().expectation() != Expectation.CALIBRATION
        && !listSharedFaults(view).isEmpty()
        && !listOtherDifferences(view).contains("database.type")
        && overrides.stream().allMatch(override -> RecordedSettings.isInForce(override, values));
  }

  private List<String> listSharedFaults(ProfileView view) {
    return view.getProfile().rows().stream()
        .filter(row -> row.totals().countConclusive() > 0)
        .map(CampaignRow::fault)
        .filter(faults::contains)
        .distinct()
        .toList();
  }

  private List<String> listOtherDifferences(ProfileView view) {
    Map<String, String> before = losing.flattenSettings();
    Map<String, String> after = view.flattenSettings();
    return Stream.concat(before.keySet().stream(), after.keySet().stream())
        .distinct()
        .filter(
            key -> !key.startsWith("fault.") && !Objects.equals(before.get(key), after.get(key)))
        .filter(key -> overrides.stream().noneMatch(override -> override.startsWith(key + "=")))
        .toList();
  }

  private String compareProfiles(ProfileView fixed) {
    List<String> shared = listSharedFaults(fixed);
    List<AttemptSummary> attempts = listAttempts(fixed, shared);
    Timings before = Timings.ofAttempts(listAttempts(losing, shared));
    Timings after = Timings.ofAttempts(attempts);
    List<String> others = listOtherDifferences(fixed);
    return "Profile %s has the fix, and lost %s under %s. Median latency goes from %s to %s, p99 latency from %s to %s, and median downtime from %s to %s, measured over %s with the fix.%s"
        .formatted(
            fixed.getName(),
            Phrases.formatBounds(
                attempts.stream()
                    .map(ProfileView::sumLossBounds)
                    .reduce(LossBounds.ZERO, LossBounds::add)),
            String.join(", ", shared),
            before.formatMedianLatency(Timings.Distribution::p50),
            after.formatMedianLatency(Timings.Distribution::p50),
            before.formatTailLatency(Timings.Distribution::p50),
            after.formatTailLatency(Timings.Distribution::p50),
            before.formatDowntime(Timings.Distribution::p50),
            after.formatDowntime(Timings.Distribution::p50),
            Numbers.formatCount(
                attempts.stream()
                    .mapToInt(attempt -> attempt.evidence().rounds().conclusive())
                    .sum(),
                "round"),
            others.isEmpty()
                ? ""
                : " That profile also differs in " + String.join(", ", others) + ".");
  }

  private static List<AttemptSummary> listAttempts(ProfileView view, List<String> selectedFaults) {
    return TrialSummary.listAttempts(
        view.getProfile().trials().stream()
            .filter(trial -> selectedFaults.contains(trial.fault()))
            .toList());
  }
}
