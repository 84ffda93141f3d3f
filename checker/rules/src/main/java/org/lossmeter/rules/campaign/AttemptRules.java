package org.lossmeter.rules.campaign;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;

/** Decides what a campaign takes from one attempt, so that a rerun hides nothing. */
public final class AttemptRules {
  private static final int MIN_CONCLUSIVE_PERCENT = 90;

  private AttemptRules() {}

  public static AttemptEvidence assessAttempt(TrialResult result, @Nullable Long measuredRate) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    Invalidity invalidity = trial.invalidity();
    Observations observed = trial.observations();
    // An invalid attempt's observations may be incomplete, so they only show that a fault began.
    boolean faultBegan =
        (invalidity == null ? observed == null : !invalidity.beforeFault())
            || (observed != null && observed.hasFaultBegun());
    boolean stoppedByHarness =
        (invalidity != null && invalidity.cause() != null)
            || result.reasons().contains(Reason.LEDGER_MAJORITY_LOST);
    int plannedCount = trial.countPlannedRounds();
    RoundTally rounds =
        result.verdict() == Verdict.INVALID
            ? SampleRules.tallyFindings(plannedCount, result, stoppedByHarness)
            : SampleRules.tallyRounds(
                plannedCount, result.rounds(), round -> SampleRules.classifyRound(result, round));
    return AttemptEvidence.of(result, faultBegan, stoppedByHarness, rounds, measuredRate);
  }

  /**
   * Returns whether the attempt's trial needs no rerun. A loss decides a profile under test even in
   * an invalid attempt, but only a valid one passes a control or a calibration.
   */
  public static boolean completesTrial(AttemptSummary attempt, Expectation expectation) {
    return isComplete(attempt)
        || (expectation == Expectation.ZERO_LOSS && attempt.evidence().rounds().withLoss() > 0);
  }

  /** Returns whether the attempt is valid, and found a loss or has enough conclusive rounds. */
  public static boolean isComplete(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return attempt.verdict().isConclusive()
        || (attempt.verdict() == Verdict.INCONCLUSIVE
            && !attempt.evidence().interrupted()
            && rounds.conclusive() * 100L >= (long) rounds.planned() * MIN_CONCLUSIVE_PERCENT);
  }

  /** Returns whether the attempt found no loss, but rules out a yes whatever a rerun finds. */
  public static boolean isUnresolved(AttemptSummary attempt) {
    return attempt.evidence().rounds().withLoss() == 0 && countUnresolvedRounds(attempt) > 0;
  }

  /** Returns whether the attempt holds no evidence for or against loss. */
  public static boolean isReplaceable(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return rounds.conclusive() == 0 && rounds.uncovered() == 0 && !isUnresolved(attempt);
  }

  /** Returns whether a valid attempt ended before its fault, and found nothing. */
  public static boolean isEmptyBeforeFault(AttemptSummary attempt) {
    return !attempt.evidence().faultBegan()
        && LossBounds.ZERO.equals(attempt.lossBounds())
        && isReplaceable(attempt);
  }

  /** Includes the round in which an invalid attempt ended, unless the harness stopped it. */
  static int countUnresolvedRounds(AttemptSummary attempt) {
    AttemptEvidence evidence = attempt.evidence();
    boolean unexcused = isUncountedFault(attempt) && !evidence.stoppedByHarness();
    return evidence.rounds().unresolved() + (unexcused ? 1 : 0);
  }

  /** Returns whether a fault may have been injected and its loss was never counted. */
  static boolean isUncountedFault(AttemptSummary attempt) {
    return attempt.counts() == null && attempt.evidence().faultBegan();
  }

  /** Returns whether a query of a new primary failed to return an acknowledged write. */
  public static boolean hasMissingAck(AttemptSummary attempt) {
    Counts counts = attempt.counts();
    LossBounds roundLoss = attempt.evidence().roundLoss();
    return (counts != null && counts.lost() + counts.acknowledgedLogOnly() > 0)
        || (roundLoss != null && roundLoss.lower() > 0)
        || attempt.evidence().roundLogOnlyAcks() > 0;
  }

  /** Returns whether the attempt lost writes, and only in rounds with an unplanned fault. */
  public static boolean hasUnplannedLoss(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return rounds.withLoss() > 0 && rounds.withLoss() == rounds.unplannedLosses();
  }
}
