package org.lossmeter.rules.campaign;

import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.ClientCounts;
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
          Reason.INSUFFICIENT_ACKS);

  private SampleRules() {}

  /** Classifies {@code round} without evidence of a harness failure. */
  public static RoundClass classifyRound(Round round) {
    if (round.verdict().isConclusive()) {
      return round.verdict() == Verdict.LOSS ? RoundClass.LOSS : RoundClass.CLEAN;
    }
    return hasZeroBounds(round) && hasOnlyReasons(round)
        ? RoundClass.EXCLUDED
        : RoundClass.UNRESOLVED;
  }

  /** Classifies {@code round} with the harness failures that the valid {@code result} records. */
  public static RoundClass classifyRound(TrialResult result, Round round) {
    RoundClass roundClass = classifyRound(round);
    if (roundClass != RoundClass.UNRESOLVED) {
      return roundClass;
    }
    if (wasDisturbedByMachine(result, round) && !hasFinding(round)) {
      return hasZeroBounds(round) ? RoundClass.EXCLUDED : RoundClass.UNCOVERED;
    }
    return hasOnlyUncoveredWrites(round) && hasReplacedEveryUncoveredClient(result)
        ? RoundClass.UNCOVERED
        : RoundClass.UNRESOLVED;
  }

  /** Counts the rounds of {@code result}. The clean rounds of an invalid one are no evidence. */
  static RoundTally tallyRounds(int plannedCount, TrialResult result) {
    if (result.verdict() == Verdict.INVALID) {
      int lossCount = LossBounds.ZERO.add(result.roundLoss()).lower() > 0 ? 1 : 0;
      return new RoundTally(plannedCount, lossCount, lossCount, 0, 0, 0, 0, 0, 0);
    }
    return tallyRounds(plannedCount, result.rounds(), round -> classifyRound(result, round));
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

  private static boolean wasDisturbedByMachine(TrialResult result, Round round) {
    TrialRecord trial = Objects.requireNonNull(result.trial());
    return trial.observations() != null
        && HarnessFailureRules.of(trial).hasFailedInRound(trial.observations(), round.number());
  }

  /** Returns whether {@code round} shows more than that its writes or primaries went unverified. */
  private static boolean hasFinding(Round round) {
    return !hasOnlyReasons(
        round, Reason.UNCOVERED_ABSENT, Reason.NOT_SETTLED, Reason.UNREAD_PRIMARY);
  }

  private static boolean isRecovery(Round round) {
    return round.oldPrimary() != null && round.oldPrimary().equals(round.newPrimary());
  }

  private static boolean hasZeroBounds(Round round) {
    return LossBounds.ZERO.equals(round.lossBounds());
  }

  /** Returns whether each reason of {@code round} cannot hide a loss, or is {@code explained}. */
  private static boolean hasOnlyReasons(Round round, Reason... explained) {
    return round.reasons().stream()
        .allMatch(
            reason -> EXCLUSION_REASONS.contains(reason) || List.of(explained).contains(reason));
  }

  private static boolean hasOnlyUncoveredWrites(Round round) {
    return round.counts() != null
        && new LossBounds(0, round.counts().uncoveredAbsent()).equals(round.lossBounds())
        && hasOnlyReasons(round, Reason.UNCOVERED_ABSENT);
  }

  /**
   * The ledger shows a worker's death: each of its clients has a successor, whose ID is higher by a
   * multiple of {@code load.clients}.
   */
  private static boolean hasReplacedEveryUncoveredClient(TrialResult result) {
    int slotCount =
        Objects.requireNonNull(result.trial())
            .settings()
            .at("/load/clients")
            .asInt(Integer.MAX_VALUE);
    Map<Integer, Integer> latestIdBySlot = new HashMap<>();
    for (ClientCounts client : result.clients()) {
      latestIdBySlot.merge(client.clientId() % slotCount, client.clientId(), Math::max);
    }
    return result.clients().stream()
        .filter(client -> client.counts().uncoveredAbsent() > 0)
        .noneMatch(client -> latestIdBySlot.containsValue(client.clientId()));
  }
}
