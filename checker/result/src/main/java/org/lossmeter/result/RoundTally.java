package org.lossmeter.result;

/**
 * The rounds of one attempt by their result. An invalid attempt has only planned ones.
 *
 * @param conclusive rounds with the verdict loss or zero loss, including {@code recoveries}
 * @param withLoss conclusive rounds that lost writes, including {@code recoveriesWithLoss}
 * @param unplannedLosses the part of {@code withLoss} that had an unplanned fault
 * @param unresolved the part of {@code inconclusive} that may hide a loss
 */
public record RoundTally(
    int planned,
    int conclusive,
    int withLoss,
    int recoveries,
    int recoveriesWithLoss,
    int unplannedLosses,
    int inconclusive,
    int unresolved) {
  public static final RoundTally NONE = new RoundTally(1, 0, 0, 0, 0, 0, 0, 0);
}
