package org.lossmeter.coordinator.fleet;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.MachineUsage;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.ProcessDemand;
import org.lossmeter.coordinator.placement.ResourceModel;

/**
 * Compares one machine's measured CPU use with its reservations over its last busy heartbeats. All
 * shares are fractions of the machine's cores. Not thread-safe.
 */
public final class UsageWindow {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(Heartbeats.INTERVAL_SECONDS);

  /** The first trials' processes start and compile during these heartbeats. */
  private static final int SKIPPED_SAMPLE_COUNT = 5;

  private static final int MIN_SAMPLE_COUNT = 5;

  /** Covers one round of a night's trial. */
  private static final int MAX_SAMPLE_COUNT = 10;

  /** A larger excess over the reservations comes from other programs, not from slow cores. */
  private static final double MAX_SLOWDOWN = 2;

  /** From this use on, the counters hide by how much the demand exceeds the cores. */
  private static final double SATURATED_SHARE = 0.97;

  /** The CPU use of compilation falls by this factor in each sample, and halves in a minute. */
  private static final double COMPILATION_DECAY = 0.966;

  /** Bounds what the starts of trials that have already ended can explain. */
  private static final double MAX_COMPILATION_SHARE = 0.6;

  private record Sample(
      double usedShare, double reservedShare, double expectedShare, double weight) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private @Nullable MachineUsage lastUsage;
  private int skippedCount;
  private double compilationMillicores;

  /** Ledger nodes alone use too little to show the speed of the cores. */
  private boolean hasRunDataPath;

  /** The reservations of {@code machine} stand for the time since the last call. */
  void addUsage(MachineUsage usage, MachineLoad machine) {
    MachineUsage previous = lastUsage;
    lastUsage = usage;
    if (previous == null) {
      return;
    }
    long busyTicks = usage.busyTicks() - previous.busyTicks();
    long totalTicks = busyTicks + usage.idleTicks() - previous.idleTicks();
    // A reboot resets the counters, and late replies can arrive out of order.
    if (busyTicks >= 0 && totalTicks > 0) {
      double quotaShare =
          usage.quota() == null || previous.quota() == null
              ? 0
              : usage.quota().computeUsedShare(previous.quota());
      addSample(
          Math.max(quotaShare, (double) busyTicks / (double) totalTicks),
          (double) totalTicks,
          machine);
    }
  }

  /** Keeps the compilation of {@code processes} from counting as a sign of slow cores. */
  public void recordStart(List<ProcessDemand> processes) {
    compilationMillicores += ResourceModel.estimateCompilationMillicores(processes);
  }

  /** Adds a sample in which {@code machine} uses what is estimated. */
  public void addPrediction(MachineLoad machine) {
    addSample(Math.min(1, computeExpectedShare(machine)), 1, machine);
  }

  /** Returns {@code machine} with its {@code measuredLimit} and {@code unmeasured} set. */
  public MachineLoad applyLimit(MachineLoad machine) {
    if (samples.size() < MIN_SAMPLE_COUNT) {
      return machine.withUnmeasured(true);
    }
    return machine
        .withMeasuredLimit(computeReservableShare(machine) / Reservations.USABLE_SHARE)
        .withUnmeasured(!hasRunDataPath);
  }

  long getAvailableMemoryBytes() {
    return lastUsage == null ? 0 : lastUsage.availableMemoryBytes();
  }

  void addSample(double usedShare, double weight, MachineLoad machine) {
    double expectedShare = computeExpectedShare(machine);
    compilationMillicores *= COMPILATION_DECAY;
    if (machine.reserved().millicores() == 0) {
      return;
    }
    if (machine.hasDataPath() && !hasRunDataPath) {
      hasRunDataPath = true;
      samples.clear();
      skippedCount = 0;
    }
    if (skippedCount < SKIPPED_SAMPLE_COUNT) {
      skippedCount++;
      return;
    }
    double reservedShare = computeShare((double) machine.reserved().millicores(), machine);
    samples.addLast(new Sample(usedShare, reservedShare, expectedShare, weight));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  private double computeExpectedShare(MachineLoad machine) {
    return computeShare((double) machine.reserved().millicores(), machine)
        + computeCompilationShare(machine);
  }

  private double computeCompilationShare(MachineLoad machine) {
    double maxMillicores = MAX_COMPILATION_SHARE * (double) machine.reserved().millicores();
    return computeShare(Math.min(compilationMillicores, maxMillicores), machine);
  }

  private static double computeShare(double millicores, MachineLoad machine) {
    return millicores * Reservations.USABLE_SHARE / (double) machine.capacity().millicores();
  }

  /**
   * Returns the reserved share at which the use of {@code machine}, with the compilation that is
   * under way, would reach its usable share.
   */
  private double computeReservableShare(MachineLoad machine) {
    double usedShare = computeMean(Sample::usedShare);
    if (usedShare >= SATURATED_SHARE) {
      return computeMean(Sample::reservedShare) / MAX_SLOWDOWN;
    }
    double expectedShare = computeMean(Sample::expectedShare);
    double slowdown =
        hasRunDataPath ? Math.max(1, Math.min(MAX_SLOWDOWN, usedShare / expectedShare)) : 1;
    return expectedShare
        + (Reservations.USABLE_SHARE - usedShare) / slowdown
        - computeCompilationShare(machine);
  }

  private double computeMean(ToDoubleFunction<Sample> share) {
    return samples.stream().mapToDouble(sample -> share.applyAsDouble(sample) * sample.weight).sum()
        / samples.stream().mapToDouble(Sample::weight).sum();
  }
}
