package org.lossmeter.rules.campaign;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Difference;
import org.lossmeter.result.FixDecision;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialSummary;

/** Decides whether a change of settings removes a reproduced loss. */
public final class FixRules {
  /** Against a loss in every round, the intervals alone would accept two clean rounds. */
  private static final int MIN_CLEAN_ROUNDS = 16;

  private FixRules() {}

  /**
   * One lost write rejects the change. Its acceptance needs a clearly lower share of losing rounds,
   * enough clean ones, and no round that may hide a loss.
   *
   * @param unchanged the trials of the reduced steps without the change
   * @param changed the trials of the same steps with the change
   * @param changedOriginal the trials of the unreduced steps with the change, which may have a
   *     second cause of loss
   */
  public static FixDecision decideFix(
      List<TrialSummary> unchanged,
      List<TrialSummary> changed,
      List<TrialSummary> changedOriginal,
      double correlation) {
    List<AttemptSummary> attempts =
        TrialSummary.listAttempts(
            Stream.concat(changed.stream(), changedOriginal.stream()).toList());
    if (attempts.stream().anyMatch(FixRules::hasLostWrite)) {
      return FixDecision.REJECTED;
    }
    boolean mayHideLoss =
        attempts.stream()
            .anyMatch(
                attempt ->
                    AttemptRules.hasMissingAck(attempt) || AttemptRules.isUnresolved(attempt));
    boolean losesLessOften =
        ComparisonRules.compareLossRates(unchanged, changed, correlation).direction()
            == Difference.Direction.LOWER;
    boolean hasEnoughRounds =
        RowRules.sumTrials(changed).countConclusive() >= MIN_CLEAN_ROUNDS
            && RowRules.sumTrials(changedOriginal).countConclusive() > 0;
    return losesLessOften && !mayHideLoss && hasEnoughRounds
        ? FixDecision.ACCEPTED
        : FixDecision.UNDECIDED;
  }

  /** Returns the rounds that began, whether or not they were conclusive. */
  public static int countRounds(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return rounds.conclusive() + rounds.inconclusive();
  }

  /** With the change, such an attempt rejects it, whatever the others find. */
  public static boolean hasLostWrite(AttemptSummary attempt) {
    return Stream.of(attempt.lossBounds(), attempt.evidence().roundLoss())
        .anyMatch(bounds -> bounds != null && bounds.lower() > 0);
  }
}
