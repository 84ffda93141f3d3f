package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.Threshold;
import org.lossmeter.result.ThresholdCheck;
import org.lossmeter.result.TrialSummary;

/** Checks limits on downtime and latency. A limit needs a measurement under every fault. */
public final class ThresholdRules {
  private ThresholdRules() {}

  /** Returns one check for each profile under test and each of {@code thresholds}. */
  public static List<ThresholdCheck> checkThresholds(
      List<ProfileSummary> profiles, List<Threshold> thresholds) {
    return profiles.stream()
        .filter(ProfileSummary::isUnderTest)
        .flatMap(profile -> thresholds.stream().map(threshold -> checkProfile(profile, threshold)))
        .toList();
  }

  private static ThresholdCheck checkProfile(ProfileSummary profile, Threshold threshold) {
    return profile.rows().stream()
        .map(row -> checkRow(row, profile.listTrials(row), threshold))
        .max(
            Comparator.comparing(ThresholdCheck::passed)
                .reversed()
                .thenComparing(
                    ThresholdCheck::valueMicros, Comparator.nullsFirst(Comparator.naturalOrder())))
        .orElseThrow();
  }

  /** A round whose acks never resumed exceeds every limit on downtime. */
  private static ThresholdCheck checkRow(
      CampaignRow row, List<TrialSummary> trials, Threshold threshold) {
    List<Long> values = new ArrayList<>();
    for (AttemptSummary attempt : TrialSummary.listAttempts(trials)) {
      if (AttemptRules.countsForTimings(attempt)) {
        values.addAll(threshold.metric().listValues(attempt.diagnosis()));
        if (threshold.metric() == RoundMetric.DOWNTIME) {
          attempt
              .diagnosis()
              .unrecoveredRounds()
              .forEach(round -> values.add(ThresholdCheck.UNBOUNDED));
        }
      }
    }
    if (values.isEmpty()) {
      return new ThresholdCheck(threshold, row, null, /* passed= */ false);
    }
    long value =
        Percentiles.getPercentile(
            values.stream().mapToLong(Long::longValue).sorted().toArray(), threshold.percentile());
    return new ThresholdCheck(threshold, row, value, value <= threshold.limitMicros());
  }
}
