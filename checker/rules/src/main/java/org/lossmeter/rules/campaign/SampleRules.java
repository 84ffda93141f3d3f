package org.lossmeter.rules.campaign;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.Counts;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.HarnessFailureRules;

/** Decides how each round enters the sample, so that no round that may hide a loss leaves it. */
public final class SampleRules {
  /** The reasons that cannot hide a loss. Every other reason makes a round unresolved. */
  private static final Set<Reason> EXCLUSION_REASONS =
      EnumSet.of(
          Reason.FAULT_MISSED,
          Reason.FAULT_INTERRUPTED,
          Reason.NO_FAILOVER,
          Reason.UNPLANNED_DATABASE_FAULT,
          Reason.NO_ACKS_BEFORE_FAULT,
          Reason.UNDER_LOAD,
          Reason.INSUFFICIENT_ACKS,
          Reason.LEGACY_FORMAT,
          Reason.HARNESS_STALLED);

  private SampleRules() {}

  /** What decides the class of a round that lost nothing and is not clean. */
  private record Evidence(List<Reason> reasons, LossBounds bounds, long uncoveredAbsent) {
    static Evidence of(Round round) {
      return new Evidence(
          round.reasons(),
          Objects.requireNonNull(round.lossBounds()),
          Objects.requireNonNullElse(round.counts(), Counts.ZERO).uncoveredAbsent());
    }

    /**
     * A failed worker explains uncovered writes, and a failed machine also unverified primaries.
     */
    RoundClass classifyRound(boolean workerFailed, boolean machineFailed) {
      boolean explained = machineFailed && lacksOnlyVerification();
      if (LossBounds.ZERO.equals(bounds) && (explained || hasOnlyReasons())) {
        return RoundClass.EXCLUDED;
      }
      if (reasons.contains(Reason.HARNESS_STALLED)
          && !hasOnlyReasons()
          && lacksOnlyVerification()) {
        return LossBounds.ZERO.equals(bounds) && hasOnlyReasons(Reason.NOT_SETTLED)
            ? RoundClass.EXCLUDED
            : RoundClass.UNCOVERED;
      }
      return explained || (workerFailed && hasOnlyUncoveredWrites())
          ? RoundClass.UNCOVERED
          : RoundClass.UNRESOLVED;
    }

    private boolean lacksOnlyVerification() {
      return hasOnlyReasons(Reason.UNCOVERED_ABSENT, Reason.NOT_SETTLED, Reason.UNREAD_PRIMARY);
    }

    private boolean hasOnlyUncoveredWrites() {
      return new LossBounds(0, uncoveredAbsent).equals(bounds)
          && hasOnlyReasons(Reason.UNCOVERED_ABSENT);
    }

    /** Returns whether each reason cannot hide a loss, or is {@code explained}. */
    private boolean hasOnlyReasons(Reason... explained) {
      return reasons.stream()
          .allMatch(reason -> !mayHideLoss(reason) || List.of(explained).contains(reason));
    }
  }

  public static boolean mayHideLoss(Reason reason) {
    return !EXCLUSION_REASONS.contains(reason);
  }

  /** Classifies {@code round} without evidence of a harness failure. */
  public static RoundClass classifyRound(Round round) {
    return switch (round.verdict()) {
      case LOSS -> RoundClass.LOSS;
      case ZERO_LOSS -> RoundClass.CLEAN;
      case INVALID -> RoundClass.UNRESOLVED;
      case INCONCLUSIVE ->
          Evidence.of(round).classifyRound(/* workerFailed= */ false, /* machineFailed= */ false);
    };
  }

  /** Classifies {@code round} with the harness failures that {@code result} records. */
  public static RoundClass classifyRound(TrialResult result, Round round) {
    return round.verdict().isConclusive()
        ? classifyRound(round)
        : Evidence.of(round)
            .classifyRound(
                result.workerFailureRounds().contains(round.number()),
                wasDisturbedByMachine(result, round));
  }

  /** Classifies a round of a running or invalid attempt, which is never clean. */
  private static RoundClass classifyRound(
      RoundFindings round, boolean workerFailed, boolean machineFailed) {
    return round.lossBounds().lower() > 0
        ? RoundClass.LOSS
        : new Evidence(round.reasons(), round.lossBounds(), round.uncoveredAbsent())
            .classifyRound(workerFailed, machineFailed);
  }

