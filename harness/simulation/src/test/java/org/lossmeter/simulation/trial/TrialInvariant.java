package org.lossmeter.simulation.trial;

/** What must hold between a trial's result and the {@link GroundTruth}. */
enum TrialInvariant {
  /**
   * The acks that the remaining primary lacks, once nothing changes, are within the loss bounds.
   */
  LOSS_IS_WITHIN_BOUNDS,
  /**
   * No ack that a primary lacked at the end of a round is present, and that round's bounds cover
   * its own.
   */
  ROUND_COUNTS_ITS_LOSS,
  /** Every lost write is an ack that a promoted node lacked. */
  LOST_WRITE_WAS_MISSING,
  /** Without a fault in the harness, the loss bounds are equal. */
  UNDISTURBED_COUNT_IS_EXACT,
  /**
   * An effect without an end lasts until a promotion follows the last step. It may end earlier only
   * if a replay that keeps it has no promotion by {@code failover.deadline}.
   */
  EFFECT_LASTS_UNTIL_REACTION,
  /** The primary acknowledged the scheduled load just before the fault. */
  ZERO_LOSS_NEEDS_LOAD,
  /**
   * One primary remains and has acknowledged writes. Another node was elected if the fault says so.
   */
  ZERO_LOSS_NEEDS_FAILOVER,
  /** No promoted node lacked an ack of an earlier term, even if a successor has it. */
  ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY,
  /** A preset under safe settings, with no fault in the harness, ends in zero loss. */
  SAFE_PRESET_REACHES_ZERO_LOSS;

  void check(boolean condition, Object evidence) {
    if (!condition) {
      throw new AssertionError(name() + ": " + evidence);
    }
  }
}
