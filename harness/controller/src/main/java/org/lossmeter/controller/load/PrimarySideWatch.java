package org.lossmeter.controller.load;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.ClientAccess;
import org.lossmeter.rules.trial.RoleHistory;

/**
 * Follows the workers that a partition leaves with the primary. Only they can load it, and the sums
 * of all workers hide their outages and stalls.
 */
public final class PrimarySideWatch {
  private final WorkerGroup workers;
  private final ProcessGraph topology;
  private final Map<List<String>, OutageWatch> outagesByWorkers = new HashMap<>();
  private List<String> connectedWorkers = List.of();

  public PrimarySideWatch(WorkerGroup workers, ProcessGraph topology) {
    this.workers = workers;
    this.topology = topology;
  }

  /** Records the workers' latest statuses, which were requested at {@code millis}. */
  public void recordSample(long millis, List<StepObservation> steps, RoleHistory roles) {
    List<StepObservation> partitions =
        steps.stream()
            .filter(step -> step.hasImpact(Impact.LINK_OUTAGE) && step.lastsBeyond(millis))
            .toList();
    connectedWorkers =
        partitions.stream()
            .findFirst()
            .flatMap(first -> roles.findLastPrimary(first.startMillis()))
            .map(
                primary ->
                    new ClientAccess(topology, primary.node()).listUnaffectedWorkers(partitions))
            .filter(names -> names.size() < topology.listProcesses(ProcessKind.WORKER).size())
            .orElse(List.of());
    if (!connectedWorkers.isEmpty()) {
      outagesByWorkers.computeIfAbsent(connectedWorkers, names -> new OutageWatch(names.size()));
    }
    // Samples after the partition's end correct those that a worker missed.
    outagesByWorkers.forEach(
        (names, outages) ->
            outages.recordSample(
                workers.getHistory().sumOffers(names, millis, workers::countDueSlots)));
  }

  public boolean areRepliesStalled() {
    return workers.getHistory().areRepliesStalled(connectedWorkers);
  }

  /** See {@link OutageWatch#computeOutageMillis}. */
  public long computeOutageMillis() {
    return outagesByWorkers.values().stream()
        .mapToLong(OutageWatch::computeOutageMillis)
        .max()
        .orElse(0);
  }
}
