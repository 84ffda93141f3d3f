package org.lossmeter.rules.campaign;

import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.Rounds;

/**
 * Compares a trial's lost writes, identity by identity, with those that were dropped on purpose.
 */
public final class CalibrationRules {
  private CalibrationRules() {}

  /** Requires a valid {@code recording}. */
  public static CalibrationOutcome compareIdentities(Recording recording) {
    return compareIdentities(new Classification(new Rounds(recording)), recording.planted());
  }

  public static CalibrationOutcome compareIdentities(Classification classes, IdentitySet planted) {
    IdentitySet lost = classes.getIdentities(WriteClass.LOST);
    IdentitySet unconfirmed =
        classes
            .getIdentities(WriteClass.INDETERMINATE)
            .subtract(classes.getIdentities(Outcome.REJECTED));
    return assessCounts(
        planted.getCardinality(),
        planted.intersect(lost).getCardinality(),
        planted.intersect(unconfirmed).getCardinality(),
        lost.subtract(planted).getCardinality());
  }

  public static CalibrationOutcome addOutcomes(CalibrationOutcome sum, CalibrationOutcome next) {
    return assessCounts(
        sum.planted() + next.planted(),
        sum.plantedLost() + next.plantedLost(),
        sum.plantedIndeterminate() + next.plantedIndeterminate(),
        sum.unplantedLost() + next.unplantedLost());
  }

  /** Each planted write must be lost or indeterminate, and no other write may be lost. */
  private static CalibrationOutcome assessCounts(
      long planted, long lost, long indeterminate, long unplantedLost) {
    long misclassified = planted - lost - indeterminate;
    CalibrationOutcome.Status passed =
        lost > 0 ? CalibrationOutcome.Status.PASSED : CalibrationOutcome.Status.NOTHING_PLANTED;
    CalibrationOutcome.Status status =
        misclassified > 0 || unplantedLost > 0 ? CalibrationOutcome.Status.FAILED : passed;
    return new CalibrationOutcome(
        status, planted, lost, indeterminate, misclassified, unplantedLost);
  }
}
