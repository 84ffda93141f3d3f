package org.lossmeter.coordinator.placement;

import org.lossmeter.settings.Endpoint;

/** A snapshot of what one machine offers to trials and how much of that is reserved. */
public record MachineLoad(Endpoint agent, Resources capacity, Resources reserved) {
  public MachineLoad withReserved(Resources newReserved) {
    return new MachineLoad(agent, capacity, newReserved);
  }

  boolean hasEnoughCores() {
    return reserved.millicores() <= capacity.millicores();
  }

  boolean hasEnoughMemoryAndDisk() {
    return reserved.memoryBytes() <= capacity.memoryBytes()
        && reserved.diskBytes() <= capacity.diskBytes();
  }

  /** Returns the reserved share of the cores. */
  double computeUtilization() {
    return (double) reserved.millicores() / capacity.millicores();
  }
}