  public static boolean mayHaveLostWrites(RoundFindings round) {
    return classifyRound(round, /* workerFailed= */ false, /* machineFailed= */ false)
        != RoundClass.EXCLUDED;
  }

  /**
   * Returns whether the round of a running attempt is unresolved even if the harness has failed.
   */
  public static boolean staysUnresolved(RoundFindings round, boolean machineFailed) {
    return classifyRound(round, /* workerFailed= */ true, machineFailed) == RoundClass.UNRESOLVED;
  }

  static boolean hasUnplannedLoss(RoundFindings round) {
    return round.lossBounds().lower() > 0
        && round.reasons().contains(Reason.UNPLANNED_DATABASE_FAULT);
  }

  /** Counts the rounds that an invalid attempt leaves in the sample. */
  static RoundTally tallyFindings(int plannedCount, TrialResult result, boolean harnessFailed) {
    Invalidity invalidity = result.trial() == null ? null : result.trial().invalidity();
    Set<Integer> keptNumbers =
        result.keptRounds().stream().map(Round::number).collect(Collectors.toSet());
    List<RoundFindings> findings =
        result.roundFindings().stream()
            .filter(round -> !keptNumbers.contains(round.number()))
            .toList();
    List<RoundClass> classes =
        findings.stream()
            // Unless the harness failed, the attempt itself counts for its unfinished round.
            .filter(round -> harnessFailed || round.finished() || round.issued() > 0)
            .map(
                round ->
                    classifyRound(
                        round,
                        result.workerFailureRounds().contains(round.number()),
                        invalidity != null && invalidity.hasDisturbedRound(round.number())))
            .toList();
    if (classes.isEmpty() && keptNumbers.isEmpty() && result.roundLoss() != null) {
      // Only the sum of the rounds' bounds is known.
      classes = List.of(result.roundLoss().lower() > 0 ? RoundClass.LOSS : RoundClass.UNRESOLVED);
    }
    int lossCount = Collections.frequency(classes, RoundClass.LOSS);
    int unresolvedCount = Collections.frequency(classes, RoundClass.UNRESOLVED);
    int uncoveredCount = Collections.frequency(classes, RoundClass.UNCOVERED);
    return new RoundTally(
            plannedCount,
            lossCount,
            lossCount,
            0,
            0,
            Lists.countMatches(findings, SampleRules::hasUnplannedLoss),
            unresolvedCount + uncoveredCount,
            unresolvedCount,
            uncoveredCount)
        .add(tallyRounds(plannedCount, result.keptRounds(), round -> classifyRound(result, round)));
  }

  public static RoundTally tallyRounds(
      int plannedCount, List<Round> rounds, Function<Round, RoundClass> classifier) {
    Predicate<Round> conclusive = round -> round.verdict().isConclusive();
    Predicate<Round> loss = round -> round.verdict() == Verdict.LOSS;
    Predicate<Round> unplanned = round -> round.reasons().contains(Reason.UNPLANNED_DATABASE_FAULT);
    List<RoundClass> inconclusive =
        rounds.stream()
            .filter(round -> round.verdict() == Verdict.INCONCLUSIVE)
            .map(classifier)
            .toList();
    return new RoundTally(
        plannedCount,
        Lists.countMatches(rounds, conclusive),
        Lists.countMatches(rounds, loss),
        Lists.countMatches(rounds, conclusive.and(SampleRules::isRecovery)),
        Lists.countMatches(rounds, loss.and(SampleRules::isRecovery)),
        Lists.countMatches(rounds, loss.and(unplanned)),
        inconclusive.size(),
        Collections.frequency(inconclusive, RoundClass.UNRESOLVED),
        Collections.frequency(inconclusive, RoundClass.UNCOVERED));
  }

  static boolean wasDisturbedByMachine(TrialResult result, Round round) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    return trial.observations() != null
        && HarnessFailureRules.of(trial).hasFailedInRound(round.number());
  }

  private static boolean isRecovery(Round round) {
    return round.oldPrimary() != null && round.oldPrimary().equals(round.newPrimary());
  }
}
