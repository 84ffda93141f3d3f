package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Failures;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.recording.Invalidity;
import org.lossmeter.rpc.RpcException;
import org.lossmeter.rules.trial.InvalidityRules;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;

/**
 * Polls a running attempt's agents until it ends. Forwards operators' confirmations, and moves the
 * controller or replaces a ledger node if its machine is lost. Confined to the attempt's thread.
 */
final class AttemptMonitor {

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final AttemptContext context;
  private final AttemptAgents agents;
  private final AttemptState state;
  private final Path directory;

  private final Set<Endpoint> agentsWithOldPlan = new HashSet<>();
  private final Set<String> reportedProcesses = new HashSet<>();
  private final AttemptSupervisor supervisor;
  private final LedgerReplacer ledgerReplacer;
  private long changeCount;
  private boolean stopRequested;
  private boolean checkerFailed;

  /**
   * Whether an agent denied having the attempt in the last poll, and all others did or are lost.
   */
  private boolean unknownToAgents;

  private @Nullable String announcedStep;

  AttemptMonitor(
      AttemptContext context,
      AttemptAgents agents,
      AttemptState state,
      Path directory,
      AttemptPlan plan) {
    this.context = context;
    this.agents = agents;
    this.state = state;
    this.directory = directory;
    this.supervisor = new AttemptSupervisor(plan);

    this.ledgerReplacer = new LedgerReplacer(context, agents, supervisor, directory);
    if (plan.computeRevision() > 0) {
      agentsWithOldPlan.addAll(plan.getAgents());
    }
  }

  /**
   * Blocks until the attempt ends, and returns why it is invalid if no recording can be fetched.
   *
   * @param stopped the result if the attempt is found stopped on its agents
   */
  Invalidity awaitEnd(Invalidity stopped, Consumer<AttemptProgress> listener)
      throws IOException, InterruptedException {
    while (true) {
      // A poll from before the cancellation may lack a fault that had begun by then.
      boolean cancelled = context.cancellation().isCancelled();
      AttemptPoll poll = pollStatuses();
      reportFailures(poll);
      AttemptProgress progress = state.getProgress();
      if (progress != null) {
        listener.accept(progress);
      }
      Duration elapsed = Duration.ofMillis(state.getElapsedMillis());
      Optional<Invalidity> end =
          supervisor
              .findEnd(poll, progress, elapsed, stopped)
              .or(() -> Optional.of(stopped).filter(unused -> unknownToAgents));
      if (end.isPresent()) {
        poll.findFatalFailure()
            .map(failure -> poll.plan().getProcess(failure.name()).agent())
            .ifPresent(context.fleet()::recordFailure);
        // The rerun may be placed before the next heartbeat reports the free space.
        poll.listAgentsWithFullDisk().forEach(context.fleet()::recordFailure);
        // The controller confirms its own abort.
        return progress != null && progress.abort() != null
            ? end.get()
            : confirmMajority(poll, end.get());
      }
      forwardConfirmation();
      superviseController(poll, elapsed);
      superviseLedger(poll, elapsed);
      distributePlan(poll);
      if (cancelled && !requestStop(poll)) {
        return confirmMajority(
            poll, InvalidityRules.describeInterruption(context.cancellation().getCause()));
      }
      awaitNextPoll();
    }
  }

  private Invalidity confirmMajority(AttemptPoll poll, Invalidity end) {
    return poll.confirmMajority(
        end,
        () ->
            state.hasFaultBegun()
                && agents.probeLedgerMajority(poll.listActiveAgents(), List.of()));
  }

  /** Keeps the processes alive and {@code processes.json} current until the run is cancelled. */
  void holdProcesses() throws IOException, InterruptedException {
    while (!context.cancellation().await(POLL_INTERVAL)) {
      pollStatuses();
    }
  }

  AttemptPoll pollStatuses() throws IOException {
    Replies<AttemptStatus> replies = agents.pollStatuses();
    context.fleet().requireControl();

    state.segments.copyNewSegments(replies.values());
    judgeSegments();
    Map<Endpoint, AttemptStatus> statuses =
        AttemptPoll.omitReplacedNodes(supervisor.getPlan(), replies.values());
    state.recordStatuses(statuses, getControllerAgent());
    unknownToAgents =
        replies.values().isEmpty()
            && replies.failures().values().stream().anyMatch(RpcException.class::isInstance)
            && replies.failures().entrySet().stream()
                .allMatch(
                    failure ->
                        failure.getValue() instanceof RpcException
                            || context.fleet().isLost(failure.getKey()));
    Set<Endpoint> lostAgents = new LinkedHashSet<>();
    replies
        .values()
        .forEach(
            (agent, status) -> {
              if (!status.active()) {
                lostAgents.add(agent);
              }
            });
    replies
        .failures()
        .forEach(
            (agent, failure) -> {
              // An agent that came back with an empty disk refuses the poll.
              if (failure instanceof RpcException || context.fleet().isLost(agent)) {
                lostAgents.add(agent);
              }
            });
    return new AttemptPoll(supervisor.getPlan(), state.getPhase(), statuses, lostAgents);
  }

