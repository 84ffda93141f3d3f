package org.lossmeter.controller.agents;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.LedgerSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Finds the failures in the agents' reports that no step explains.
 *
 * @param processes the processes of the agents that replied, by name
 */
public record ProcessReport(AttemptPlan plan, Map<String, ProcessStatus> processes) {
  /**
   * Describes a majority loss when no ledger node is left to report it. A node whose agent did not
   * reply, or that has not started yet, is no evidence.
   */
  public Optional<String> findMajorityLoss() {
    LedgerSettings ledger = plan.settings().ledger();
    List<String> failedNodes =
        processes.values().stream()
            .filter(process -> process.role() == Role.LEDGER && process.pid() > 0)
            .filter(
                node -> !node.running() || node.stoppedMillis() > ledger.quorumTimeout().toMillis())
            .map(ProcessStatus::name)
            .toList();
    return 2 * failedNodes.size() <= ledger.nodes()
        ? Optional.empty()
        : Optional.of(
            String.join(", ", failedNodes)
                + " are dead, or stopped for longer than ledger.quorum_timeout");
  }

  /**
   * Returns the processes that a failover needs and whose agents are unreachable, although none of
   * {@code steps} hit their machines.
   */
  public List<String> findLostProcesses(List<StepObservation> steps) {
    List<Endpoint> targetedMachines =
        findExternalTargets(steps).stream().map(target -> plan.getProcess(target).agent()).toList();
    return Stream.of(Role.DATABASE, Role.FAILOVER_MANAGER)
        .flatMap(role -> listSupervised(role).stream())
        .filter(
            process ->
                !processes.containsKey(process.name())
                    && !targetedMachines.contains(process.agent()))
        .map(ProcessPlan::name)
        .toList();
  }

  /** No agent supervises the processes of an attached cluster. */
  private List<ProcessPlan> listSupervised(Role role) {
    return plan.settings().database().cluster() == null ? plan.getProcesses(role) : List.of();
  }

  /**
   * An agent cannot tell an external step from an accident, so the failures of its targets count as
   * planned.
   */
  private static Set<String> findExternalTargets(List<StepObservation> steps) {
    return steps.stream()
        .filter(step -> step.injectsFault() && step.action().equals(Action.EXTERNAL.getLabel()))
        .flatMap(step -> step.targets().stream())
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
