package org.lossmeter.coordinator.attempt;

import org.jspecify.annotations.Nullable;

/**
 * What a group of processes used. The figures per write are null if the trial has no counts.
 *
 * @param cpuNanos user and system time from process start to the verdict
 * @param loadCpuNanos the part of {@code cpuNanos} between the start and the end of the load
 * @param peakResidentBytes the sum of each process's peak
 */
record RoleMetrics(
    long cpuNanos,
    long loadCpuNanos,
    long peakResidentBytes,
    long diskBytes,
    @Nullable Double cpuMicrosPerWrite,
    @Nullable Double loadCpuMicrosPerWrite,
    @Nullable Double diskBytesPerWrite) {

  RoleMetrics(long cpuNanos, long loadCpuNanos, long peakResidentBytes, long diskBytes) {
    this(cpuNanos, loadCpuNanos, peakResidentBytes, diskBytes, null, null, null);
  }

  RoleMetrics plus(RoleMetrics other) {
    return new RoleMetrics(
        cpuNanos + other.cpuNanos,
        loadCpuNanos + other.loadCpuNanos,
        peakResidentBytes + other.peakResidentBytes,
        diskBytes + other.diskBytes);
  }

  RoleMetrics withWriteCount(long writeCount) {
    if (writeCount == 0) {
      return this;
    }
    return new RoleMetrics(
        cpuNanos,
        loadCpuNanos,
        peakResidentBytes,
        diskBytes,
        roundToThousandths(cpuNanos / 1e3 / writeCount),
        roundToThousandths(loadCpuNanos / 1e3 / writeCount),
        roundToThousandths((double) diskBytes / writeCount));
  }

  private static double roundToThousandths(double value) {
    return Math.round(value * 1e3) / 1e3;
  }
}
