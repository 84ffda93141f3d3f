package org.lossmeter.rules.campaign;

import java.util.List;
import java.util.function.ToLongFunction;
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
    return new RoundSample(countPerChain(trials, RowRules::countCleanRounds), eventCount);
  }

  /** Like {@link #sampleRounds}, without the recoveries. */
  static RoundSample sampleFailovers(List<TrialSummary> trials, int eventCount) {
    return new RoundSample(
        countPerChain(trials, attempt -> attempt.evidence().rounds().countCleanFailovers()),
        eventCount);
  }

  /** Takes each whole attempt, with its continuations, as one round. */
  private static RoundSample sampleTrials(List<TrialSummary> trials, int sharedAttemptCount) {
    return new RoundSample(
        listCleanChains(trials).stream().map(chain -> isCleanTrial(chain) ? 1 : 0).toList(),
        Lists.countMatches(TrialSummary.listAttempts(trials), RowRules::mayHaveLostWrites)
            + sharedAttemptCount);
  }

  /**
   * The rounds of a continuation may be correlated with those of the attempt that it continues, so
   * both form one element. A chain without a clean round gets none.
   */
  private static List<Integer> countPerChain(
      List<TrialSummary> trials, ToLongFunction<AttemptSummary> counter) {
    return listCleanChains(trials).stream()
        .map(chain -> (int) AttemptChain.sumOncePerSeed(chain.attempts(), counter))
        .toList();
  }

  /** Of several attempts with one seed, the clean one is the sample and the other an event. */
  private static boolean isCleanTrial(AttemptChain chain) {
    List<AttemptSummary> clean =
        chain.attempts().stream().filter(attempt -> !mayHaveLostWrites(attempt)).toList();
    return new AttemptChain(chain.origin(), clean).isComplete()
        && AttemptChain.sumOncePerSeed(clean, attempt -> 1)
            == AttemptChain.sumOncePerSeed(chain.attempts(), attempt -> 1);
  }

  /** Chains of several campaigns that have one seed are the same sample. */
  private static List<AttemptChain> listCleanChains(List<TrialSummary> trials) {
    return AttemptChain.listChains(TrialSummary.listAttempts(trials)).stream()
        .filter(
            chain -> chain.attempts().stream().anyMatch(attempt -> countCleanRounds(attempt) > 0))
        .toList();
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
