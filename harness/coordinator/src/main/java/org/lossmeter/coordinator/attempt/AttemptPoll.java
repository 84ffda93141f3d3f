package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.rules.trial.InvalidityRules;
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
public record AttemptPoll(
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

  List<Endpoint> listAgentsWithFullDisk() {
    return statuses.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().processes().stream()
                    .anyMatch(
                        process -> process.getUnplannedCount(UnplannedFault.Kind.DISK_FULL) > 0))
        .map(Map.Entry::getKey)
        .toList();
  }

  public boolean hasFaultBegun() {
    return statuses.values().stream().anyMatch(AttemptStatus::faultBegan);
  }

  /** Returns, once the controller has finished, the result if no recording can be fetched. */
  Optional<Invalidity> findCompletion() {
    String detail = "no agent delivered the committed recording";
    Invalidity undelivered = InvalidityRules.describeHarnessError(detail);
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
        lostAgents.isEmpty() ? undelivered : InvalidityRules.describeLostAgents(detail));
  }

  /**
   * Records with the coordinator's own reason {@code end} whether the ledger has kept its majority.
   * Nodes also run after a gap, so {@code probe} must ask them.
   */
  public Invalidity confirmMajority(Invalidity end, BooleanSupplier probe) {
    return end.cause() != null && hasLedgerMajority() && probe.getAsBoolean()
        ? end.withMajorityConfirmed(true)
        : end;
  }

  boolean hasWholeLedger() {
    return plan.getProcesses(Role.LEDGER).stream().allMatch(this::isReady);
  }

  /** A replacement counts once it has caught up. */
  boolean hasLedgerMajority() {
    return hasLedgerMajority(node -> true);
  }

  boolean hasLedgerMajority(Predicate<ProcessPlan> isEligible) {
    List<ProcessPlan> nodes = plan.getProcesses(Role.LEDGER);
    return 2 * nodes.stream().filter(this::isReady).filter(isEligible).count() > nodes.size();
  }

  /** An agent keeps reporting a crash loop from which {@code process} has recovered. */
  boolean isInCrashLoop(ProcessPlan process) {
    return !isReady(process)
        && listFailures().stream().anyMatch(failure -> failure.name().equals(process.name()));
  }

  /**
   * Returns {@code replies} without the ledger nodes that {@code plan} has replaced. An agent with
   * a full disk cannot store that plan, so it keeps reporting its node.
   */
  static Map<Endpoint, AttemptStatus> omitReplacedNodes(
      AttemptPlan plan, Map<Endpoint, AttemptStatus> replies) {
    Map<Endpoint, AttemptStatus> statuses = new LinkedHashMap<>(replies);
    for (ProcessPlan former : plan.formerLedgerNodes()) {
      statuses.computeIfPresent(
          former.agent(), (agent, status) -> status.omitProcess(former.name()));
    }
    return statuses;
  }

  /**
   * Returns whether {@code agent} may get the plan. One that would start a replacement must wait
   * until a majority of the ledger's machines has stored the plan, because those then refuse any
   * other process with the same start number.
   *
   * @param outdatedAgents the agents that have not confirmed the current plan
   */
  boolean mayReceivePlan(Endpoint agent, Set<Endpoint> outdatedAgents) {
    AttemptStatus status = statuses.get(agent);
    if (status == null || !status.active()) {
      return false;
    }
    List<ProcessPlan> nodes = plan.getProcesses(Role.LEDGER);
    boolean startsReplacement =
        status.processes().isEmpty()
            && nodes.stream()
                .anyMatch(
                    node -> node.agent().equals(agent) && plan.countReplacements(node.name()) > 0);
    return !startsReplacement
        || 2 * nodes.stream().filter(node -> !outdatedAgents.contains(node.agent())).count()
            > nodes.size();
  }

  /** Returns empty unless the agent of {@code process} runs the attempt and has reported it. */
  Optional<ProcessStatus> findStatus(ProcessPlan process) {
    return Stream.ofNullable(statuses.get(process.agent()))
        .filter(AttemptStatus::active)
        .flatMap(status -> status.processes().stream())
        .filter(found -> found.name().equals(process.name()))
        .findFirst();
  }

  private boolean isReady(ProcessPlan process) {
    return findStatus(process)
        .filter(found -> found.running() && found.ready() && found.stoppedMillis() == 0)
        .isPresent();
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

  Invalidity explainMissedDeadline(Duration timeout, List<UnplannedFault> recentFaults) {
    String detail =
        "the attempt missed its deadline of %s in phase %s"
            .formatted(Durations.format(timeout), ProgressText.formatPhase(phase));
    return createFailureRules(lostAgents, recentFaults)
        .attributeError(InvalidityRules.describeMissedDeadline(detail));
  }

  /** Adds what the agents report as evidence. One that missed some heartbeats may only be slow. */
  Invalidity attributeError(Invalidity error, List<UnplannedFault> recentFaults) {
    return createFailureRules(Set.of(), recentFaults).attributeError(error);
  }

  /**
   * After set-up, the controller ends an attempt that has lost a machine. One that no agent runs
   * may only have lost its coordinator.
   */
  Optional<Invalidity> findFailedMachine(List<UnplannedFault> recentFaults) {
    return isInSetup() && !listActiveAgents().isEmpty()
        ? createFailureRules(lostAgents, recentFaults).findFatalFailure()
        : Optional.empty();
  }

  private HarnessFailureRules createFailureRules(
      Set<Endpoint> confirmedLosses, List<UnplannedFault> recentFaults) {
    List<UnplannedFault> faults = new ArrayList<>();
    for (ProcessPlan process : plan.processes()) {
      if (confirmedLosses.contains(process.agent())) {
        faults.add(new UnplannedFault(UnplannedFault.Kind.AGENT_LOST, process.name(), ""));
      }
    }
    faults.addAll(recentFaults);
    return HarnessFailureRules.ofRunningAttempt(
        plan.settings().createProcessGraph(), faults, List.of(), plan.settings().mayFailMachines());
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
