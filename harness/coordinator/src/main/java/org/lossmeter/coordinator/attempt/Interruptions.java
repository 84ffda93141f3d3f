package org.lossmeter.coordinator.attempt;

import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;

/** Marks attempts that ended because the coordinator stopped. They use up no rerun. */
public final class Interruptions {
  private static final String DETAIL_PREFIX = "the attempt was interrupted by ";

  public static final Invalidity COORDINATOR_EXIT = createInvalidity("the coordinator's exit");

  private Interruptions() {}

  static Invalidity createInvalidity(String cause) {
    return new Invalidity(Reason.HARNESS_FAILED, DETAIL_PREFIX + cause)
        .withCause(Invalidity.Cause.INTERRUPTED);
  }
}
