package org.lossmeter.rules.campaign;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Continuation;
import org.lossmeter.result.Counts;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;

/** Decides what a campaign takes from one attempt, so that a rerun hides nothing. */
public final class AttemptRules {

  private AttemptRules() {}

  public static AttemptEvidence assessAttempt(TrialResult result, @Nullable Long measuredRate) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    Invalidity invalidity = trial.invalidity();
    Observations observed = trial.observations();
    // An invalid attempt's observations may be incomplete, so they only show that a fault began.
    boolean faultBegan =
        (invalidity == null ? observed == null : !invalidity.beforeFault())
            || (observed != null && observed.hasFaultBegun());
    boolean stoppedByHarness = wasStoppedByHarness(result);
    int plannedCount = trial.countPlannedRounds();
    RoundTally rounds =
        result.verdict() == Verdict.INVALID
            ? SampleRules.tallyFindings(plannedCount, result, stoppedByHarness)
            : SampleRules.tallyRounds(
                plannedCount, result.rounds(), round -> SampleRules.classifyRound(result, round));
    AttemptEvidence evidence =
        AttemptEvidence.of(result, faultBegan, stoppedByHarness, rounds, measuredRate);
    return evidence.withFinishedPart(findFinishedPart(result, evidence));
  }

  public static boolean wasStoppedByHarness(TrialResult result) {
    Invalidity invalidity = Objects.requireNonNull(result.trial()).invalidity();
    return (invalidity != null && invalidity.cause() != null)
        || result.reasons().contains(Reason.LEDGER_MAJORITY_LOST);
  }

  /** A valid attempt also has one if its rounds ended early. */
  private static @Nullable FinishedPart findFinishedPart(
      TrialResult result, AttemptEvidence evidence) {
    List<Round> finished = result.keptRounds();
    boolean usesRerun = false;
    Observations observed = Objects.requireNonNull(result.trial()).observations();
    if (result.verdict() != Verdict.INVALID && observed != null) {
      usesRerun =
          !observed.interrupted()
              && !SampleRules.wasDisturbedByMachine(
                  result, result.rounds().get(result.rounds().size() - 1));
      finished =
          result.rounds().stream()
              .filter(round -> round.number() <= observed.rounds().size())
              .filter(round -> observed.getRound(round.number()).findFirstInjection().isPresent())
              .filter(
                  round ->
                      round.verdict().isConclusive()
                          || !SampleRules.wasDisturbedByMachine(result, round))
              .toList();
      if (usesRerun && (observed.earlyEnd() == null || !isContinuable(evidence, finished))) {
        return null;
      }
    }
    // An unread round that found a loss is conclusive, so its repetition would count twice.
    int unreadLossCount =
        Lists.countMatches(
            result.roundFindings(), round -> !round.finished() && round.lossBounds().lower() > 0);
    return finished.isEmpty()
        ? null
        : new FinishedPart(
            finished.size() + unreadLossCount,
            finished.stream()
                .flatMap(round -> Stream.ofNullable(round.counts()))
                .reduce(Counts.ZERO, Counts::add),
            usesRerun);
  }

  /** Returns whether the attempt found nothing, and its remaining rounds can complete the trial. */
  private static boolean isContinuable(AttemptEvidence evidence, List<Round> finished) {
    RoundTally rounds = evidence.rounds();
    int plannedCount = evidence.describeOrigin().plannedRounds();
    int inconclusiveCount = Lists.countMatches(finished, round -> !round.verdict().isConclusive());
    return rounds.withLoss() + rounds.unresolved() == 0
        && finished.size() < rounds.planned()
        && AttemptChain.isSufficient(plannedCount - inconclusiveCount, plannedCount);
  }

  /** Returns whether the attempt found a loss, or enough of its own rounds are conclusive. */
  public static boolean isComplete(AttemptSummary attempt) {
    AttemptEvidence evidence = attempt.evidence();
    return new AttemptChain(
            new Continuation(evidence.seed(), evidence.rounds().planned()), List.of(attempt))
        .isComplete();
  }

  /** Returns whether the attempt's rounds have verdicts, so that they can be evidence of safety. */
  static boolean hasJudgedRounds(AttemptSummary attempt) {
    return attempt.verdict() != Verdict.INVALID || attempt.evidence().finishedPart() != null;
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

  /**
   * Returns whether the attempt's downtime and latency count. A fault without a failover is rerun,
   * but its downtime is the database's, and often the longest.
   */
  public static boolean countsForTimings(AttemptSummary attempt) {
    return !isReplaceable(attempt)
        || (hasJudgedRounds(attempt)
            && attempt.evidence().faultBegan()
            && attempt.reasons().contains(Reason.NO_FAILOVER));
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
    boolean nonExempt = isUncountedFault(attempt) && !evidence.stoppedByHarness();
    return evidence.rounds().unresolved() + (nonExempt ? 1 : 0);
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
