package org.lossmeter.rules.trial;

import java.util.Comparator;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Recording;
import org.lossmeter.result.WriteClass;

/**
 * The acks that the reads of a recording did not return. A controller that takes over before the
 * commit repeats the final read, and its recording must not hide what the earlier one found.
 *
 * @param absentCount {@code lostCount}, and the acks that are only in a log
 */
public record FinalLoss(long lostCount, long absentCount) implements Comparable<FinalLoss> {
  public static final Invalidity SMALLER_LOSS =
      InvalidityRules.describeFailedRead(
          "the final read was repeated after a takeover, and found less loss than before");

  /** An invalid recording has no final read, and gives zeros. */
  public static FinalLoss of(Recording recording) {
    if (VerdictRules.findInvalidity(recording.trial()).isPresent()) {
      return new FinalLoss(0, 0);
    }
    Classification classes = new Classification(new Rounds(recording));
    IdentitySet acks = classes.getIdentities(Outcome.ACKNOWLEDGED);
    return new FinalLoss(
        classes.getIdentities(WriteClass.LOST).getCardinality(),
        acks.subtract(classes.getIdentities(WriteClass.PRESENT)).getCardinality());
  }

  public boolean isAtLeast(FinalLoss other) {
    return lostCount >= other.lostCount && absentCount >= other.absentCount;
  }

  @Override
  public int compareTo(FinalLoss other) {
    return Comparator.comparingLong(FinalLoss::lostCount)
        .thenComparingLong(FinalLoss::absentCount)
        .compare(this, other);
  }
}
