package org.lossmeter.recording;

import org.lossmeter.common.SnakeCaseLabeled;

/** Why a trial is invalid or cannot support zero loss. */
public enum Reason implements SnakeCaseLabeled {
  // Reasons for an invalid trial.
  LEDGER_MAJORITY_LOST,
  NO_PRIMARY,
  MULTIPLE_PRIMARIES,
  FINAL_READ_FAILED,
  RECORDING_DAMAGED,
  /** Set-up failed, a harness process failed, or the trial's machines were lost. */
  HARNESS_FAILED,
  /** The attempt outlived the coordinator's deadline although its agents answered. */
  DEADLINE_MISSED,

  // Reasons for an inconclusive trial.
  UNCOVERED_ABSENT,
  ANOMALY,
  FAULT_MISSED,
  FAULT_INTERRUPTED,
  NO_FAILOVER,
  UNPLANNED_DATABASE_FAULT,
  NO_ACKS_BEFORE_FAULT,
  UNDER_LOAD,
  INSUFFICIENT_ACKS,
  NOT_SETTLED,
  UNREAD_PRIMARY,
  /** The read of a round failed, although the final read succeeded. */
  ROUND_READ_FAILED,
  /** The cluster did not return to healthy replication after a round. */
  RESTORE_FAILED,
  /** A recorded stall of lossmeter's own processes explains why a primary was not verified. */
  HARNESS_STALLED,
  /** The servers ran without one of the user's files, which could not be read. */
  UNREAD_CONFIGURATION,
  /** The recording was imported, and no rule has judged its evidence. */
  LEGACY_FORMAT
}
