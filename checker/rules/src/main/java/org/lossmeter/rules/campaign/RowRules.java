package org.lossmeter.rules.campaign;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.RowKey;
import org.lossmeter.result.TrialSummary;

/** Counts the evidence of a row. Only a conclusive round is evidence against loss. */
public final class RowRules {
  private RowRules() {}

  public static CampaignTotals sumTrials(List<TrialSummary> trials) {
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    return CampaignTotals.sumAttempts(
        trials,
        attempts.stream().filter(attempt -> !AttemptRules.isReplaceable(attempt)).toList(),
        Lists.countMatches(attempts, AttemptRules::isUnresolved),
        attempts.stream().mapToInt(AttemptRules::countUnresolvedRounds).sum(),
        Lists.countMatches(attempts, AttemptRules::isUncountedFault));
  }

  static CampaignRow createRow(RowKey key, List<TrialSummary> trials) {
    CampaignTotals totals = sumTrials(trials);
    // An unplanned row holds only losses, and so is no sample.
    if (totals.countConclusive() == 0 || key.unplanned()) {
      return key.createRow(trials, totals, null, null, null);
    }
    return key.createRow(
        trials,
        totals,
        computeBound(
            totals.countWithLoss() + totals.countAssumedLosses(),
            totals.countConclusive() - totals.countWithLoss()),
        computeBound(
            totals.failoversWithLoss() + totals.countAssumedLosses(),
            totals.failovers() - totals.failoversWithLoss()),
        computeTrialBound(TrialSummary.listAttempts(trials)));
  }

  private static @Nullable Double computeTrialBound(List<AttemptSummary> attempts) {
    return computeBound(
        Lists.countMatches(attempts, RowRules::mayHaveLostWrites),
        Lists.countMatches(
            attempts, attempt -> AttemptRules.isComplete(attempt) && !mayHaveLostWrites(attempt)));
  }

  private static boolean mayHaveLostWrites(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return rounds.withLoss() > 0 || rounds.uncovered() > 0 || AttemptRules.isUnresolved(attempt);
  }

  private static @Nullable Double computeBound(int lossCount, int cleanCount) {
    long sampleCount = (long) lossCount + cleanCount;
    return sampleCount == 0 ? null : ConfidenceBound.computeUpperBound(lossCount, sampleCount);
  }
}
