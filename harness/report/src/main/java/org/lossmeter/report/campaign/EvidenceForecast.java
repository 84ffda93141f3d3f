package org.lossmeter.report.campaign;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AnswerRules;
import org.lossmeter.rules.campaign.ConfidenceBound;
import org.lossmeter.rules.campaign.RowRules;

/** Estimates the further evidence that a yes needs. No verdict or answer depends on it. */
public record EvidenceForecast(AnswerRules rules, ProfileSummary profile) {

  /** Returns how many more failovers without loss bring the bound to {@code target} or below. */
  public static long countFailoversNeeded(long failoversWithLoss, long failovers, double target) {
    long high = 1;
    while (ConfidenceBound.computeUpperBound(failoversWithLoss, failovers + high) > target) {
      high *= 2;
    }
    long low = 0;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (ConfidenceBound.computeUpperBound(failoversWithLoss, failovers + middle) > target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the further clean rounds that {@code row} needs, or null if no number gives a yes. */
  public @Nullable Long countRoundsNeeded(CampaignRow row) {
    return rules.canReachYes(profile)
        ? countSamplesNeeded(row, RowRules.countCleanRounds(listTrials(row)))
        : null;
  }

  /** Returns the further clean rounds that all rows need. */
  public long countRoundsNeeded() {
    return profile.rows().stream().mapToLong(this::forecastRounds).sum();
  }

  /** Returns how many of those rounds are recoveries, at each row's share so far. */
  public long countRecoveriesNeeded() {
    return profile.rows().stream()
        .mapToLong(
            row ->
                forecastRounds(row)
                    * row.totals().recoveries()
                    / Math.max(1, row.totals().countConclusive()))
        .sum();
  }

  public List<String> listFaultsWithoutEvidence() {
    return profile.rows().stream()
        .filter(row -> row.totals().countConclusive() == 0)
        .map(CampaignRow::formatFault)
        .distinct()
        .toList();
  }

  /**
   * Returns how many more campaigns give each row the rounds that it needs, at the conclusive
   * rounds per trial so far; null if a row has none, or the profile has no failover.
   */
  public @Nullable Long countNightsNeeded() {
    if (!rules.canReachYes(profile)
        || profile.totals().failovers() == 0
        || !listFaultsWithoutEvidence().isEmpty()) {
      return null;
    }
    return profile.rows().stream()
        .mapToLong(row -> countNights(row, forecastRounds(row)))
        .max()
        .orElseThrow();
  }

  /** One fault must meet the target by failovers alone; the one that gets there first is chosen. */
  private long forecastRounds(CampaignRow row) {
    boolean providesFailovers =
        profile.rows().stream()
            .filter(candidate -> candidate.totals().failovers() > 0)
            .min(
                Comparator.comparingLong(
                        (CampaignRow candidate) ->
                            countNights(candidate, countRoundsForFailovers(candidate)))
                    .thenComparingLong(this::countRoundsForFailovers))
            .equals(Optional.of(row));
    return providesFailovers
        ? countRoundsForFailovers(row)
        : countSamplesNeeded(row, RowRules.countCleanRounds(listTrials(row)));
  }

  private long countRoundsForFailovers(CampaignRow row) {
    CampaignTotals totals = row.totals();
    return divideRoundingUp(
        countSamplesNeeded(row, RowRules.countCleanFailovers(listTrials(row)))
            * totals.countConclusive(),
        totals.failovers());
  }

  private long countSamplesNeeded(CampaignRow row, int cleanCount) {
    long lossCount = row.countAssumedLosses();
    return profile.hasLegacyFormat()
        ? countFailoversNeeded(0, 0, rules.targetBound())
        : countFailoversNeeded(lossCount, lossCount + cleanCount, rules.targetBound());
  }

  private long countNights(CampaignRow row, long roundCount) {
    long startedCount =
        listTrials(row).stream().filter(trial -> !trial.attempts().isEmpty()).count();
    // A later night is expected to skip as many trials as those that have ended.
    long expectedCount =
        listTrials(row).stream()
            .filter(trial -> trial.pending() || !trial.attempts().isEmpty())
            .count();
    return divideRoundingUp(
        roundCount * startedCount * TrialSummary.listCampaignIds(profile.trials()).size(),
        Math.max(1L, expectedCount) * row.totals().countConclusive());
  }

  private List<TrialSummary> listTrials(CampaignRow row) {
    return profile.trials().stream()
        .filter(trial -> trial.settingsDigest().equals(row.settingsDigest()))
        .toList();
  }

  private static long divideRoundingUp(long dividend, long divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
