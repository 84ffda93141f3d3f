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
  /**
   * A round loses only writes that one of its primaries lacked, and the previous round's did not.
   */
  ROUND_COUNTS_ONLY_ITS_LOSS,
  /** Every lost write is an ack that a promoted node lacked. */
  LOST_WRITE_WAS_MISSING,
  /**
   * Without a fault in the harness, the loss bounds differ only by writes that are only in the log,
   * or for a replaced primary.
   */
  UNDISTURBED_COUNT_IS_EXACT,
  /**
   * An effect without an end lasts until a promotion follows the last step. It may end earlier only
   * if a replay that keeps it has no promotion by {@code failover.deadline}.
   */
  EFFECT_LASTS_UNTIL_REACTION,
  /**
   * The primary acknowledged the scheduled load just before the fault, and the workers offered it
   * at the step {@code fault}.
   */
  ZERO_LOSS_NEEDS_LOAD,
  /**
   * One primary remains and has acknowledged writes. Another node was elected if the fault says so.
   */
  ZERO_LOSS_NEEDS_FAILOVER,
  /**
   * No promoted node that served a client lacked an ack of an earlier term, even if a successor has
   * it.
   */
  ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY,
  /** A preset under safe settings, with no fault in the harness, ends in zero loss. */
  SAFE_PRESET_REACHES_ZERO_LOSS,
  /** The upper bound covers every {@link RoundLoss}. */
  TRUE_LOSS_IS_WITHIN_BOUNDS,
  /**
   * No round with a {@link RoundLoss} is clean, or leaves the sample unless a failed machine
   * prevented its read.
   */
  TRUE_LOSS_STAYS_IN_SAMPLE,
  /** A round counts against its profile if its restore copied back rows that a crash destroyed. */
  RESTORE_HIDES_NO_DAMAGE,
  /** A rerun replaces an attempt with a fault only if a machine failed, and was not only slow. */
  EXEMPTION_NEEDS_MACHINE_FAILURE,
  /** A lost, restarted or full machine leaves no round of a safe preset unresolved. */
  LOST_MACHINE_COSTS_ONLY_A_RERUN,
  /**
   * A finding that the ledger or a surviving agent held at a failure of the harness still counts.
   */
  RECORDED_FINDING_OUTLASTS_FAILURE,
  /** Every round has the verdict that it has without the failure of one ledger machine. */
  LEDGER_MINORITY_CHANGES_NO_VERDICT,
  /** A failure is no unplanned fault of the rounds that ended before it. */
  FAILURE_KEEPS_EARLIER_VERDICTS,
  /**
   * If the attempt ends after a round, that round has the verdict, reasons, loss bounds, and issued
   * and acknowledged writes that it has in the result. A later read or restore can only add an
   * anomaly. Writes that disappear move to the later round, and can raise the upper bound.
   */
  KEPT_ROUND_AGREES_WITH_RESULT,

  /** A collection that reports no missing evidence has the findings of every reachable agent. */
  COMPLETE_COLLECTION_HAS_EVERY_FINDING,

  /** After the end of its failure, a collection has the outcome of one without a failure. */
  FAILED_COLLECTION_COSTS_ONLY_TIME,

  /** Continuations repeat no conclusive round, and are pooled under their trial's settings. */
  PLANNED_ROUND_COUNTS_ONCE,

  /** The published rounds list no write twice. */
  FINDINGS_COUNT_A_WRITE_ONCE,
  /** A new primary lacked each write that any published version lists, and no revision drops it. */
  FINDINGS_LIST_ONLY_TRUE_LOSS,
  /** The published upper bound of a finished round covers its {@link RoundLoss}. */
  FINDINGS_COVER_TRUE_LOSS,
  /**
   * A published round has the lost writes of the result, and the counts, bounds and reasons that
   * the recording gives without its final read. Only the last round can lose more.
   */
  FINDINGS_AGREE_WITH_RESULT,

  /** After each segment, the running checker has the bounds and reasons of the whole history. */
  RUNNING_FINDINGS_AGREE_WITH_HISTORY,
  /** Writing a recording to files and reading it back changes no round's result. */
  STORED_RECORDING_GIVES_SAME_ROUNDS;

  void check(boolean condition, Object evidence) {
    if (!condition) {
      throw new AssertionError(name() + ": " + evidence);
    }
  }
}
