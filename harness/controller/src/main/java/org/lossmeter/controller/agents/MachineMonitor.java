package org.lossmeter.controller.agents;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Failures;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.LoadClock;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.rules.trial.HarnessFailureRules;
import org.lossmeter.settings.AttemptPlan;

/**
 * Tells a failure of the database from one of the machines that an operation needs. An operation
 * has failed only by a reply, or by a timeout during which those machines answered. A machine of
 * the system under test also counts as silent if its disk stalls, or a path between its processes
 * fails.
 */
public final class MachineMonitor {
  /** The interval between the probes of an agent, and the timeout of each. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

  private final AttemptPlan plan;
  private final AgentGroup agents;
  private final ProcessMonitor processMonitor;
  private final Timers timers;
  private final LoadClock clock;
  private final Set<AgentPort> silentAgents = new HashSet<>();
  private final OutageTracker outages = new OutageTracker();
  private final OutageTracker clusterOutages = new OutageTracker();
  private final ProcessGraph topology;
  private Supplier<List<RoundObservation>> rounds = List::of;
  private long lastPauseMillis = Long.MIN_VALUE;

  /** What the machines did during an operation that did not succeed. */
  public enum Availability {
    /** The failure is the database's. */
    ANSWERED,
    /** A machine was silent and has returned, so the operation must be repeated. */
    INTERRUPTED,
    /** A machine was lost, restarted or ran out of disk space, so the operation has no result. */
    FAILED
  }

  public MachineMonitor(
      AttemptPlan plan,
      AgentGroup agents,
      ProcessMonitor processMonitor,
      Timers timers,
      LoadClock clock) {
    this.plan = plan;
    this.agents = agents;
    this.processMonitor = processMonitor;
    this.timers = timers;
    this.clock = clock;
    this.topology = plan.settings().createProcessGraph();
  }

  /** Requires a running clock. {@code begunRounds} supplies the rounds that have a step so far. */
  public void startProbing(Supplier<List<RoundObservation>> begunRounds) {
    rounds = begunRounds;
    timers.superviseTask(timers.pollUntil(PROBE_INTERVAL, this::probePeriodically));
  }

  /** Returns the outages of all needed machines. */
  public OutageTracker getOutages() {
    return outages;
  }

  /** Returns the outages that can delay a failover, or hide it from the controller. */
  public OutageTracker getClusterOutages() {
    return clusterOutages;
  }

  /**
   * Runs {@code operation} until it has {@code succeeded}, or has failed while neither a machine
   * nor the controller was silent, or a machine has failed, or the {@link RestartLimit} is reached.
   * Returns the last result. After a failure, {@link #listFailures} is up to date.
   */
  public <T> CompletableFuture<T> repeatIfInterrupted(
      Supplier<CompletableFuture<T>> operation, Predicate<T> succeeded) {
    return repeatIfInterrupted(operation, succeeded, new RestartLimit());
  }

  private <T> CompletableFuture<T> repeatIfInterrupted(
      Supplier<CompletableFuture<T>> operation, Predicate<T> succeeded, RestartLimit limit) {
    long startMillis = clock.getMillis();
    CompletableFuture<T> result = operation.get();
    return result
        .handle(
            (value, failure) ->
                failure == null && succeeded.test(value)
                    ? result
                    : checkAvailability(startMillis)
                        .thenCompose(
                            availability ->
                                !isPermanent(failure)
                                        && wasInterrupted(availability, startMillis)
                                        && limit.tryRestart(
                                            Math.max(outages.getStartMillis(), lastPauseMillis))
                                    ? repeatIfInterrupted(operation, succeeded, limit)
                                    : result))
        .thenCompose(Function.identity());
  }

  /** Like the other overload, for an operation that fails only with an exception. */
  public <T> CompletableFuture<T> repeatIfInterrupted(Supplier<CompletableFuture<T>> operation) {
    return repeatIfInterrupted(operation, value -> true);
  }

  /** Returns whether every needed machine answers a new probe. */
  public CompletableFuture<Boolean> probeMachines() {
    return probeAgents().thenApply(unused -> silentAgents.isEmpty());
  }

  /** Waits until each machine has replied or is lost, and covers the time since {@code millis}. */
  public CompletableFuture<Availability> checkAvailability(long millis) {
    if (!listFailures().isEmpty()) {
      return CompletableFuture.completedFuture(Availability.FAILED);
    }
    return probeAgents()
        .thenCompose(unused -> processMonitor.awaitRepliesOrLosses(listNeededAgents()))
        .thenApply(
            unused -> {
              if (!listFailures().isEmpty()) {
                return Availability.FAILED;
              }
              List.copyOf(silentAgents).forEach(agent -> recordProbe(agent, true));
              return outages.getEndMillis() > millis
                  ? Availability.INTERRUPTED
                  : Availability.ANSWERED;
            });
  }

