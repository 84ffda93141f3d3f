package org.lossmeter.simulation.ledger;

/** The properties that the simulation checks. */
enum Invariant {
  /**
   * A writer's committed count increases, stays within what it appended, and stops at the fence.
   */
  COMMITS_ARE_ORDERED,
  /** Every majority of in-service nodes has each committed entry in fsynced bytes. */
  COMMITS_ARE_DURABLE,
  /** The same holds for each sealed entry. */
  SEAL_IS_DURABLE,
  /** The seal contains every entry that is committed, before or after it. */
  SEAL_CONTAINS_COMMITS,
  /** A sealed stream reads back as a prefix of what its writer appended. */
  READS_MATCH_APPENDS,
  /** All controllers get the same proposed value for a key, and the same seal. */
  DECISIONS_AGREE,
  /** A replacement controller recovers every decision that was made before it started. */
  DECISIONS_ARE_RECOVERED,
  /** No seal follows a moment at which a majority was dead or had not caught up. */
  MAJORITY_LOSS_PREVENTS_SEAL,
  /** A controller that has the seal decides nothing once a majority was paused past the timeout. */
  OUTAGE_PREVENTS_DECISION_AFTER_SEAL,
  /** The seal's longest gap covers each earlier pause of a majority, and is within the timeout. */
  GAPS_ARE_REPORTED,
  /** No reply of a node's former machine counts in an epoch that has its replacement. */
  REPLACED_NODE_NEVER_VOTES,

  /** Faults of a minority, of writers and of controllers never cause a majority loss. */
  MINORITY_FAULTS_STAY_VALID,
  /** After the faults end, all work completes or the majority is reported lost. */
  WORK_COMPLETES;

  void check(boolean satisfied) {
    if (!satisfied) {
      throw new AssertionError(name());
    }
  }
}
