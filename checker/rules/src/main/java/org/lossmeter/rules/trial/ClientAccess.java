package org.lossmeter.rules.trial;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.StepObservation;

/** Decides which steps lie on the paths from the workers to {@code primary}. */
public record ClientAccess(ProcessGraph topology, String primary) {
  /** Returns the workers whose paths have none of {@code steps} on them. */
  public List<String> listUnaffectedWorkers(List<StepObservation> steps) {
    return streamWorkers()
        .filter(worker -> steps.stream().noneMatch(step -> affectsPath(step, worker)))
        .toList();
  }

  /** Returns whether the path of every worker has one of {@code steps} on it. */
  boolean affectsAllWorkers(List<StepObservation> steps) {
    return !steps.isEmpty() && listUnaffectedWorkers(steps).isEmpty();
  }

  public boolean affectsAnyWorker(StepObservation step) {
    return streamWorkers().anyMatch(worker -> affectsPath(step, worker));
  }

  /** Returns whether no write passes {@code step} at {@code millis}. */
  static boolean blocksAt(StepObservation step, long millis) {
    return step.hasImpact(Impact.LINK_OUTAGE, Impact.PAUSE) && step.lastsBeyond(millis);
  }

  boolean affectsPath(StepObservation step, String worker) {
    return mayStop(step, primary)
        || step.affectsLink(worker, primary)
        || topology.listServers(worker).stream()
            .filter(server -> topology.hasKind(server, ProcessKind.ROUTER))
            .anyMatch(
                router ->
                    mayStop(step, router)
                        || step.affectsLink(worker, router)
                        || step.affectsLink(router, primary));
  }

  private static boolean mayStop(StepObservation step, String process) {
    return step.hasImpact(Impact.PAUSE, Impact.EXIT, Impact.UNKNOWN)
        && step.targets().contains(process);
  }

  private Stream<String> streamWorkers() {
    return topology.listProcesses(ProcessKind.WORKER).stream();
  }
}
