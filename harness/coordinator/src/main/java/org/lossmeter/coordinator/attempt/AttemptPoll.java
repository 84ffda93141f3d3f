package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.Reason;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * One poll of an attempt's agents, and the rules that end the attempt. Pure.
 *
 * @param statuses by agent, for those that replied
 * @param lostAgents the agents that missed their heartbeats or no longer run the attempt; a poll
 *     that timed out is not enough
 */
record AttemptPoll(
    AttemptPlan plan,
    Phase phase,
    Map<Endpoint, AttemptStatus> statuses,
    Set<Endpoint> lostAgents) {

  List<Endpoint> listActiveAgents() {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().active())
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean hasFaultBegun() {
    return statuses.values().stream().anyMatch(AttemptStatus::faultBegan);
  }

  /** Returns, once the controller has finished, the result if no recording can be fetched. */
  Optional<Invalidity> findCompletion() {
    Invalidity undelivered =
        new Invalidity(Reason.HARNESS_FAILED, "no agent delivered the committed recording");
    if (statuses.values().stream().anyMatch(status -> status.committedDigest() != null)) {
      boolean finished = phase == Phase.DONE || !listActiveAgents().contains(getControllerAgent());
      return finished ? Optional.of(undelivered) : Optional.empty();
    }
    // An agent that is only slow may hold the recording.
    if (phase != Phase.DONE
        || !plan.getAgents().stream()
            .allMatch(agent -> statuses.containsKey(agent) || lostAgents.contains(agent))) {
      return Optional.empty();
    }
    return Optional.of(
        lostAgents.isEmpty() ? undelivered : undelivered.withCause(Invalidity.Cause.AGENT_LOST));
  }

  /** Returns a failure after which the attempt cannot reach a result. */
  Optional<ProcessFailure> findFatalFailure() {
    return listFailures().stream().filter(this::isFatal).findFirst();
  }

  /** Leaves out a controller that has been replaced on another agent. */
  List<ProcessFailure> listFailures() {
    return statuses.entrySet().stream()
        .flatMap(
            entry ->
                entry.getValue().failures().stream()
                    .filter(
                        failure -> plan.getProcess(failure.name()).agent().equals(entry.getKey())))
        .sorted(Comparator.comparing(ProcessFailure::name))
        .toList();
  }

  /** A database machine's loss is no evidence, because an external step may have caused it. */
  Invalidity explainMissedDeadline(Duration timeout) {
    String detail =
        "the attempt missed its deadline of %s in phase %s"
            .formatted(Durations.format(timeout), ProgressText.formatPhase(phase));
    List<ProcessPlan> ledgerNodes = plan.getProcesses(Role.LEDGER);
    long lostNodeCount =
        ledgerNodes.stream().filter(node -> lostAgents.contains(node.agent())).count();
    if (lostAgents.contains(getControllerAgent()) || 2 * lostNodeCount > ledgerNodes.size()) {
      return new Invalidity(
              Reason.HARNESS_FAILED, detail + " after losing the agents " + lostAgents)
          .withCause(Invalidity.Cause.AGENT_LOST);
    }
    return new Invalidity(Reason.DEADLINE_MISSED, detail);
  }

  /**
   * After set-up, a database node's exit is an observation for the controller, and so is the loss
   * of the ledger's majority. The trial's counts may still be exact.
   */
  private boolean isFatal(ProcessFailure failure) {
    return switch (failure.role()) {
      case CONTROLLER -> true;
      case WORKER, FAILOVER_MANAGER -> phase.compareTo(Phase.LOAD) <= 0;
      case DATABASE, LEDGER -> isInSetup();
    };
  }

  /** A controller on a restarted or new agent reports the set-up phase again. */
  private boolean isInSetup() {
    AttemptStatus status = statuses.get(getControllerAgent());
    return phase == Phase.SETUP
        && plan.controllerGeneration() == 0
        && status != null
        && !status.faultBegan();
  }

  private Endpoint getControllerAgent() {
    return AttemptPlans.getControllerAgent(plan);
  }
}
