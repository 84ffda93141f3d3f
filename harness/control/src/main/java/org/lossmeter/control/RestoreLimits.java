package org.lossmeter.control;

import java.time.Duration;

/** The limits of the restore between rounds that the controller and the coordinator share. */
public final class RestoreLimits {
  /** The age of a restore after which a shrinking backlog no longer renews its timeout. */
  public static final Duration MAX_EXTENSION = Duration.ofMinutes(6);

  private RestoreLimits() {}
}
