package org.lossmeter.coordinator.placement;

import io.soabase.recordbuilder.core.RecordBuilder;
import org.lossmeter.common.Endpoint;

/**
 * A snapshot of what one machine offers to trials and how much of that is reserved.
 *
 * @param utilizationLimit the share of the cores and the network that several trials may reserve
 *     together; below 1 after attempts have degraded here
 * @param backoffCount how often the machine was found slow since it last completed a trial
 * @param slow whether the last of those backoffs still lasts
 */
@RecordBuilder
public record MachineLoad(
    Endpoint agent,
    Resources capacity,
    Resources reserved,
    double utilizationLimit,
    int backoffCount,
    boolean slow)
    implements MachineLoadBuilder.With {
  public MachineLoad(Endpoint agent, Resources capacity, Resources reserved) {
    this(agent, capacity, reserved, 1, 0, false);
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
    return hasEnoughMemoryAndDisk() && computeUtilization() <= (singleTrial ? 1 : utilizationLimit);
  }

  /** Returns the reserved share of the cores or of the network, whichever is larger. */
  public double computeUtilization() {
    return reserved.computeShare(capacity);
  }
}