  /** The result is computed from the recording, so the attempt needs no running findings. */
  private void judgeSegments() throws IOException {
    if (!checkerFailed) {
      try {
        state.segments.judgeSegments(SegmentCopier.POLL_TIMEOUT);
      } catch (RuntimeException e) {
        checkerFailed = true;
        context
            .log()
            .accept(
                "Warning: findings appear only at the attempt's end, because judging its segments failed: "
                    + Failures.unwrapFailure(e));
      }
    }
  }

  AttemptPlan getPlan() {
    return supervisor.getPlan();
  }

  /** Frees the resources of the ledger nodes that this monitor has placed. */
  void releaseMachines() {
    ledgerReplacer.releaseMachines();
  }

  boolean hasControllerMoved() {
    return supervisor.getPlan().controllerGeneration() > 0;
  }

  /** A fatal failure appears in the attempt's result instead. */
  private void reportFailures(AttemptPoll poll) {
    for (ProcessFailure failure : poll.listFailures()) {
      if (poll.findFatalFailure().isEmpty() && reportedProcesses.add(failure.name())) {
        context.log().accept("Warning: " + failure.description());
      }
    }
  }

  /** Returns whether the attempt may have a round to finish, and may use more time for it. */
  private boolean requestStop(AttemptPoll poll) {
    Cancellation cancellation = context.cancellation();
    if (cancellation.requiresAbort(
        state.hasFaultBegun(),
        poll.statuses().containsKey(getControllerAgent()),
        state.getAwaitedExternalStep() != null)) {
      return false;
    }
    if (!state.hasFaultBegun()) {
      // The controller's agent did not reply, so a later poll decides.
      return true;
    }
    if (!stopRequested) {
      stopRequested = true;
      String limit =
          cancellation
              .findRemainingGracePeriod()
              .map(gracePeriod -> ", for at most " + gracePeriod.toSeconds() + " s")
              .orElse("");
      context.log().accept("Finishing the current round" + limit + ".");
    }
    agents.requestStop(getControllerAgent());
    return true;
  }

  /** A change on the controller's agent ends the wait early. */
  private void awaitNextPoll() throws InterruptedException {
    Thread.sleep(context.fleet().computePollDelay().toMillis());
    Long newCount =
        !supervisor.isControllerMissing()
            ? agents.awaitChange(getControllerAgent(), changeCount)
            : null;
    if (newCount == null) {
      Thread.sleep(POLL_INTERVAL.toMillis());
    } else {
      changeCount = newCount;
    }
  }

  private void forwardConfirmation() throws IOException {
    String step = state.getAwaitedExternalStep();
    if (step == null) {
      return;
    }
    if (!step.equals(announcedStep)) {
      announcedStep = step;
      context
          .log()
          .accept(
              "Apply external step '%s' now, then run: lossmeter confirm %s"
                  .formatted(step, directory));
    }
    if (ExternalSteps.isConfirmed(directory, step)) {
      agents.confirmExternalStep(step);
    }
  }

  private void superviseController(AttemptPoll poll, Duration elapsed) {
    Endpoint oldAgent = getControllerAgent();
    if (supervisor.moveLostController(poll, elapsed)) {
      context
          .log()
          .accept("Moving the controller from " + oldAgent + " to " + getControllerAgent() + ".");
      agentsWithOldPlan.addAll(supervisor.getPlan().getAgents());
      agentsWithOldPlan.add(oldAgent);
    }
  }

  private void superviseLedger(AttemptPoll poll, Duration elapsed) throws IOException {
    Optional<ProcessPlan> replaced = ledgerReplacer.replaceLostNode(poll, elapsed);
    if (replaced.isPresent()) {
      Endpoint formerAgent = replaced.get().agent();
      state.removeStatus(formerAgent);
      if (!supervisor.getPlan().getAgents().contains(formerAgent)) {
        agents.retireAgent(formerAgent);
      }
      agentsWithOldPlan.addAll(agents.getAgents());
    }
  }

  private Endpoint getControllerAgent() {
    return AttemptPlans.getControllerAgent(supervisor.getPlan());
  }

  private void distributePlan(AttemptPoll poll) {
    AttemptPoll current =
        new AttemptPoll(supervisor.getPlan(), poll.phase(), poll.statuses(), poll.lostAgents());
    List<Endpoint> recipients =
        agentsWithOldPlan.stream()
            .filter(agent -> current.mayReceivePlan(agent, agentsWithOldPlan))
            .toList();
    agentsWithOldPlan.removeAll(
        agents.sendPlan(recipients, supervisor.getPlan()).values().keySet());
  }
}
