package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/** A requirement of a yes that a profile without a loss does not meet. */
public enum AnswerObstacle implements SnakeCaseLabeled {
  /** The primary waits for no replica. */
  ASYNC_REPLICATION(Remedy.NONE),
  /** A role or database commits with less durability than the load. */
  COMMIT_OVERRIDE(Remedy.NONE),
  UNRESOLVED_ROUNDS(Remedy.NONE),
  /** Another profile, variant or campaign has a loss or unresolved round on a matching system. */
  MATCHING_FINDING(Remedy.NONE),
  CALIBRATION_FAILED(Remedy.NONE),
  LEGACY_FORMAT(Remedy.NEW_EVIDENCE),
  UNKNOWN_SETTINGS(Remedy.NEW_EVIDENCE),
  MISSING_INPUTS(Remedy.NEW_EVIDENCE),
  SERVERS_NOT_OBSERVED(Remedy.MORE_EVIDENCE),
  UNSEALED_CAMPAIGNS(Remedy.MORE_EVIDENCE),
  MISSING_CAMPAIGNS(Remedy.MORE_EVIDENCE),
  /** A control has lost no write, or a calibration has planted none. */
  CONTROL_NOT_PASSED(Remedy.MORE_EVIDENCE),
  UNPROVEN_FAULTS(Remedy.MORE_EVIDENCE),
  BOUND_ABOVE_TARGET(Remedy.MORE_EVIDENCE),
  /** No fault meets the target without its recoveries. */
  TOO_FEW_FAILOVERS(Remedy.MORE_EVIDENCE);

  /** What removes an obstacle. */
  public enum Remedy {
    /** Nothing, while the system and the pool's attempts stay what they are. */
    NONE,
    /** Trials with complete observations. The profile's present rounds will not count. */
    NEW_EVIDENCE,
    /** Further trials or campaigns, to which the profile's present rounds add. */
    MORE_EVIDENCE
  }

  private final Remedy remedy;

  AnswerObstacle(Remedy remedy) {
    this.remedy = remedy;
  }

  public Remedy getRemedy() {
    return remedy;
  }
}
