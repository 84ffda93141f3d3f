package org.lossmeter.rules.campaign;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.lossmeter.common.Lists;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Continuation;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.FinishedPart;
import org.lossmeter.result.Verdict;

/**
 * An attempt and its continuations, which share one trial's planned rounds. Together they are one
 * sample of the trial.
 *
 * @param attempts in the order in which they ran; the first may be missing after a rebuild
 */
public record AttemptChain(Continuation origin, List<AttemptSummary> attempts) {
  private static final int MIN_CONCLUSIVE_PERCENT = 90;

  /** Groups the {@code attempts} of one trial, in the order of each chain's first attempt. */
  public static List<AttemptChain> listChains(Collection<AttemptSummary> attempts) {
    return Lists.groupBy(List.copyOf(attempts), attempt -> attempt.evidence().describeOrigin())
        .entrySet()
        .stream()
        .map(group -> new AttemptChain(group.getKey(), group.getValue()))
        .toList();
  }

  /**
   * Returns whether the trial of {@code attempts} has a result. A loss decides a profile under test
   * in any attempt, but passes a control only in a round with a verdict.
   */
  public static boolean completesTrial(
      Collection<AttemptSummary> attempts, Expectation expectation) {
    return switch (expectation) {
      case ZERO_LOSS ->
          hasCompleteChain(attempts) || attempts.stream().anyMatch(AttemptChain::hasLoss);
      case LOSS -> hasCompleteChain(attempts);
      // Only a valid recording lists the planted writes.
      case CALIBRATION ->
          hasCompleteChain(
              attempts.stream().filter(attempt -> attempt.verdict() != Verdict.INVALID).toList());
    };
  }

  /** Returns the chain whose remaining rounds the next attempt of the trial runs, if any. */
  public static Optional<AttemptChain> findOpenChain(
      Collection<AttemptSummary> attempts, Expectation expectation) {
    List<AttemptChain> chains = listChains(attempts);
    return expectation == Expectation.CALIBRATION
            || chains.stream().anyMatch(chain -> !chain.isOpen() && chain.isComplete())
        ? Optional.empty()
        : chains.stream().filter(AttemptChain::isOpen).reduce((earlier, later) -> later);
  }

  /**
   * Returns whether a failed machine or an interruption ended {@code attempt} between its first
   * round and its last.
   */
  public static boolean leavesRounds(AttemptSummary attempt, Expectation expectation) {
    FinishedPart finished = attempt.evidence().finishedPart();
    return expectation != Expectation.CALIBRATION
        && finished != null
        && !finished.usesRerun()
        && finished.roundCount() < attempt.evidence().rounds().planned();
  }

  static boolean hasCompleteChain(Collection<AttemptSummary> attempts) {
    return listChains(attempts).stream().anyMatch(AttemptChain::isComplete);
  }

  public int countRemainingRounds() {
    return origin.plannedRounds() - (int) sumFinished(FinishedPart::roundCount);
  }

  public long countFinishedWrites() {
    return sumFinished(part -> part.counts().issued());
  }

  /** Returns whether rounds with a verdict found a loss, or enough of them are conclusive. */
  boolean isComplete() {
    List<AttemptSummary> judged = listJudgedAttempts();
    if (judged.isEmpty()) {
      return false;
    }
    AttemptSummary last = judged.get(judged.size() - 1);
    boolean interrupted =
        last.evidence().interrupted()
            && !last.verdict().isConclusive()
            && countRemainingRounds() > 0;
    long conclusiveCount =
        sumOncePerSeed(judged, attempt -> attempt.evidence().rounds().conclusive());
    return judged.stream().anyMatch(attempt -> hasLoss(attempt) || decidesAlone(attempt))
        || (!interrupted && isSufficient(conclusiveCount, origin.plannedRounds()));
  }

  static boolean isSufficient(long conclusiveCount, int plannedCount) {
    return conclusiveCount * 100 >= (long) plannedCount * MIN_CONCLUSIVE_PERCENT;
  }

  /** Attempts with one seed draw the same rounds, so only the largest of them counts. */
  static long sumOncePerSeed(
      List<AttemptSummary> attempts, ToLongFunction<AttemptSummary> counter) {
    return attempts.stream()
        .collect(
            Collectors.toMap(attempt -> attempt.evidence().seed(), counter::applyAsLong, Math::max))
        .values()
        .stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** The chain has rounds left, and each of its attempts that ran any ended early. */
  private boolean isOpen() {
    List<AttemptSummary> judged = listJudgedAttempts();
    return !judged.isEmpty()
        && judged.stream().allMatch(attempt -> attempt.evidence().finishedPart() != null)
        && countRemainingRounds() > 0;
  }

  /** Omits an attempt without a conclusive or finished round, which its rerun replaces. */
  private List<AttemptSummary> listJudgedAttempts() {
    return attempts.stream()
        .filter(AttemptRules::hasJudgedRounds)
        .filter(
            attempt ->
                attempt.verdict().isConclusive()
                    || attempt.evidence().rounds().conclusive() > 0
                    || attempt.evidence().finishedPart() != null)
        .toList();
  }

  private long sumFinished(ToLongFunction<FinishedPart> counter) {
    return sumOncePerSeed(
        attempts,
        attempt -> {
          FinishedPart part = attempt.evidence().finishedPart();
          return part == null ? 0 : counter.applyAsLong(part);
        });
  }

  static boolean hasLoss(AttemptSummary attempt) {
    return attempt.verdict() == Verdict.LOSS || attempt.evidence().rounds().withLoss() > 0;
  }

  private static boolean decidesAlone(AttemptSummary attempt) {
    return attempt.verdict().isConclusive() && attempt.evidence().continuation() == null;
  }
}
