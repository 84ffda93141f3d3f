package org.lossmeter.rules.campaign;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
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

  /** The uncovered rounds of {@code sharedAttempts}, of other variants, count as losses too. */
  static CampaignRow createRow(
      RowKey key, List<TrialSummary> trials, List<AttemptSummary> sharedAttempts) {
    CampaignTotals totals = sumTrials(trials);
    // An unplanned row holds only losses, and so is no sample.
    if (totals.countConclusive() == 0 || key.unplanned()) {
      return key.createRow(trials, totals, null, null, null, 0);
    }
    int sharedCount =
        sharedAttempts.stream().mapToInt(attempt -> attempt.evidence().rounds().uncovered()).sum();
    int assumedCount = totals.countAssumedLosses() + sharedCount;
    return key.createRow(
        trials,
        totals,
        computeBound(totals.countWithLoss() + assumedCount, countCleanRounds(trials)),
        computeBound(totals.failoversWithLoss() + assumedCount, countCleanFailovers(trials)),
        computeTrialBound(trials, sharedAttempts.size()),
        sharedCount);
  }

  /** Returns the clean rounds that count in the bound of the row of {@code trials}. */
  public static int countCleanRounds(List<TrialSummary> trials) {
    return sumOncePerSeed(trials, attempt -> attempt.evidence().rounds().countClean());
  }

  /** Like {@link #countCleanRounds}, without the recoveries. */
  public static int countCleanFailovers(List<TrialSummary> trials) {
    return sumOncePerSeed(trials, attempt -> attempt.evidence().rounds().countCleanFailovers());
  }

  /** Attempts with one seed draw the same rounds, so only the largest is evidence against loss. */
  private static int sumOncePerSeed(
      List<TrialSummary> trials, ToIntFunction<AttemptSummary> counter) {
    Map<Long, Integer> countsBySeed = new HashMap<>();
    for (AttemptSummary attempt : TrialSummary.listAttempts(trials)) {
      countsBySeed.merge(attempt.evidence().seed(), counter.applyAsInt(attempt), Math::max);
    }
    return countsBySeed.values().stream().mapToInt(Integer::intValue).sum();
  }

  private static @Nullable Double computeTrialBound(
      List<TrialSummary> trials, int sharedAttemptCount) {
    return computeBound(
        Lists.countMatches(TrialSummary.listAttempts(trials), RowRules::mayHaveLostWrites)
            + sharedAttemptCount,
        sumOncePerSeed(
            trials,
            attempt -> AttemptRules.isComplete(attempt) && !mayHaveLostWrites(attempt) ? 1 : 0));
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
