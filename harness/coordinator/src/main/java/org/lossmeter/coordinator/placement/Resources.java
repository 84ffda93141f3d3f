package org.lossmeter.coordinator.placement;

import java.util.Locale;

/**
 * An amount of CPU, memory, disk and network. Integers keep repeated reservations free of drift.
 *
 * @param dataPathProcessCount the workers and database nodes among the users of this amount
 * @param descriptorCount the files that the agent, or its JVM for ledger nodes, opens for those
 *     users
 */
public record Resources(
    long millicores,
    long memoryBytes,
    long diskBytes,
    Traffic traffic,
    long dataPathProcessCount,
    long descriptorCount) {
  public static final Resources NONE = new Resources(0, 0, 0);

  public Resources(long millicores, long memoryBytes, long diskBytes) {
    this(millicores, memoryBytes, diskBytes, Traffic.NONE);
  }

  public Resources(long millicores, long memoryBytes, long diskBytes, Traffic traffic) {
    this(millicores, memoryBytes, diskBytes, traffic, 0, 0);
  }

  public Resources withMemoryBytes(long newMemoryBytes) {
    return new Resources(
        millicores, newMemoryBytes, diskBytes, traffic, dataPathProcessCount, descriptorCount);
  }

  public Resources withDiskBytes(long newDiskBytes) {
    return new Resources(
        millicores, memoryBytes, newDiskBytes, traffic, dataPathProcessCount, descriptorCount);
  }

  Resources withDescriptorCount(long newDescriptorCount) {
    return new Resources(
        millicores, memoryBytes, diskBytes, traffic, dataPathProcessCount, newDescriptorCount);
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
        traffic.plus(other.traffic),
        dataPathProcessCount + other.dataPathProcessCount,
        descriptorCount + other.descriptorCount);
  }

  public Resources minus(Resources other) {
    return plus(other.times(-1));
  }

  public Resources times(long factor) {
    return new Resources(
        millicores * factor,
        memoryBytes * factor,
        diskBytes * factor,
        traffic.times((double) factor),
        dataPathProcessCount * factor,
        descriptorCount * factor);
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
