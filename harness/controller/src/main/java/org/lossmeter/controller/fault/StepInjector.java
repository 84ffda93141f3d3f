package org.lossmeter.controller.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;

/** Applies and reverts single fault steps through the agents. */
public final class StepInjector {
  /** An agent that a real fault has cut off must not delay the next step for long. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);

  /** For steps that wait until a process has shut down or recovered. */
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);

  private final AttemptPlan plan;
  private final AgentGroup agents;
  private final Timers timers;

  public StepInjector(TrialContext context) {
    this.plan = context.plan();
    this.agents = context.agents();
    this.timers = context.timers();
  }

  /** Applies a step that agents implement, and fails unless every agent concerned confirms it. */
  CompletableFuture<Void> applyStep(BoundStep bound) {
    FaultStep step = bound.step();
    CompletableFuture<Void> prepared =
        switch (step.action()) {
          case POWER_CUT -> freezeAndSilence(bound);
          case RESTART -> restoreLinks(bound.targets());
          default -> Futures.createCompleted();
        };
    boolean kills = step.signal() == Signal.KILL || step.action() == Action.POWER_CUT;
    return prepared
        .thenCompose(unused -> sendStep(bound))
        .thenCompose(
            unused -> kills ? discardHeldBytes(bound.targets()) : Futures.createCompleted());
  }

  /**
   * Ends the link, disk and SIGSTOP effects of every step whose ID starts with {@code idPrefix}.
   * Fails unless the agent of each of {@code processes} confirms it.
   */
  public CompletableFuture<Void> healProcesses(String idPrefix, Collection<String> processes) {
    return revertEffects(idPrefix)
        .thenCompose(
            confirmed -> {
              List<String> unconfirmed =
                  processes.stream()
                      .filter(process -> !confirmed.contains(agents.getHost(process)))
                      .toList();
              return unconfirmed.isEmpty()
                  ? Futures.createCompleted()
                  : CompletableFuture.failedFuture(
                      new IOException(
                          "the agents of " + unconfirmed + " did not confirm the heal"));
            });
  }

  /** Returns what the reachable agents observed of the step. */
  CompletableFuture<List<StepEffect>> listEffects(BoundStep bound) {
    return timers
        .collectReplies(
            findHosts(bound), APPLY_TIMEOUT, agent -> agent.listFaultEffects(bound.id()))
        .thenApply(replies -> replies.values().stream().flatMap(List::stream).toList());
  }

  /**
   * Ends the freeze and the silence of those of {@code targets} that an interrupted power cut under
   * {@code idPrefix} did not kill.
   */
  CompletableFuture<Void> cancelPowerCuts(String idPrefix, List<String> targets) {
    return revertEffects(idPrefix)
        .thenCompose(unused -> filterProcesses(targets, ProcessStatus::running))
        .thenCompose(this::restoreLinks);
  }

  /** Restarts those of {@code processes} that are not running. */
  public CompletableFuture<Void> restoreProcesses(String id, List<String> processes) {
    return filterProcesses(processes, process -> !process.running())
        .thenCompose(
            dead -> applyStep(new BoundStep(id, FaultStep.of(Action.RESTART), dead, List.of())));
  }

  /**
   * Ends every effect under {@code idPrefix}, reconnects {@code targets}, and restarts the dead
   * ones except database nodes, which their adapter restores.
   */
  public CompletableFuture<Void> prepareRestore(String idPrefix, List<String> targets) {
    return healProcesses(idPrefix, targets)
        .thenCompose(
            unused ->
                Futures.awaitAll(
                    targets.stream()
                        .map(target -> healProcesses(formatSilenceId(target), List.of(target)))))
        .thenCompose(
            unused ->
                restoreProcesses(
                    idPrefix + "restore/",
                    targets.stream()
                        .filter(target -> plan.getProcess(target).role() != Role.DATABASE)
                        .toList()));
  }

  private CompletableFuture<List<String>> filterProcesses(
      List<String> names, Predicate<ProcessStatus> condition) {
    return agents
        .listProcesses()
        .thenApply(
            statuses ->
                statuses.values().stream()
                    .filter(condition)
                    .map(ProcessStatus::name)
                    .filter(names::contains)
                    .toList());
  }

  private CompletableFuture<Set<AgentPort>> revertEffects(String idPrefix) {
    return timers.collectConfirmations(
        agents.getAll(), APPLY_TIMEOUT, agent -> agent.revertFaults(idPrefix));
  }

  private CompletableFuture<Void> restoreLinks(List<String> processes) {
    return Futures.awaitAll(
        processes.stream().map(process -> revertEffects(formatSilenceId(process))));
  }

  /**
   * Freezes every target before it kills any, so that no target outlives another. The links of a
   * target that stays down are silent until its restart, as those of a machine without power are.
   */
  private CompletableFuture<Void> freezeAndSilence(BoundStep bound) {
    // A frozen controller could not go on to kill itself.
    List<String> targets =
        bound.targets().stream()
            .filter(target -> plan.getProcess(target).role() != Role.CONTROLLER)
            .toList();
    FaultStep freeze = FaultStep.of(Action.SIGNAL).withSignal(Signal.STOP);
    return sendStep(new BoundStep(bound.id() + "freeze", freeze, targets, List.of()))
        .thenCompose(
            unused ->
                Futures.awaitAll(
                    targets.stream()
                        .filter(
                            target ->
                                plan.getProcess(target).role() == Role.DATABASE
                                    || !bound.step().autoRestart())
                        .map(target -> sendStep(bindSilence(target)))));
  }

  private BoundStep bindSilence(String target) {
    List<String> others =
        plan.processes().stream()
            .map(ProcessPlan::name)
            .filter(name -> !name.equals(target))
            .toList();
    return new BoundStep(
        formatSilenceId(target), FaultStep.of(Action.LINK_STALL), List.of(target), others);
  }

  private static String formatSilenceId(String target) {
    return "power/" + target + "/";
  }

  private CompletableFuture<Void> discardHeldBytes(List<String> senders) {
    return Futures.awaitAll(
        senders.stream()
            .map(
                sender ->
                    timers.collectConfirmations(
                        agents.getAll(), APPLY_TIMEOUT, agent -> agent.discardFrom(sender))));
  }

  private CompletableFuture<Void> sendStep(BoundStep bound) {
    Duration timeout =
        switch (bound.step().action()) {
          case RESTART, WIPE, SNAPSHOT, PROMOTE, REPOINT, PURGE_RELAY_LOG, CHANGE_SETTING ->
              RESTART_TIMEOUT;
          default -> APPLY_TIMEOUT;
        };
    return timers.awaitReply(
        Futures.awaitAll(findHosts(bound).stream().map(agent -> agent.applyFault(bound))), timeout);
  }

  private List<AgentPort> findHosts(BoundStep bound) {
    return agents.getHosts(
        Stream.concat(bound.targets().stream(), bound.peers().stream()).toList());
  }
}
