package org.lossmeter.coordinator.placement;

import java.util.Locale;

/**
 * An amount of CPU, memory, disk and network. Integers keep repeated reservations free of drift.
 */
public record Resources(long millicores, long memoryBytes, long diskBytes, Traffic traffic) {
  public static final Resources NONE = new Resources(0, 0, 0);

  public Resources(long millicores, long memoryBytes, long diskBytes) {
    this(millicores, memoryBytes, diskBytes, Traffic.NONE);
  }

  public Resources withDiskBytes(long newDiskBytes) {
    return new Resources(millicores, memoryBytes, newDiskBytes, traffic);
  }

  /** Returns the larger of the shares of the cores and of the network of {@code capacity}. */
  double computeShare(Resources capacity) {
    return Math.max(
        (double) millicores / capacity.millicores, traffic.computeShare(capacity.traffic));
  }

  public Resources plus(Resources other) {
    return new Resources(
        millicores + other.millicores,
        memoryBytes + other.memoryBytes,
        diskBytes + other.diskBytes,
        traffic.plus(other.traffic));
  }

  public Resources minus(Resources other) {
    return plus(other.times(-1));
  }

  public Resources times(long factor) {
    return new Resources(
        millicores * factor,
        memoryBytes * factor,
        diskBytes * factor,
        traffic.times((double) factor));
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,.1f cores, %,.1f GB of memory and %,.1f GB of disk",
        millicores / 1e3,
        memoryBytes / 1e9,
        diskBytes / 1e9);
  }
}
