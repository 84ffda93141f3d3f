package org.lossmeter.result;

import org.jspecify.annotations.Nullable;

/**
 * A measured value with its two-sided 95% confidence interval.
 *
 * @param lower null if the sample is too small for an interval; likewise {@code upper}
 */
public record Estimate(double value, @Nullable Double lower, @Nullable Double upper) {}
