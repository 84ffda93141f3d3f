package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;

/** Compares the loss bounds and the verdict of a trial or a round with its true loss. */
final class BoundsCheck {
  private BoundsCheck() {}

  /**
   * The upper bound is {@code absentCount}, the possible acks that a read lacked. Only an
   * unverified primary raises it, to {@code possibleAckCount} at most.
   */
  static void checkBounds(
      JsonNode result, long trueLoss, long absentCount, long possibleAckCount, CheckReport report) {
    long lower = result.at("/loss_bounds/lower").asLong();
    long upper = result.at("/loss_bounds/upper").asLong();
    long maxUpper = report.reasons().contains("unread_primary") ? possibleAckCount : absentCount;
    report.expectTrue(
        Promise.CLASSIFICATION,
        absentCount <= upper && upper <= maxUpper,
        "wrong count: /loss_bounds/upper is "
            + upper
            + ", expected "
            + absentCount
            + ".."
            + maxUpper);
    report.expectTrue(
        Promise.LOSS_BOUNDS,
        lower <= trueLoss && trueLoss <= upper,
        "true loss outside the bounds: " + trueLoss + " is not in " + lower + ".." + upper);
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        !report.verdict().equals("zero_loss") || (trueLoss == 0 && upper == 0),
        "false zero_loss: true loss " + trueLoss + ", upper bound " + upper);
    report.expectTrue(
        Promise.TRIAL_VERDICT,
        report.verdict().equals("loss") == (lower > 0),
        "wrong verdict: " + report.verdict() + " with lower bound " + lower);
  }
}
