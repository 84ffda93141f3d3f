package org.lossmeter.rules.campaign;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.RowKey;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;

/** Counts the evidence of a row. Only a conclusive round is evidence against loss. */
public final class RowRules {

  private RowRules() {}

  public static CampaignTotals sumTrials(List<TrialSummary> trials) {
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    List<AttemptSummary> counted =
        attempts.stream().filter(attempt -> !AttemptRules.isReplaceable(attempt)).toList();
    int unresolvedCount = Lists.countMatches(attempts, AttemptRules::isUnresolved);
    int uncountedCount = Lists.countMatches(attempts, AttemptRules::isUncountedFault);
    return CampaignTotals.sumAttempts(trials, counted, unresolvedCount, uncountedCount);
  }

  /** Each unresolved round, and each unresolved attempt without one, counts as a loss. */
  static CampaignRow createRow(RowKey key, List<TrialSummary> trials) {
    CampaignTotals totals = sumTrials(trials);
    int unresolved = 0;
    int suspectTrials = 0;
    int cleanTrials = 0;
    for (AttemptSummary attempt : TrialSummary.listAttempts(trials)) {
      boolean isUnresolved = AttemptRules.isUnresolved(attempt);
      unresolved += Math.max(attempt.evidence().rounds().unresolved(), isUnresolved ? 1 : 0);
      if (isUnresolved || attempt.verdict() == Verdict.LOSS) {
        suspectTrials++;
      } else if (AttemptRules.isComplete(attempt)) {
        cleanTrials++;
      }
    }
    LossBounds bounds = totals.roundLoss();
    if (totals.counts() != null) {
      bounds = VerdictRules.computeLossBounds(totals.counts()).add(bounds);
    }
    // An unplanned row holds only losses, and so is no sample.
    if (totals.countConclusive() == 0 || key.unplanned()) {
      return key.createRow(trials, totals, bounds, null, null, null);
    }
    int cleanRounds = totals.countConclusive() - totals.countWithLoss();
    int cleanFailovers = totals.failovers() - totals.failoversWithLoss();
    Double roundBound = computeBound(totals.countWithLoss() + unresolved, cleanRounds);
    Double failoverBound = computeBound(totals.failoversWithLoss() + unresolved, cleanFailovers);
    Double trialBound = computeBound(suspectTrials, cleanTrials);
    return key.createRow(trials, totals, bounds, roundBound, failoverBound, trialBound);
  }

  private static @Nullable Double computeBound(int lossCount, int cleanCount) {
    long sampleCount = (long) lossCount + cleanCount;
    return sampleCount == 0 ? null : ConfidenceBound.computeUpperBound(lossCount, sampleCount);
  }
}
