package org.lossmeter.control;

import java.time.Duration;

/** The limits of the restore between rounds that the controller and the coordinator share. */
public final class RestoreLimits {
  /** The most time that a shrinking backlog adds to the timeout of a restore. */
  public static final Duration MAX_EXTENSION = Duration.ofMinutes(6);

  private RestoreLimits() {}
}
