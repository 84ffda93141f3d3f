package org.lossmeter.result;

import org.lossmeter.common.SnakeCaseLabeled;

/**
 * The comparison of a trial's lost writes with those that the database dropped on purpose.
 *
 * @param plantedLost planted writes that the trial counted as lost
 * @param plantedIndeterminate planted writes that are absent and unanswered or uncovered
 * @param plantedMisclassified every other planted write
 * @param unplantedLost lost writes that the database did not list
 */
public record CalibrationOutcome(
    Status status,
    long planted,
    long plantedLost,
    long plantedIndeterminate,
    long plantedMisclassified,
    long unplantedLost) {
  /** The conclusion of the comparison. */
  public enum Status implements SnakeCaseLabeled {
    PASSED,
    FAILED,
    /** No acknowledged write was planted, so the comparison shows nothing. */
    NOTHING_PLANTED
  }
}
