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
        &&
        // Servers report a quorum without its parenthesized list of nodes.
        overrides.stream()
            .allMatch(
                override ->
                    RecordedSettings.isInForce(override.replaceFirst(" \\(.*", ""), values));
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
    List<String> others = listOtherDifferences(fixed);
    return "Profile %s has %s, and lost %s in %s of %s. Median downtime goes from %s to %s, which includes any time that the fault itself blocks writes. %s%s"
        .formatted(
            fixed.getName(),
            overrides.size() == 1 ? "that setting" : "those settings",
            Phrases.formatBounds(
                attempts.stream()
                    .map(ProfileView::sumLossBounds)
                    .reduce(LossBounds.ZERO, LossBounds::add)),
            Numbers.formatCount(
                attempts.stream()
                    .mapToInt(attempt -> attempt.evidence().rounds().conclusive())
                    .sum(),
                "round"),
            String.join(", ", shared),
            Timings.ofAttempts(listAttempts(losing, shared))
                .formatDowntime(Timings.Distribution::p50),
            Timings.ofAttempts(attempts).formatDowntime(Timings.Distribution::p50),
            compareLatency(losing.computeTimings(), fixed.computeTimings()),
            others.isEmpty()
                ? ""
                : " That profile also differs in " + String.join(", ", others) + ".");
  }

  /** Latency is measured before the fault, so all of a profile's rounds are samples of it. */
  private static String compareLatency(Timings before, Timings after) {
    Timings.Distribution from = before.steadyLatencyP50Micros();
    Timings.Distribution to = after.steadyLatencyP50Micros();
    if (from == null || to == null) {
      return "Latency was not measured.";
    }
    return "Median latency goes from %s to %s%s."
        .formatted(
            Numbers.formatMicros(from.p50()),
            Numbers.formatMicros(to.p50()),
            to.min() <= from.p90() && from.min() <= to.p90()
                ? ", but the two profiles' rounds overlap, so that may be noise"
                : "");
  }

  private static List<AttemptSummary> listAttempts(ProfileView view, List<String> selectedFaults) {
    return TrialSummary.listAttempts(
        view.getProfile().trials().stream()
            .filter(trial -> selectedFaults.contains(trial.fault()))
            .toList());
  }
}
