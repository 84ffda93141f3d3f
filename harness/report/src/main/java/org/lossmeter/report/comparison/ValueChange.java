package org.lossmeter.report.comparison;

import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;

/**
 * A named value that differs between two sides.
 *
 * @param a null if it is unset on that side; likewise {@code b}
 */
public record ValueChange(Kind kind, String name, @Nullable String a, @Nullable String b) {
  /** Where a value comes from. */
  public enum Kind implements SnakeCaseLabeled {
    /** A resolved trial setting. */
    SETTING,
    /** What the servers reported about themselves. */
    SERVER,
    /** An option of the user's files or capture. */
    SERVER_FILE,
    CLIENTS,
    BUILD,
    /** A top-level key of the campaign file. */
    CAMPAIGN
  }
}
