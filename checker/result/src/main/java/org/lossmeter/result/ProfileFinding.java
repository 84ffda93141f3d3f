package org.lossmeter.result;

/**
 * One fact about a profile that stands against zero loss.
 *
 * @param count the rounds, attempts or trials concerned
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
    NOTHING_PLANTED
  }
}
