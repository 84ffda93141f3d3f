package org.lossmeter.rules.campaign;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.Reason;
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
        attempts.stream().filter(RowRules::addsToTotals).toList(),
        Lists.countMatches(attempts, AttemptRules::isUnresolved),
        attempts.stream().mapToInt(AttemptRules::countUnresolvedRounds).sum(),
        Lists.countMatches(attempts, AttemptRules::isUncountedFault));
  }

  /** A clean attempt of formats 1 to 6 is no evidence, but no rerun replaces its counts. */
  private static boolean addsToTotals(AttemptSummary attempt) {
    return !AttemptRules.isReplaceable(attempt) || attempt.reasons().contains(Reason.LEGACY_FORMAT);
  }

  /** The uncovered rounds of {@code sharedAttempts}, of other variants, count as losses too. */
  static CampaignRow createRow(
      RowKey key,
      List<TrialSummary> trials,
      List<AttemptSummary> sharedAttempts,
      double correlation) {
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
        computeBound(sampleRounds(trials, totals.countWithLoss() + assumedCount), correlation),
        computeBound(
            sampleFailovers(trials, totals.failoversWithLoss() + assumedCount), correlation),
        computeBound(sampleTrials(trials, sharedAttempts.size()), /* correlation= */ 0),
        sharedCount);
  }

  /** Returns the clean rounds that count in the bound of the row of {@code trials}. */
  static RoundSample sampleRounds(List<TrialSummary> trials, int eventCount) {
    return new RoundSample(countOncePerSeed(trials, RowRules::countCleanRounds), eventCount);
  }

  /** Like {@link #sampleRounds}, without the recoveries. */
  static RoundSample sampleFailovers(List<TrialSummary> trials, int eventCount) {
    return new RoundSample(
        countOncePerSeed(trials, attempt -> attempt.evidence().rounds().countCleanFailovers()),
        eventCount);
  }

  /** Takes each whole attempt as one round. */
  private static RoundSample sampleTrials(List<TrialSummary> trials, int sharedAttemptCount) {
    return new RoundSample(
        countOncePerSeed(
            trials,
            attempt -> AttemptRules.isComplete(attempt) && !mayHaveLostWrites(attempt) ? 1 : 0),
        Lists.countMatches(TrialSummary.listAttempts(trials), RowRules::mayHaveLostWrites)
            + sharedAttemptCount);
  }

  /**
   * Attempts with one seed draw the same rounds, so only the largest is evidence against loss. An
   * attempt without a clean round gets no element.
   */
  private static List<Integer> countOncePerSeed(
      List<TrialSummary> trials, ToIntFunction<AttemptSummary> counter) {
    Map<Long, Integer> countsBySeed = new LinkedHashMap<>();
    for (AttemptSummary attempt : TrialSummary.listAttempts(trials)) {
      if (countCleanRounds(attempt) > 0) {
        countsBySeed.merge(attempt.evidence().seed(), counter.applyAsInt(attempt), Math::max);
      }
    }
    return List.copyOf(countsBySeed.values());
  }

  private static int countCleanRounds(AttemptSummary attempt) {
    return attempt.evidence().rounds().countClean();
  }

  private static boolean mayHaveLostWrites(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return rounds.withLoss() > 0 || rounds.uncovered() > 0 || AttemptRules.isUnresolved(attempt);
  }

  private static @Nullable Double computeBound(RoundSample sample, double correlation) {
    return sample.countCleanRounds() + sample.eventCount() == 0
        ? null
        : ConfidenceBound.computeUpperBound(sample, correlation);
  }
}
