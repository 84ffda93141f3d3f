package org.lossmeter.controller.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Failures;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.agents.ProcessMonitor;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.action.ProcessActions;

/**
 * Applies and reverts single fault steps through the agents. A step needs the agents of its
 * targets, and those of its peers other than ledger nodes.
 */
public final class StepInjector {
  /** An agent that a real fault has cut off must not delay the next step for long. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);

  /** For steps that wait until a process has shut down or recovered. */
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);

  private final AttemptPlan plan;
  private final AgentGroup agents;
  private final ProcessMonitor processMonitor;
  private final Timers timers;
  private boolean agentStalled;

  public StepInjector(TrialContext context) {
    this.plan = context.plan();
    this.agents = context.agents();
    this.processMonitor = context.processMonitor();
    this.timers = context.timers();
  }

  /** Returns whether an agent left a command and a request for its uptime unanswered. */
  boolean hasAgentStalled() {
    return agentStalled;
  }

  /**
   * Ends the link, disk and SIGSTOP effects of every step whose ID starts with {@code idPrefix}.
   * Fails unless the agent of each of {@code targets} confirms it.
   */
  public CompletableFuture<Void> healProcesses(String idPrefix, List<String> targets) {
    return healProcesses(idPrefix, targets, APPLY_TIMEOUT);
  }

  private CompletableFuture<Void> healProcesses(
      String idPrefix, List<String> targets, Duration expiry) {
    return callHosts(
            targets,
            listAllProcesses(),
            APPLY_TIMEOUT,
            agent -> agent.revertFaults(idPrefix, expiry))
        .thenCompose(
            replies -> Futures.awaitAll(agents.getHosts(targets).stream().map(replies::get)));
  }

  /** Ends the effects of one step, and fails unless every agent that it needs confirms it. */
  CompletableFuture<Void> revertStep(BoundStep bound) {
    return requireConfirmations(
            bound, APPLY_TIMEOUT, agent -> agent.revertFaults(bound.id(), APPLY_TIMEOUT))
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException(
                        Failures.describeFailure(failure)
                            + ", so the agents of step "
                            + bound.step().name()
                            + " did not confirm the heal",
                        Failures.unwrapFailure(failure))));
  }

  /** Returns what the reachable agents observed of the step. */
  CompletableFuture<List<StepEffect>> listEffects(BoundStep bound) {
    return callHosts(
            bound.targets(),
            bound.peers(),
            APPLY_TIMEOUT,
            agent -> agent.listFaultEffects(bound.id()))
        .thenApply(
            replies -> Futures.streamSuccessful(replies.values()).flatMap(List::stream).toList());
  }

  /**
   * Ends the freeze and the silence of those of {@code targets} that an interrupted power cut under
   * {@code idPrefix} did not kill.
   */
  CompletableFuture<Void> cancelPowerCuts(String idPrefix, List<String> targets) {
    return healProcesses(idPrefix, targets)
        .exceptionally(failure -> null)
        .thenCompose(unused -> filterProcesses(targets, ProcessStatus::running))
        .thenCompose(this::restoreLinks);
  }

  /** Restarts those of {@code processes} that are not running. */
  public CompletableFuture<Void> restoreProcesses(String id, List<String> processes) {
    return filterProcesses(processes, process -> !process.running())
        .thenCompose(dead -> restartProcesses(id, dead));
  }

  private CompletableFuture<Void> restartProcesses(String id, List<String> processes) {
    BoundStep restart =
        new BoundStep(id, FaultStep.of(new ProcessActions.Restart()), processes, List.of());
    return Futures.runSequence(() -> restoreLinks(processes), () -> sendStep(restart));
  }

  /**
   * Ends every effect under {@code idPrefix}, reconnects {@code stepTargets}, and restarts the dead
   * ones except database nodes, which their adapter restores.
   */
  public CompletableFuture<Void> prepareRestore(String idPrefix, List<String> stepTargets) {
    List<String> targets = stepTargets.stream().filter(this::isUnderTest).toList();
    List<String> tools =
        targets.stream().filter(target -> plan.getProcess(target).role() != Role.DATABASE).toList();
    return Futures.runSequence(
        () -> healProcesses(idPrefix, targets),
        () -> endSilence(targets),
        () -> restoreProcesses(idPrefix + "restore/", tools));
  }

  private CompletableFuture<List<String>> filterProcesses(
      List<String> names, Predicate<ProcessStatus> condition) {
    return processMonitor
        .pollProcesses(names)
        .thenApply(
            statuses -> statuses.stream().filter(condition).map(ProcessStatus::name).toList());
  }

  /** Stalls every link of {@code processes} until {@link #restoreLinks}. */
  CompletableFuture<Void> silenceLinks(List<String> processes) {
    return Futures.awaitAll(processes.stream().map(process -> sendStep(bindSilence(process))));
  }

  /** Never fails, so that the restart that follows is still attempted. */
  CompletableFuture<Void> restoreLinks(List<String> processes) {
    return endSilence(processes).exceptionally(failure -> null);
  }

  /** Expires with the restart that follows, which must not start a node with silent links. */
  private CompletableFuture<Void> endSilence(List<String> processes) {
    return Futures.awaitAll(
        processes.stream()
            .map(
                process ->
                    healProcesses(
                        BoundStep.formatSilenceId(process), List.of(process), RESTART_TIMEOUT)));
  }

  private BoundStep bindSilence(String target) {
    List<String> others = listAllProcesses().stream().filter(name -> !name.equals(target)).toList();
    return BoundStep.bindSilence(target, others);
  }

  CompletableFuture<Void> discardHeldBytes(List<String> senders, boolean onOwnAgent) {
    return Futures.awaitAll(
        senders.stream()
            .map(
                sender ->
                    callHosts(
                        List.of(sender),
                        listAllProcesses(),
                        APPLY_TIMEOUT,
                        agent ->
                            onOwnAgent || !agents.getHosts(List.of(sender)).contains(agent)
                                ? agent.discardFrom(sender, APPLY_TIMEOUT)
                                : Futures.createCompleted())));
  }

  /** Fails unless every agent that the step needs confirms it. */
  CompletableFuture<Void> sendStep(BoundStep bound) {
    if (bound.followsPowerRemoval()) {
      return completePowerCut(bound);
    }
    Duration timeout = bound.step().parameters().mayBlock() ? RESTART_TIMEOUT : APPLY_TIMEOUT;
    return requireConfirmations(bound, timeout, agent -> agent.applyFault(bound, timeout));
  }

  private CompletableFuture<Void> completePowerCut(BoundStep part) {
    List<AgentPort> required = findRequiredHosts(part.targets(), part.peers());
    long deadlineNanos = timers.getNanos() + BoundStep.CUT_COMPLETION_TIMEOUT.toNanos();
    return requireConfirmations(
        part,
        BoundStep.CUT_COMPLETION_TIMEOUT,
        agent -> {
          CompletableFuture<Void> reply = agent.applyFault(part, APPLY_TIMEOUT);
          return required.contains(agent)
              ? awaitWhileResponsive(agent, reply, deadlineNanos)
              : reply;
        });
  }

  /** Renews {@link #APPLY_TIMEOUT} until {@code deadlineNanos} while the agent answers probes. */
  private CompletableFuture<Void> awaitWhileResponsive(
      AgentPort agent, CompletableFuture<Void> reply, long deadlineNanos) {
    CompletableFuture<Boolean> responsive = detectStall(agent, reply, APPLY_TIMEOUT.dividedBy(3));
    return timers
        .awaitReply(reply, APPLY_TIMEOUT)
        .exceptionallyCompose(
            failure ->
                !reply.isDone() && responsive.getNow(false) && timers.getNanos() < deadlineNanos
                    ? awaitWhileResponsive(agent, reply, deadlineNanos)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Void> requireConfirmations(
      BoundStep bound, Duration timeout, Function<AgentPort, CompletableFuture<Void>> request) {
    List<AgentPort> required = findRequiredHosts(bound.targets(), bound.peers());
    return callHosts(bound.targets(), bound.peers(), timeout, request)
        .thenCompose(replies -> Futures.awaitAll(required.stream().map(replies::get)));
  }

  /** Only harness processes have links to ledger nodes, so other targets do not involve those. */
  private <T> CompletableFuture<Map<AgentPort, CompletableFuture<T>>> callHosts(
      List<String> targets,
      List<String> peers,
      Duration timeout,
      Function<AgentPort, CompletableFuture<T>> request) {
    List<AgentPort> required = findRequiredHosts(targets, peers);
    List<AgentPort> recipients =
        targets.stream().allMatch(this::isUnderTest)
            ? required
            : agents.getHosts(Stream.concat(targets.stream(), peers.stream()).toList());
    return agents.callAgents(
        required,
        recipients,
        timeout,
        agent -> {
          CompletableFuture<T> reply = request.apply(agent);
          if (required.contains(agent)) {
            detectStall(agent, reply, timeout.dividedBy(3));
          }
          return reply;
        });
  }

  /**
   * Tells a stalled agent from a slow command, before the command's own timeout. Returns whether
   * the agent has answered the command or a probe.
   */
  private CompletableFuture<Boolean> detectStall(
      AgentPort agent, CompletableFuture<?> reply, Duration probeTimeout) {
    return timers
        .awaitReply(reply.handle((value, failure) -> true), probeTimeout)
        .exceptionallyCompose(
            slow -> timers.awaitReply(agent.readUptime().thenApply(uptime -> true), probeTimeout))
        .exceptionally(
            failure -> {
              agentStalled |= Failures.unwrapFailure(failure) instanceof TimeoutException;
              return false;
            });
  }

  private List<AgentPort> findRequiredHosts(List<String> targets, List<String> peers) {
    return agents.getHosts(
        Stream.concat(
                targets.stream(), peers.stream().filter(agents.listNonLedgerProcesses()::contains))
            .toList());
  }

  private boolean isUnderTest(String process) {
    return plan.getProcess(process).role().isUnderTest();
  }

  private List<String> listAllProcesses() {
    return plan.processes().stream().map(ProcessPlan::name).toList();
  }
}
