package org.lossmeter.result;

/**
 * The rounds of one attempt by their result. Of an invalid attempt, only {@link
 * TrialResult#keptRounds} can be clean.
 *
 * @param conclusive rounds with the verdict loss or zero loss, including {@code recoveries}
 * @param withLoss conclusive rounds that lost writes, including {@code recoveriesWithLoss}
 * @param unplannedLosses the part of {@code withLoss} that had an unplanned fault
 * @param unresolved the part of {@code inconclusive} in which the database may have hidden a loss
 * @param uncovered the part of {@code inconclusive} whose writes a harness failure left unverified
 */
public record RoundTally(
    int planned,
    int conclusive,
    int withLoss,
    int recoveries,
    int recoveriesWithLoss,
    int unplannedLosses,
    int inconclusive,
    int unresolved,
    int uncovered) {
  public static final RoundTally NONE = new RoundTally(1, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Adds the tally of {@code other} rounds of the same attempt. */
  public RoundTally add(RoundTally other) {
    return new RoundTally(
        planned,
        conclusive + other.conclusive,
        withLoss + other.withLoss,
        recoveries + other.recoveries,
        recoveriesWithLoss + other.recoveriesWithLoss,
        unplannedLosses + other.unplannedLosses,
        inconclusive + other.inconclusive,
        unresolved + other.unresolved,
        uncovered + other.uncovered);
  }

  /** Adds inconclusive rounds until {@code count} rounds are unresolved. */
  public RoundTally withUnresolvedAtLeast(int count) {
    int addedCount = Math.max(0, count - unresolved);
    return add(new RoundTally(planned, 0, 0, 0, 0, 0, addedCount, addedCount, 0));
  }

  public int countClean() {
    return conclusive - withLoss;
  }

  public int countCleanFailovers() {
    return countClean() - (recoveries - recoveriesWithLoss);
  }
}
