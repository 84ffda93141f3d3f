package org.lossmeter.controller.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.agent.AgentClient;
import org.lossmeter.agent.BoundStep;
import org.lossmeter.agent.ProcessStatus;
import org.lossmeter.controller.remote.AgentGroup;
import org.lossmeter.controller.remote.Tasks;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.Signal;

/**
 * Applies single fault steps through the agents and the database's administration interface.
 * Thread-safe.
 */
public final class StepInjector {
  /** An agent that a real fault has cut off must not delay the next step for long. */
  private static final Duration APPLY_TIMEOUT = Duration.ofSeconds(5);

  /** A restart is confirmed only after the process has recovered. */
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(2);

  private final AttemptPlan plan;
  private final AgentGroup agents;

  public StepInjector(AttemptPlan plan, AgentGroup agents) {
    this.plan = plan;
    this.agents = agents;
  }

  /** Applies a step that agents implement, and throws unless every agent concerned confirms it. */
  void applyStep(BoundStep bound)
      throws ExecutionException, InterruptedException, TimeoutException {
    FaultStep step = bound.step();
    if (step.action() == Action.POWER_CUT) {
      freezeAndSilence(bound);
    }
    if (step.action() == Action.RESTART) {
      bound.targets().forEach(target -> revertEffects(formatSilenceId(target)));
    }
    sendSteps(List.of(bound));
    if (step.signal() == Signal.KILL || step.action() == Action.POWER_CUT) {
      discardHeldBytes(bound.targets());
    }
  }

  /**
   * Ends the link, disk and SIGSTOP effects of every step whose ID starts with {@code idPrefix}.
   */
  Set<AgentClient> revertEffects(String idPrefix) {
    return Tasks.collectConfirmations(
        agents.getAll(),
        APPLY_TIMEOUT,
        agent -> agent.getApi().revertFaults(plan.attemptId(), idPrefix));
  }

  /**
   * Reverts as {@link #revertEffects} does, and throws unless the agent of each of {@code
   * processes} confirms it.
   */
  void healProcesses(String idPrefix, Collection<String> processes) throws IOException {
    Set<AgentClient> confirmed = revertEffects(idPrefix);
    List<String> unconfirmed =
        processes.stream()
            .filter(process -> !confirmed.containsAll(agents.getHosts(List.of(process))))
            .toList();
    if (!unconfirmed.isEmpty()) {
      throw new IOException("the agents of " + unconfirmed + " did not confirm the heal");
    }
  }

  /** Returns how many processes, bytes or disk operations the step affected, by target. */
  Map<String, Long> countEffect(BoundStep bound) {
    return Tasks.collectReplies(
            findHosts(bound),
            APPLY_TIMEOUT,
            agent -> agent.getApi().getFaultEffect(plan.attemptId(), bound.id()))
        .values()
        .stream()
        .flatMap(counts -> counts.entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, Long::sum));
  }

  /**
   * Restarts those of {@code processes} that are not running, and restores the links of all of
   * them.
   */
  void restoreProcesses(String id, Collection<String> processes)
      throws ExecutionException, InterruptedException, TimeoutException {
    processes.forEach(process -> revertEffects(formatSilenceId(process)));
    List<String> stopped =
        agents.listProcesses().values().stream()
            .filter(process -> !process.running() && processes.contains(process.name()))
            .map(ProcessStatus::name)
            .toList();
    sendSteps(List.of(new BoundStep(id, FaultStep.of(Action.RESTART), stopped, List.of())));
  }

  /**
   * Freezes every target before it kills any, so that no target outlives another. The links of a
   * target that stays down are silent until its restart, as those of a machine without power are.
   */
  private void freezeAndSilence(BoundStep bound)
      throws ExecutionException, InterruptedException, TimeoutException {
    // A frozen controller could not go on to kill itself.
    List<String> targets =
        bound.targets().stream()
            .filter(target -> plan.getProcess(target).role() != Role.CONTROLLER)
            .toList();
    FaultStep freeze = FaultStep.of(Action.SIGNAL).withSignal(Signal.STOP);
    sendSteps(List.of(new BoundStep(bound.id() + "freeze", freeze, targets, List.of())));
    sendSteps(
        targets.stream()
            .filter(
                target ->
                    plan.getProcess(target).role() == Role.DATABASE || !bound.step().autoRestart())
            .map(this::bindSilence)
            .toList());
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

  private void discardHeldBytes(List<String> senders) {
    Tasks.collectConfirmations(
        agents.getAll(),
        APPLY_TIMEOUT,
        agent ->
            combine(
                senders.stream()
                    .map(sender -> agent.getApi().discardFrom(plan.attemptId(), sender))));
  }

  private void sendSteps(List<BoundStep> steps)
      throws ExecutionException, InterruptedException, TimeoutException {
    boolean restart = steps.stream().anyMatch(bound -> bound.step().action() == Action.RESTART);
    combine(
            steps.stream()
                .flatMap(
                    bound ->
                        findHosts(bound).stream()
                            .map(agent -> agent.getApi().applyFault(plan.attemptId(), bound))))
        .get((restart ? RESTART_TIMEOUT : APPLY_TIMEOUT).toNanos(), TimeUnit.NANOSECONDS);
  }

  private List<AgentClient> findHosts(BoundStep bound) {
    return agents.getHosts(
        Stream.concat(bound.targets().stream(), bound.peers().stream()).toList());
  }

  private static CompletableFuture<Void> combine(Stream<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
