package org.lossmeter.coordinator.fleet;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.MachineUsage;

/**
 * Compares one machine's measured CPU use with its reservations over its last busy heartbeats. All
 * shares are fractions of the machine's cores. Not thread-safe.
 */
final class UsageWindow {
  /** The first trials' processes start and compile during these heartbeats. */
  static final int SKIPPED_SAMPLE_COUNT = 5;

  static final int MIN_SAMPLE_COUNT = 5;

  /** Covers two rounds of a night's trial. */
  private static final int MAX_SAMPLE_COUNT = 20;

  /** A larger excess over the reservations comes from other programs, not from slow cores. */
  private static final double MAX_SLOWDOWN = 2;

  /** From this use on, the counters hide by how much the demand exceeds the cores. */
  private static final double SATURATED_SHARE = 0.97;

  private record Sample(long busyTicks, long totalTicks, double reservedShare) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private @Nullable MachineUsage lastUsage;
  private int skippedCount;

  /** {@code reservedShare} stands for the time since the last call. */
  void addUsage(MachineUsage usage, double reservedShare) {
    MachineUsage previous = lastUsage;
    lastUsage = usage;
    if (previous == null || reservedShare == 0) {
      return;
    }
    long busyTicks = usage.busyTicks() - previous.busyTicks();
    long totalTicks = busyTicks + usage.idleTicks() - previous.idleTicks();
    // A reboot resets the counters, and late replies can arrive out of order.
    if (busyTicks < 0 || totalTicks <= 0) {
      return;
    }
    if (skippedCount < SKIPPED_SAMPLE_COUNT) {
      skippedCount++;
      return;
    }
    samples.addLast(new Sample(busyTicks, totalTicks, reservedShare));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  boolean isMeasured() {
    return samples.size() >= MIN_SAMPLE_COUNT;
  }

  long getAvailableMemoryBytes() {
    return lastUsage == null ? 0 : lastUsage.availableMemoryBytes();
  }

  /**
   * Returns the reserved share at which the machine's use would reach {@code usableShare}. Requires
   * {@link #isMeasured}.
   */
  double computeReservableShare(double usableShare) {
    double totalTicks = samples.stream().mapToLong(Sample::totalTicks).sum();
    double usedShare = samples.stream().mapToLong(Sample::busyTicks).sum() / totalTicks;
    double reservedShare =
        samples.stream().mapToDouble(sample -> sample.reservedShare * sample.totalTicks).sum()
            / totalTicks;
    if (usedShare >= SATURATED_SHARE) {
      return reservedShare / MAX_SLOWDOWN;
    }
    double slowdown = Math.max(1, Math.min(MAX_SLOWDOWN, usedShare / reservedShare));
    return reservedShare + (usableShare - usedShare) / slowdown;
  }
}
