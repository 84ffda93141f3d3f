package org.lossmeter.result;

/**
 * An inclusive limit on a percentile of the rounds of each fault.
 *
 * @param percentile of the rounds, from 1 to 100
 */
public record Threshold(String name, RoundMetric metric, int percentile, long limitMicros) {}
