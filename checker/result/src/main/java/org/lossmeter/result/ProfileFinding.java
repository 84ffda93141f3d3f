package org.lossmeter.result;

/**
 * One fact about a profile that stands against zero loss.
 *
 * @param count the rounds, attempts, trials, overrides or other profiles concerned
 */
public record ProfileFinding(Kind kind, int count) {
  /** What is wrong. */
  public enum Kind {
    LOSS,
    UNRESOLVED_ATTEMPTS,
    UNCOVERED_WRITES,
    CALIBRATION_FAILED,
    NO_CONCLUSIVE_ATTEMPT,
    CONTROL_WITHOUT_LOSS,
    NOTHING_PLANTED,
    ASYNC_REPLICATION,
    COMMIT_OVERRIDE,
    /** A loss or an unresolved round elsewhere may have hit this profile's system. */
    MATCHING_FINDING
  }
}
