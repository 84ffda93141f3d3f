package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;

/** Decides which finished rounds of an invalid attempt keep their verdicts. */
final class KeptRounds {
  private KeptRounds() {}

  /**
   * Requires positive evidence that the harness ended the attempt, and that the ledger had kept its
   * majority until then.
   */
  static boolean mayKeepRounds(TrialRecord trial, Invalidity invalidity) {
    return invalidity.cause() != null
        && !invalidity.afterFinalRead()
        && (trial.seal() == null
            ? invalidity.majorityConfirmed()
            : VerdictRules.hasKeptMajority(trial.seal()))
        && !needsFinalRead(trial);
  }

  /**
   * A continuation repeats a round that the failure disturbed, whose segment came too late to plan
   * with, or whose restore may have found damage that it never reported. So it does a round with an
   * absent write that the application may have acknowledged late. A round that found a loss counts
   * in any case.
   */
  static List<Round> selectRounds(
      Rounds rounds, Classification classes, Invalidity invalidity, List<Round> judged) {
    int lastNumber =
        Math.min(
            Objects.requireNonNullElse(invalidity.collectedRounds(), Integer.MAX_VALUE),
            Objects.requireNonNullElse(invalidity.unrestoredRound(), Integer.MAX_VALUE) - 1);
    List<IdentitySet> unacknowledged = splitRetractableWrites(rounds, classes);
    return judged.stream()
        .filter(round -> rounds.isFinished(round.number()))
        .filter(
            round ->
                round.verdict() == Verdict.LOSS
                    || !(round.number() > lastNumber
                        || invalidity.hasDisturbedRound(round.number())
                        || lacksEvents(rounds, round.number())
                        || !unacknowledged.get(round.number() - 1).isEmpty()))
        .toList();
  }

  /**
   * Returns the application's absent writes without an ack, by round. The program can acknowledge
   * one at any time, and only the sealed ledger shows that it did not.
   */
  private static List<IdentitySet> splitRetractableWrites(Rounds rounds, Classification classes) {
    TrialRecord trial = rounds.recording.trial();
    ClientSlots slots = ClientSlots.of(trial.settings());
    if (trial.seal() != null || slots.applicationCount() == 0) {
      return rounds.splitByRound(new IdentitySet());
    }
    return rounds.splitByRound(
        slots
            .selectApplicationWrites(classes.getIdentities(WriteClass.INDETERMINATE))
            .subtract(classes.getIdentities(Outcome.UNCOVERED)));
  }

  /** Only the final read checks the accounts of transfers. */
  private static boolean needsFinalRead(TrialRecord trial) {
    return trial.settings().at("/load/accounts").asInt() > 0;
  }

  /** An event that a segment lacks may have shown that the round's fault was not as planned. */
  private static boolean lacksEvents(Rounds rounds, int number) {
    RoundRules round = new RoundRules(rounds, number, rounds.observations.getRound(number));
    long startMillis = round.findStartMillis();
    long endMillis = round.observed().findEndMillis();
    return rounds.recording.events().stream()
        .filter(event -> event.kind().equals(EventKinds.EVENTS_MISSING))
        .mapToLong(gap -> gap.readNumber(Event.MILLIS, 0))
        .anyMatch(millis -> millis >= startMillis && millis < endMillis);
  }
}
