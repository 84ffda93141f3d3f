package org.lossmeter.coordinator.placement;

import io.soabase.recordbuilder.core.RecordBuilder;
import org.lossmeter.common.Endpoint;

/**
 * A snapshot of what one machine offers to trials and how much of that is reserved.
 *
 * @param utilizationLimit the share of the cores and the network that several trials may reserve
 *     together; below 1 if attempts have degraded here, or if the measured use exceeds the
 *     reservations
 * @param backoffCount how often the machine was found slow since it last completed a trial
 * @param slow whether the last of those backoffs still lasts
 * @param unmeasured whether the machine's speed is not known yet
 */
@RecordBuilder
public record MachineLoad(
    Endpoint agent,
    Resources capacity,
    Resources reserved,
    double utilizationLimit,
    int backoffCount,
    boolean slow,
    boolean unmeasured)
    implements MachineLoadBuilder.With {
  /** Suits a machine that is half as fast as the estimates assume. */
  static final double CAUTIOUS_LIMIT = 0.5;

  public MachineLoad(Endpoint agent, Resources capacity, Resources reserved) {
    this(agent, capacity, reserved, 1, 0, false, false);
  }

  public boolean isIdle() {
    return reserved.equals(Resources.NONE);
  }

  public boolean hasEnoughNetwork() {
    return reserved.traffic().computeShare(capacity.traffic()) <= 1;
  }

  public boolean hasEnoughMemoryAndDisk() {
    return reserved.memoryBytes() <= capacity.memoryBytes()
        && reserved.diskBytes() <= capacity.diskBytes();
  }

  /** One trial is exempt from {@code utilizationLimit}, so that the limit can rise again. */
  boolean isWithinLimits(boolean singleTrial) {
    double limit = unmeasured ? Math.min(CAUTIOUS_LIMIT, utilizationLimit) : utilizationLimit;
    return hasEnoughMemoryAndDisk() && computeUtilization() <= (singleTrial ? 1 : limit);
  }

  /** Returns the reserved share of the cores or of the network, whichever is larger. */
  public double computeUtilization() {
    return reserved.computeShare(capacity);
  }
}
