package org.lossmeter.coordinator.placement;

import io.soabase.recordbuilder.core.RecordBuilder;
import org.apache.commons.lang3.math.NumberUtils;
import org.lossmeter.common.Endpoint;

/**
 * A snapshot of what one machine offers to trials and how much of that is reserved.
 *
 * @param utilizationLimit the share of the cores and the network that several trials may reserve
 *     together; below 1 if attempts have degraded here
 * @param measuredLimit the share at which the measured use would reach the capacity
 * @param backoffCount how often the machine was found slow since it last completed a trial
 * @param slow whether the last of those backoffs still lasts
 * @param unmeasured whether the machine's speed is not known yet
 * @param descriptorLimit the open files that several trials may reserve together
 */
@RecordBuilder
public record MachineLoad(
    Endpoint agent,
    Resources capacity,
    Resources reserved,
    double utilizationLimit,
    double measuredLimit,
    int backoffCount,
    boolean slow,
    boolean unmeasured,
    long descriptorLimit)
    implements MachineLoadBuilder.With {
  /**
   * The share of a trial that may exceed {@code measuredLimit}. The limit extrapolates linearly,
   * but the agent's use is constant, and a write costs less on a busier machine.
   */
  private static final double TRIAL_TOLERANCE = 1.0 / 3;

  /** The excess over {@code measuredLimit} at which a machine still takes a ledger node. */
  private static final double LEDGER_TOLERANCE = 0.12;

  public MachineLoad(Endpoint agent, Resources capacity, Resources reserved) {
    this(agent, capacity, reserved, 1, 1, 0, false, false, Long.MAX_VALUE);
  }

  public boolean isIdle() {
    return reserved.equals(Resources.NONE);
  }

  /** Returns whether a worker or a database node has a reservation here. */
  public boolean hasDataPath() {
    return reserved.dataPathProcessCount() > 0;
  }

  public boolean hasEnoughNetwork() {
    return reserved.traffic().computeShare(capacity.traffic()) <= 1;
  }

  boolean hasEnoughDescriptors() {
    return reserved.descriptorCount() <= descriptorLimit;
  }

  public boolean hasEnoughMemoryAndDisk() {
    return reserved.memoryBytes() <= capacity.memoryBytes()
        && reserved.diskBytes() <= capacity.diskBytes();
  }

  /**
   * The only trial on a machine is exempt from both limits on utilization, so that they can rise
   * again. Its agent checks its open files.
   *
   * @param added the part of {@code reserved} that belongs to the trial that is being placed
   */
  boolean isWithinLimits(Resources added) {
    double utilization = computeUtilization();
    if (!hasEnoughMemoryAndDisk() || utilization > 1) {
      return false;
    }
    // Without a tolerance, the ledger nodes of the last trials would fit on no machine.
    double tolerance =
        added.dataPathProcessCount() == 0
            ? LEDGER_TOLERANCE
            : TRIAL_TOLERANCE * added.computeShare(capacity);
    return reserved.equals(added)
        || (utilization <= Math.min(utilizationLimit, measuredLimit + tolerance)
            && hasEnoughDescriptors());
  }

  /** Returns how many times {@code demand} fits into the unreserved cores, memory and disk. */
  double computeFittingCount(Resources demand) {
    Resources free = capacity.minus(reserved);
    double millicores = (double) capacity.millicores() * utilizationLimit - reserved.millicores();
    return Math.max(
        0,
        NumberUtils.min(
            millicores / Math.max(1, demand.millicores()),
            (double) free.memoryBytes() / Math.max(1, demand.memoryBytes()),
            (double) free.diskBytes() / Math.max(1, demand.diskBytes())));
  }

  /** Returns the reserved share of the cores or of the network, whichever is larger. */
  public double computeUtilization() {
    return reserved.computeShare(capacity);
  }
}