  /**
   * Returns the known failures of machines since the last round began. The failure of an earlier
   * controller's machine counts only if it interrupted that round's steps.
   */
  public List<UnplannedFault> listFailures() {
    List<RoundObservation> begun = rounds.get();
    boolean stepsInterrupted = !begun.isEmpty() && !begun.get(begun.size() - 1).completed();
    return new HarnessFailureRules(
            plan.settings().createProcessGraph(),
            selectUnplanned(
                stepsInterrupted
                    ? processMonitor.listFaults()
                    : processMonitor.listFaultsOfCurrentMachines()),
            begun)
        .listFailuresOfLastRound();
  }

  /** Returns whether a machine other than a ledger node's is known to have failed in between. */
  public boolean hasFailedBetween(long startMillis, long endMillis) {
    return new HarnessFailureRules(
            plan.settings().createProcessGraph(),
            selectUnplanned(processMonitor.listFaults()),
            List.of())
        .hasFailedBetween(startMillis, endMillis);
  }

  private List<UnplannedFault> selectUnplanned(List<UnplannedFault> faults) {
    List<AgentPort> targetedAgents = listTargetedAgents();
    return faults.stream()
        .filter(fault -> !targetedAgents.contains(agents.getHost(fault.process())))
        .toList();
  }

  private boolean wasInterrupted(Availability availability, long startMillis) {
    return availability == Availability.INTERRUPTED
        || (availability == Availability.ANSWERED && lastPauseMillis > startMillis);
  }

  private static boolean isPermanent(@Nullable Throwable failure) {
    return failure != null && Failures.unwrapFailure(failure) instanceof PermanentSetupException;
  }

  private CompletableFuture<Boolean> probePeriodically() {
    long startMillis = clock.getMillis();
    // The delay outlasts its duration only if the controller's own process is paused.
    timers
        .awaitDelay(PROBE_INTERVAL)
        .thenRun(
            () -> {
              if (clock.getMillis() - startMillis > 2 * PROBE_INTERVAL.toMillis()) {
                lastPauseMillis = clock.getMillis();
              }
            });
    probeAgents();
    return CompletableFuture.completedFuture(false);
  }

  private CompletableFuture<Void> probeAgents() {
    List<AgentPort> needed = listNeededAgents();
    silentAgents.retainAll(needed);
    return Futures.awaitAll(
        needed.stream()
            .map(
                agent ->
                    timers
                        .awaitReply(agent.probeMachine(listPeers(agent, needed)), PROBE_INTERVAL)
                        .handle(
                            (healthy, failure) ->
                                failure == null && (healthy || !hostsCluster(agent)))
                        .thenAccept(replied -> recordProbe(agent, replied))));
  }

  /** Returns the other machines to which the system under test connects from {@code agent}. */
  private List<Endpoint> listPeers(AgentPort agent, List<AgentPort> needed) {
    List<String> processes = listClusterProcesses();
    List<String> servers =
        processes.stream()
            .filter(process -> agents.getHost(process).equals(agent))
            .flatMap(process -> topology.listServers(process).stream())
            .toList();
    return processes.stream()
        .filter(servers::contains)
        .filter(
            process ->
                needed.contains(agents.getHost(process)) && !agents.getHost(process).equals(agent))
        .map(process -> plan.getProcess(process).agent())
        .distinct()
        .toList();
  }

  private void recordProbe(AgentPort agent, boolean replied) {
    if (!replied) {
      silentAgents.add(agent);
    }
    if (!replied || silentAgents.remove(agent)) {
      outages.recordSilence(clock.getMillis());
      // Only the silence of other agents shows that the controller cannot reach an attached
      // cluster.
      if (hostsCluster(agent) || agent.equals(agents.getLocalAgent()) || isAttached()) {
        clusterOutages.recordSilence(clock.getMillis());
      }
    }
  }

  private boolean hostsCluster(AgentPort agent) {
    return agents.getHosts(listClusterProcesses()).contains(agent);
  }

  /** Returns the processes of the system under test that run on agents. */
  private List<String> listClusterProcesses() {
    return agents.listNonLedgerProcesses().stream()
        .filter(process -> !isAttached() && plan.getProcess(process).role().isUnderTest())
        .toList();
  }

  /** No agent hosts a node of an attached cluster. */
  private boolean isAttached() {
    return plan.settings().database().cluster() != null;
  }

  private List<AgentPort> listNeededAgents() {
    List<AgentPort> targetedAgents = listTargetedAgents();
    return agents
        .getHosts(
            agents.listNonLedgerProcesses().stream()
                .filter(process -> !isAttached() || !plan.getProcess(process).role().isUnderTest())
                .toList())
        .stream()
        .filter(agent -> !targetedAgents.contains(agent))
        .toList();
  }

  /** The silence or failure of a machine that an external step has hit is part of the fault. */
  private List<AgentPort> listTargetedAgents() {
    return plan.settings().mayFailMachines()
        ? agents.getHosts(
            rounds.get().stream()
                .flatMap(round -> round.steps().stream())
                .filter(step -> step.injectsFault() && step.properties().external())
                .flatMap(step -> step.targets().stream())
                .toList())
        : List.of();
  }
}
