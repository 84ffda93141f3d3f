package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Decides from successive polls when an attempt ends, and where its controller runs. Performs no
 * I/O and reads no clock: {@code elapsed} is the attempt's age. Not thread-safe.
 */
public final class AttemptSupervisor {
  private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(15);

  /** Replacing a node that was only slow is safe, whereas a second loss before that is fatal. */
  private static final Duration LEDGER_NODE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration OWNER_TIMEOUT = Duration.ofMinutes(4);

  private final AttemptDeadline deadline;
  private final RecentFaults recentFaults = new RecentFaults();
  private final LedgerNodeHealth ledgerHealth = new LedgerNodeHealth();
  private AttemptPlan plan;
  private @Nullable Duration controllerMissingSince;

  public AttemptSupervisor(AttemptPlan plan) {
    this.plan = plan;
    this.deadline = new AttemptDeadline(plan.settings());
  }

  /** Returns the plan with the current agents of the controller and the ledger nodes. */
  public AttemptPlan getPlan() {
    return plan;
  }

  /**
   * Returns, once the attempt has ended, why it is invalid if no recording can be fetched.
   *
   * @param stopped the result if the attempt is found stopped on its agents
   */
  public Optional<Invalidity> findEnd(
      AttemptPoll poll, @Nullable AttemptProgress progress, Duration elapsed, Invalidity stopped) {
    recentFaults.recordPoll(poll, progress == null ? 0 : progress.round());
    List<UnplannedFault> faults = recentFaults.listFaults();
    if (progress != null) {
      deadline.recordProgress(progress.sent(), elapsed);
      deadline.recordRound(progress.round(), elapsed);
      if (progress.restoreExtended()) {
        deadline.recordRestoreExtension();
      }
      if (progress.abort() != null) {
        return Optional.of(poll.attributeError(progress.abort(), faults));
      }
    }
    return findUnreportedEnd(poll, faults, elapsed, stopped);
  }

  private Optional<Invalidity> findUnreportedEnd(
      AttemptPoll poll, List<UnplannedFault> faults, Duration elapsed, Invalidity stopped) {
    Optional<Invalidity> end =
        poll.findCompletion()
            .or(() -> poll.findFailedMachine(faults))
            .or(() -> describeFatalFailure(poll, faults));
    if (end.isPresent()) {
      return end;
    }
    if (poll.listActiveAgents().isEmpty() && !poll.statuses().isEmpty()) {
      return Optional.of(stopped);
    }
    if (isControllerPinned() && isControllerStopped(poll, elapsed)) {
      return Optional.of(
          InvalidityRules.describeLostAgents(
              "the controller's agent %s was lost, and may have run hooks on the existing cluster"
                  .formatted(AttemptPlans.getControllerAgent(plan))));
    }
    Duration timeout = deadline.computeTimeout();
    return elapsed.compareTo(timeout) > 0
        ? Optional.of(poll.explainMissedDeadline(timeout, faults))
        : Optional.empty();
  }

  /**
   * Returns whether the plan has changed. If no agent answers, the coordinator itself is probably
   * cut off, and the trial runs on.
   */
  public boolean moveLostController(AttemptPoll poll, Duration elapsed) {
    Endpoint oldAgent = AttemptPlans.getControllerAgent(plan);
    List<Endpoint> activeAgents =
        poll.listActiveAgents().stream().filter(agent -> !hasOnlyFormerLedgerNodes(agent)).toList();
    if (activeAgents.isEmpty() || activeAgents.contains(oldAgent)) {
      controllerMissingSince = null;
    } else if (controllerMissingSince == null) {
      controllerMissingSince = elapsed;
    } else if (elapsed.minus(controllerMissingSince).compareTo(CONTROLLER_TIMEOUT) > 0
        && poll.lostAgents().contains(oldAgent)
        && !isControllerPinned()) {
      Endpoint newAgent =
          Placer.chooseControllerAgent(AttemptPlans.recoverPlacement(plan), activeAgents)
              .orElseThrow();
      plan =
          AttemptPlans.moveController(plan, newAgent)
              .withControllerSilenceMillis(elapsed.minus(controllerMissingSince).toMillis());
      controllerMissingSince = null;
      return true;
    }
    return false;
  }

  /**
   * Returns a ledger node that its machine can no longer run, if a replacement can catch up and is
   * of use. Call it for every poll.
   */
  Optional<ProcessPlan> findLostLedgerNode(AttemptPoll poll, Duration elapsed) {
    List<Endpoint> activeAgents = poll.listActiveAgents();
    ledgerHealth.recordPoll(poll, elapsed);
    // A later replacement could miss the recording, which goes to a majority of the machines.
    if (poll.phase() != Phase.LOAD
        || !poll.hasLedgerMajority(node -> !ledgerHealth.hasFullDisk(node, elapsed))
        || !activeAgents.contains(AttemptPlans.getControllerAgent(plan))) {
      return Optional.empty();
    }
    return plan.getProcesses(Role.LEDGER).stream()
        .filter(
            node ->
                ledgerHealth.computeFailureDuration(node, elapsed).compareTo(LEDGER_NODE_TIMEOUT)
                    >= 0)
        .findFirst();
  }

  void replaceLedgerNode(String name, Endpoint agent, Endpoint address) {
    plan = plan.replaceLedgerNode(name, agent, address);
  }

  private boolean hasOnlyFormerLedgerNodes(Endpoint agent) {
    return !plan.getAgents().contains(agent)
        && plan.formerLedgerNodes().stream().anyMatch(node -> node.agent().equals(agent));
  }

  boolean isControllerMissing() {
    return controllerMissingSince != null;
  }

  /**
   * A lost agent may still run a fault hook on an attached cluster, and runs the {@code
   * cleanup_hook} after stopping its controller. A replacement controller would attribute their
   * effects to the planned fault.
   */
  private boolean isControllerPinned() {
    return plan.settings().database().cluster() != null;
  }

  /**
   * The controller of an unreachable agent can finish without the coordinator, so it gets longer.
   */
  private boolean isControllerStopped(AttemptPoll poll, Duration elapsed) {
    Endpoint agent = AttemptPlans.getControllerAgent(plan);
    Duration timeout = poll.statuses().containsKey(agent) ? CONTROLLER_TIMEOUT : OWNER_TIMEOUT;
    return controllerMissingSince != null
        && elapsed.minus(controllerMissingSince).compareTo(timeout) > 0
        && poll.lostAgents().contains(agent);
  }

  private static Optional<Invalidity> describeFatalFailure(
      AttemptPoll poll, List<UnplannedFault> faults) {
    return poll.findFatalFailure()
        .map(failure -> InvalidityRules.describeHarnessError(failure.description()))
        .map(error -> poll.attributeError(error, faults));
  }
}
