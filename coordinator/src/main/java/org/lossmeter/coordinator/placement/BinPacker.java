package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.Endpoint;

/**
 * Assigns one trial's processes to machines, greedily and in the given order.
 *
 * <p>Among the machines with the lowest failure-domain penalty, a process takes the fullest one
 * that stays within the target CPU utilization, and otherwise the emptiest. A light campaign thus
 * spreads out, and a heavy one leaves whole machines free for its largest processes. Used once.
 */
final class BinPacker {
  private record Bin(MachineLoad machine, List<ProcessDemand> processes) {}

  private record Candidate(Bin bin, ProcessDemand process, long penalty, double utilization) {}

  private final List<Bin> bins;
  private final boolean undersized;
  private final Comparator<Candidate> preference;

  /** With {@code undersized}, the trial may exceed the cores of machines that it has to itself. */
  BinPacker(List<MachineLoad> machines, double targetUtilization, boolean undersized) {
    this.bins = machines.stream().map(machine -> new Bin(machine, new ArrayList<>())).toList();
    this.undersized = undersized;
    this.preference =
        Comparator.comparingLong(Candidate::penalty)
            .thenComparingDouble(
                candidate ->
                    candidate.utilization <= targetUtilization
                        ? -candidate.utilization
                        : candidate.utilization);
  }

  Optional<Placement> packProcesses(List<ProcessDemand> processes) {
    Map<Endpoint, List<ProcessDemand>> processesByAgent = new LinkedHashMap<>();
    for (ProcessDemand process : processes) {
      Candidate best = null;
      for (Bin bin : bins) {
        Candidate candidate = evaluateBin(bin, process);
        if (candidate != null && (best == null || preference.compare(candidate, best) < 0)) {
          best = candidate;
        }
      }
      if (best == null) {
        return Optional.empty();
      }
      best.bin.processes.add(best.process);
      processesByAgent.put(best.bin.machine.agent(), best.bin.processes);
    }
    return Optional.of(new Placement(processesByAgent, undersized));
  }

  private @Nullable Candidate evaluateBin(Bin bin, ProcessDemand process) {
    ProcessDemand demand = process.discountReplica(bin.processes);
    Resources reserved = bin.machine.reserved();
    Resources total =
        reserved.plus(ResourceModel.sumResources(bin.processes)).plus(demand.resources());
    boolean mayExceedCores = undersized && reserved.millicores() == 0;
    MachineLoad loaded = bin.machine.withReserved(total);
    if (!loaded.hasEnoughMemoryAndDisk() || !(loaded.hasEnoughCores() || mayExceedCores)) {
      return null;
    }
    return new Candidate(
        bin,
        demand,
        FailureDomains.computePenalty(process.role(), bin.processes),
        loaded.computeUtilization());
  }
}
