package org.lossmeter.result;

/**
 * Every issued write, counted once by its outcome in the ledger and its presence on the new
 * primary. Present means in the state, and absent means not in the state. The constructor checks
 * that the totals equal the sums of the cells.
 *
 * @param lost acknowledged, and in neither the state nor the log
 * @param indeterminate absent and not lost
 * @param acknowledgedLogOnly acknowledged and only in the log, so neither present nor lost
 * @param unansweredLogOnly the part of {@code unansweredAbsent} that is in the log; likewise {@code
 *     rejectedLogOnly} and {@code uncoveredLogOnly}
 */
public record Counts(
    long issued,
    long present,
    long lost,
    long indeterminate,
    long acknowledgedPresent,
    long acknowledgedLogOnly,
    long unansweredPresent,
    long unansweredAbsent,
    long unansweredLogOnly,
    long rejectedPresent,
    long rejectedAbsent,
    long rejectedLogOnly,
    long uncoveredPresent,
    long uncoveredAbsent,
    long uncoveredLogOnly) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  public Counts {
    requireSum("issued", issued, present + lost + indeterminate);
    requireSum(
        "present",
        present,
        acknowledgedPresent + unansweredPresent + rejectedPresent + uncoveredPresent);
    requireSum(
        "indeterminate",
        indeterminate,
        acknowledgedLogOnly + unansweredAbsent + rejectedAbsent + uncoveredAbsent);
  }

  public long countAcknowledged() {
    return acknowledgedPresent + acknowledgedLogOnly + lost;
  }

  public long countUncovered() {
    return uncoveredPresent + uncoveredAbsent;
  }

  public long countLogOnly() {
    return acknowledgedLogOnly + unansweredLogOnly + rejectedLogOnly + uncoveredLogOnly;
  }

  public Counts add(Counts other) {
    return new Counts(
        Math.addExact(issued, other.issued),
        present + other.present,
        lost + other.lost,
        indeterminate + other.indeterminate,
        acknowledgedPresent + other.acknowledgedPresent,
        acknowledgedLogOnly + other.acknowledgedLogOnly,
        unansweredPresent + other.unansweredPresent,
        unansweredAbsent + other.unansweredAbsent,
        unansweredLogOnly + other.unansweredLogOnly,
        rejectedPresent + other.rejectedPresent,
        rejectedAbsent + other.rejectedAbsent,
        rejectedLogOnly + other.rejectedLogOnly,
        uncoveredPresent + other.uncoveredPresent,
        uncoveredAbsent + other.uncoveredAbsent,
        uncoveredLogOnly + other.uncoveredLogOnly);
  }

  private static void requireSum(String name, long total, long sum) {
    if (total != sum) {
      throw new IllegalArgumentException(
          name + "=" + total + " differs from the sum of its parts, " + sum);
    }
  }
}
