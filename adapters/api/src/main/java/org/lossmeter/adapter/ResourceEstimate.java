package org.lossmeter.adapter;

/** What one process needs for a whole trial. */
public record ResourceEstimate(double cores, long memoryBytes, long diskBytes) {}
