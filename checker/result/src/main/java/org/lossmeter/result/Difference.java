package org.lossmeter.result;

import org.jspecify.annotations.Nullable;
import org.lossmeter.common.SnakeCaseLabeled;

/**
 * One figure of two sides. Each estimate is null if a side that it needs has no sample.
 *
 * @param change {@code b} minus {@code a}
 */
public record Difference(
    @Nullable Estimate a, @Nullable Estimate b, @Nullable Estimate change, Direction direction) {
  /** Where the interval of {@code change} lies. */
  public enum Direction implements SnakeCaseLabeled {
    HIGHER,
    LOWER,
    /** The interval includes zero. */
    UNCLEAR,
    /** There is no interval. */
    TOO_FEW_SAMPLES
  }

  /**
   * Returns the change as a share of {@code a}; null unless that is positive and {@code b} is
   * known.
   */
  public @Nullable Double computeRelativeChange() {
    return a == null || change == null || a.value() <= 0 ? null : change.value() / a.value();
  }
}
