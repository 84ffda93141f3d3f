package org.lossmeter.report.campaign;

import org.jspecify.annotations.Nullable;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AnswerRules;
import org.lossmeter.rules.campaign.ConfidenceBound;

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
    if (!rules.canReachYes(profile)) {
      return null;
    }
    int cleanCount = profile.hasLegacyFormat() ? 0 : row.totals().countConclusive();
    return countFailoversNeeded(0, cleanCount, rules.targetBound());
  }

  /**
   * Returns how many more campaigns of the mean size so far hold the rounds that each row needs.
   */
  public @Nullable Long countNightsNeeded() {
    int campaignCount = TrialSummary.listCampaignIds(profile.trials()).size();
    long nightCount = 0;
    for (CampaignRow row : profile.rows()) {
      Long roundCount = countRoundsNeeded(row);
      if (roundCount == null) {
        return null;
      }
      long plannedCount = Math.max(1L, row.totals().plannedTrials()) * row.roundsPerTrial();
      nightCount =
          Math.max(nightCount, (roundCount * campaignCount + plannedCount - 1) / plannedCount);
    }
    return nightCount;
  }
}
