package org.lossmeter.recording;

import org.jspecify.annotations.Nullable;

/** Inclusive bounds on the acknowledged writes that no query of the new primary returns. */
public record LossBounds(long lower, long upper) {
  public static final LossBounds ZERO = new LossBounds(0, 0);

  public LossBounds add(@Nullable LossBounds other) {
    return other == null ? this : new LossBounds(lower + other.lower, upper + other.upper);
  }

  /** Returns the higher of each bound. */
  public LossBounds mergeMaximum(@Nullable LossBounds other) {
    return other == null
        ? this
        : new LossBounds(Math.max(lower, other.lower), Math.max(upper, other.upper));
  }
}
