package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.common.Failures;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.common.fact.ReferenceStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.fault.HarnessFaults;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.ClientAccess;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.settings.action.LinkActions;
import org.lossmeter.settings.action.ProcessActions;
import org.lossmeter.settings.action.ServerActions;

/**
 * Finds the steps at which the load did not reach the primary. The evidence of load is an ack, a
 * commit that waits for a replica, or a rejection for too few replicas, and each holds only for its
 * own time. None is required while a step or an election can end the acks.
 */
final class IdlePrimaryWatch {
  /** Fewer writes can lack an ack by chance. */
  private static final int MIN_WRITE_COUNT = 10;

  /** The time by which the roles show the result of a step. */
  private static final long ROLE_DELAY_MILLIS = 1_500;

  /** How often one transaction may incur the delay of a link or a disk. */
  private static final int MAX_DELAYS_PER_WRITE = 10;

  /** The most bytes of earlier writes that a connection sends before it awaits a reply. */
  private static final long MAX_PIPELINED_BYTES = 64 << 10;

  private final TrialContext context;
  private final HarnessFaults harnessFaults;
  private final ProcessGraph topology;
  private final SuccessorLoadWatch successorLoad;
  private final Set<String> injectedSteps = new HashSet<>();
  private final Map<String, Duration> delayByStep = new HashMap<>();
  private final Set<String> idleBeforeSteps = new HashSet<>();
  private final Set<String> idleAfterSteps = new HashSet<>();

  /** The steps whose idle time began before the election. No successor can explain it. */
  private final Set<String> idleBeforeElectionSteps = new HashSet<>();

  /** The steps after which the primary has yet to show any load. */
  private final Set<String> pendingSteps = new HashSet<>();

  /** The first sample after the confirmation of each pending step. */
  private final Map<String, LoadObservation> baselineByStep = new HashMap<>();

  private LoadObservation lastSample = LoadObservation.ZERO;
  private LoadObservation lastLoadSample = LoadObservation.ZERO;
  private long replicaShortageCount;
  private long maxIdleMillis = LoadRules.MAX_IDLE_MILLIS;
  private List<String> lastPrimaries = List.of();

  /** The node that the load must reach; null while a step or an election can end the acks. */
  private @Nullable String watchedPrimary;

  /**
   * Whether {@code watchedPrimary} has shown load since the last step or election. Until then the
   * clients may be reconnecting, which excuses every step except the round's fault.
   */
  private boolean loadSeen;

  /** The primary that has acknowledged writes since the end of the steps that are still recent. */
  private @Nullable String resumedPrimary;

  /** Whether the replicas have blocked a write since the last ack of {@code watchedPrimary}. */
  private boolean blocked;

  /** Increases whenever the replies to earlier queries become obsolete. */
  private long queryGeneration;

  private boolean idle;

  IdlePrimaryWatch(TrialContext context, HarnessFaults harnessFaults) {
    this.context = context;
    this.harnessFaults = harnessFaults;
    this.topology = context.plan().settings().createProcessGraph();
    this.successorLoad = new SuccessorLoadWatch(context.monitor(), this::queryCommitWait);
  }

  /**
   * Returns whether the primary was idle just before {@code step}, or from it until the election.
   */
  boolean wasIdleAt(String step) {
    return idleBeforeSteps.contains(step) || idleAfterSteps.contains(step);
  }

  /** {@code marked} holds the counters at the marker of {@code step}. */
  void recordInjection(FaultStep step, LoadObservation marked, List<StepObservation> begunSteps) {
    recordSample(marked, begunSteps);
    if (injectedSteps.isEmpty()) {
      // The window's share of acks bounds the idle time only at a constant rate.
      lastLoadSample = context.workers().findIdleStart(marked);
      idle = exceedsIdleLimit(lastLoadSample, maxIdleMillis);
    }
    if (hitsIdleSuccessor(step, begunSteps)) {
      idleBeforeSteps.add(step.name());
    }
    injectedSteps.add(step.name());
    findDelay(step).ifPresent(delay -> delayByStep.put(step.name(), delay));
    if (watchedPrimary != null && !hasFailoverBegun()) {
      if (loadSeen) {
        pendingSteps.add(step.name());
      }
      if ((loadSeen || step.name().equals(ReferenceStep.NAME)) && isIdleSince(lastLoadSample)) {
        idleBeforeSteps.add(step.name());
      }
    }
  }

  private boolean hitsIdleSuccessor(FaultStep step, List<StepObservation> begunSteps) {
    List<StepObservation> steps = listInjectedSteps(begunSteps);
    return begunSteps.stream()
        .filter(begun -> begun.name().equals(step.name()))
        .flatMap(begun -> successorLoad.findIdlePeriod(begun).stream())
        .anyMatch(
            period -> exceedsIdleLimit(period.start(), computeMaxIdleMillis(steps, period.node())));
  }

  private List<StepObservation> listInjectedSteps(List<StepObservation> begunSteps) {
    return begunSteps.stream().filter(step -> injectedSteps.contains(step.name())).toList();
  }

  /** Returns the longest time for which {@code step} holds one operation, if that is bounded. */
  private Optional<Duration> findDelay(FaultStep step) {
    return step.findParameters(LinkActions.Delay.class)
        .map(LinkActions.Delay::delay)
        .or(() -> step.findParameters(DiskActions.Delay.class).map(DiskActions.Delay::delay))
        .or(
            () ->
                step.findParameters(ProcessActions.PeriodicPause.class)
                    .map(ProcessActions.PeriodicPause::delay))
        // A setting that ends the acks leaves the later steps without load.
        .or(
            () ->
                step.findParameters(ServerActions.ChangeSetting.class).map(unused -> Duration.ZERO))
        .or(() -> step.findParameters(LinkActions.Limit.class).map(this::computeTransmissionTime));
  }

  private Duration computeTransmissionTime(LinkActions.Limit limit) {
    LoadSettings load = context.plan().settings().load();
    long commitBytes =
        (long) load.computeMaxPayloadBytes()
            * Objects.requireNonNullElse(load.writesPerCommit(), 1);
    return Duration.ofSeconds(MAX_PIPELINED_BYTES + commitBytes).dividedBy(limit.bandwidth());
  }

  void recordSample(LoadObservation sample, List<StepObservation> begunSteps) {
    if (sample.millis() < lastSample.millis()) {
      return;
    }
    LoadInterval interval = new LoadInterval(lastSample, sample);
    long intervalStartMillis = lastSample.millis();
    long earlierShortageCount = replicaShortageCount;
    lastSample = sample;
    replicaShortageCount = context.workers().getHistory().countReplicaShortages();
    List<StepObservation> steps = listInjectedSteps(begunSteps);
    successorLoad.recordSample(
        interval, steps, node -> mayWithholdAcks(steps, node) || hasDiskFault(steps, node));
    String primary = updatePrimary(steps).orElse(null);
    if (primary == null || mayWithholdAcks(steps, primary)) {
      stopWatching();
      if (primary == null
          || mayWithholdAcks(listStepsInEffect(steps, intervalStartMillis), primary)) {
        resumedPrimary = null;
      } else if (interval.countAcks(primary) > 0) {
        resumedPrimary = primary;
        lastLoadSample = sample;
      }
      return;
    }
    if (primary.equals(resumedPrimary)) {
      watchedPrimary = primary;
      loadSeen = true;
      idle = false;
    }
    resumedPrimary = null;
    maxIdleMillis = computeMaxIdleMillis(steps, primary);
    List<String> destinations = listDestinations(steps, primary);
    if (destinations.stream().anyMatch(node -> mayWithholdAcks(steps, node))) {
      stopWatching();
    } else if (destinations.stream().anyMatch(node -> hasDiskFault(steps, node))) {
      stopWatching();
      recordAcks(primary);
    } else if (replicaShortageCount > earlierShortageCount
        && steps.stream().anyMatch(StepObservation::mayCauseElection)) {
      recordBlockedLoad(primary, steps);
    } else if (interval.countAcks(primary) > 0) {
      recordAcks(primary);
    } else if (destinations.stream().anyMatch(node -> interval.countAcks(node) > 0)) {
      recordSuccessorLoad(primary, steps);
    } else if (watchedPrimary != null) {
      checkCommits(primary, destinations, steps);
    } else {
      recordLoad(primary);
      loadSeen = false;
    }
    if (mayRoutersLackPrimary()) {
      loadSeen = false;
      pendingSteps.clear();
      baselineByStep.clear();
    }
    steps.stream().filter(step -> pendingSteps.contains(step.name())).forEach(this::checkStep);
  }

  /**
   * Returns the node that the load must reach. A blocked primary stays that node during a failover,
   * because it can fall back to async later. Only the built-in manager leaves it its clients.
   */
  private Optional<String> updatePrimary(List<StepObservation> steps) {
    List<String> earlierPrimaries = lastPrimaries;
    lastPrimaries = listPrimaries(steps);
    if (blocked
        && context.getFailoverSettings().hasBuiltinManager()
        && lastPrimaries.containsAll(earlierPrimaries)
        && topology.listProcesses(ProcessKind.DATABASE).stream()
            .noneMatch(node -> affectsControllerLink(steps, node))) {
      return Optional.ofNullable(watchedPrimary);
    }
    if (!lastPrimaries.equals(earlierPrimaries)) {
      stopWatching();
    }
    return hasFailoverBegun() ? Optional.empty() : Optional.of(lastPrimaries.get(0));
  }

  /**
   * Only the built-in manager's election is visible on the nodes. Another tool also counts as
   * electing while it is unreachable, so its state explains nothing while the primary replies.
   */
  private boolean hasFailoverBegun() {
    return lastPrimaries.size() != 1
        || (context.monitor().isElectionUnderWay()
            && (context.getFailoverSettings().hasBuiltinManager()
                || context.monitor().listStatuses().stream().noneMatch(NodeStatus::primary)));
  }

  /** A router forwards writes only to the node that the failover tool reports as its leader. */
  private boolean mayRoutersLackPrimary() {
    return !topology.listProcesses(ProcessKind.ROUTER).isEmpty()
        && context.monitor().isElectionUnderWay();
  }

  /** Returns {@code primary} and each successor to which all of its clients may have moved. */
  private List<String> listDestinations(List<StepObservation> steps, String primary) {
    List<StepObservation> partitions =
        steps.stream()
            .filter(
                step -> step.hasImpact(Impact.LINK_OUTAGE) && step.lastsBeyond(lastSample.millis()))
            .toList();
    List<String> workers = new ClientAccess(topology, primary).listUnaffectedWorkers(partitions);
    return lastPrimaries.stream()
        .filter(
            node ->
                new ClientAccess(topology, node)
                    .listUnaffectedWorkers(partitions)
                    .containsAll(workers))
        .toList();
  }

  /** A primary that stops replying keeps its role, unless a step explains the missing status. */
  private List<String> listPrimaries(List<StepObservation> steps) {
    List<NodeStatus> statuses = context.monitor().listStatuses();
    List<String> primaries =
        statuses.stream().filter(NodeStatus::primary).map(NodeStatus::node).toList();
    String primary = watchedPrimary;
    if (!primaries.isEmpty() || primary == null || mayBeDemoting()) {
      return primaries;
    }
    return statuses.stream().anyMatch(status -> status.node().equals(primary))
            || affectsControllerLink(steps, primary)
        ? primaries
        : lastPrimaries;
  }

  /** Another failover tool can stop a partitioned primary before the election. */
  private boolean mayBeDemoting() {
    return blocked && !context.getFailoverSettings().hasBuiltinManager();
  }

  private boolean affectsControllerLink(List<StepObservation> steps, String primary) {
    return Stream.concat(steps.stream(), harnessFaults.listStepsSoFar().stream())
        .filter(this::lastedUntilLastAck)
        .anyMatch(
            step ->
                topology.listProcesses(ProcessKind.CONTROLLER).stream()
                    .anyMatch(controller -> step.affectsLink(controller, primary)));
  }

  private long computeMaxIdleMillis(List<StepObservation> steps, String primary) {
    ClientAccess access = new ClientAccess(topology, primary);
    long delayMillis =
        steps.stream()
            .filter(this::lastedUntilLastAck)
            .filter(
                step ->
                    access.affectsAnyWorker(step) || InjectionWatch.mayDelayStatus(step, primary))
            .mapToLong(step -> delayByStep.getOrDefault(step.name(), Duration.ZERO).toMillis())
            .sum();
    return LoadRules.MAX_IDLE_MILLIS + MAX_DELAYS_PER_WRITE * delayMillis;
  }

  private boolean lastedUntilLastAck(StepObservation step) {
    return step.lastsBeyond(lastLoadSample.millis() - ROLE_DELAY_MILLIS);
  }

  private boolean isRecent(StepObservation step) {
    return step.lastsBeyond(lastSample.millis() - ROLE_DELAY_MILLIS);
  }

  private List<StepObservation> listStepsInEffect(List<StepObservation> steps, long millis) {
    return steps.stream()
        .filter(step -> step.lastsBeyond(millis) || mayTakeEffectLater(step))
        .toList();
  }

  private Stream<StepObservation> streamUnboundedSteps(List<StepObservation> steps) {
    return steps.stream()
        .filter(step -> !delayByStep.containsKey(step.name()))
        .filter(step -> step.resolveProperties().evidence() != Evidence.LAG)
        .filter(step -> isRecent(step) || mayTakeEffectLater(step));
  }

  /** {@link ExternalWindows} covers the time until such an effect. */
  private boolean mayTakeEffectLater(StepObservation step) {
    return step.resolveProperties().external()
        && context
            .monitor()
            .getHistory()
            .listPromotions(step.startMillis(), Long.MAX_VALUE)
            .isEmpty();
  }

  private boolean mayWithholdAcks(List<StepObservation> steps, String primary) {
    List<StepObservation> recent =
        streamUnboundedSteps(steps).filter(step -> !isDiskStep(step)).toList();
    return new ClientAccess(topology, primary).listUnaffectedWorkers(recent).isEmpty()
        || recent.stream()
            .anyMatch(
                step ->
                    InjectionWatch.mayDelayStatus(step, primary)
                        || (step.resolveProperties().external()
                            && step.resolveProperties().evidence() == Evidence.PROMOTIONS)
                        || disturbsOtherProcess(step));
  }

  /** Unlike other steps on {@code node}, a disk fault explains nothing after its end. */
  private boolean hasDiskFault(List<StepObservation> steps, String node) {
    return streamUnboundedSteps(steps)
        .anyMatch(step -> isDiskStep(step) && step.targets().contains(node));
  }

  private static boolean isDiskStep(StepObservation step) {
    return step.resolveProperties().evidence() == Evidence.DISK_OPERATIONS;
  }

  /** No write depends on a failover tool that only monitors the nodes. */
  private boolean disturbsOtherProcess(StepObservation step) {
    return !step.resolveProperties().affectsLinks()
        && step.mayCauseElection()
        && step.targets().stream()
            .filter(target -> !topology.hasKind(target, ProcessKind.MONITOR))
            .anyMatch(target -> !topology.hasKind(target, ProcessKind.DATABASE));
  }

  private void recordAcks(String primary) {
    recordLoad(primary);
    blocked = false;
    queryGeneration++;
    idleAfterSteps.removeAll(baselineByStep.keySet());
    pendingSteps.removeAll(baselineByStep.keySet());
    baselineByStep.clear();
  }

  /** Each lasting step needs further evidence, because only the writes after a wait can be lost. */
  private void recordBlockedLoad(String primary, List<StepObservation> steps) {
    List<String> lastingSteps =
        steps.stream()
            .filter(step -> step.lastsBeyond(lastSample.millis()))
            .map(StepObservation::name)
            .toList();
    if (blocked) {
      pendingSteps.retainAll(lastingSteps);
    }
    recordLoad(primary);
    blocked = true;
    idleAfterSteps.removeAll(pendingSteps);
    lastingSteps.stream().filter(step -> !idleAfterSteps.contains(step)).forEach(pendingSteps::add);
    baselineByStep.clear();
  }

  private void recordSuccessorLoad(String primary, List<StepObservation> steps) {
    List<String> unexplainedSteps =
        idleBeforeElectionSteps.stream().filter(idleAfterSteps::contains).toList();
    recordBlockedLoad(primary, steps);
    idleAfterSteps.addAll(unexplainedSteps);
  }

  private void recordLoad(String primary) {
    watchedPrimary = primary;
    loadSeen = true;
    idle = false;
    lastLoadSample = lastSample;
  }

  private void stopWatching() {
    watchedPrimary = null;
    blocked = false;
    queryGeneration++;
    pendingSteps.clear();
    baselineByStep.clear();
  }

  private boolean isWaitExpected() {
    TrialSettings settings = context.plan().settings();
    return settings.replication().mode() != ReplicationMode.ASYNC || settings.load().waitForFsync();
  }

  private void checkCommits(String primary, List<String> nodes, List<StepObservation> steps) {
    // The query is still needed: a node's own server files can make it synchronous.
    idle |= !blocked && !isWaitExpected();
    long generation = queryGeneration;
    Futures.collectResults(nodes.stream().map(this::queryCommitWait).toList())
        .thenAccept(
            waits -> {
              if (generation != queryGeneration) {
                return;
              }
              if (!loadSeen && waits.contains(true)) {
                // It may be no client's commit, so it must not make the lasting steps pending.
                lastLoadSample = lastSample;
                idle = false;
                return;
              }
              if (nodes.contains(primary) && waits.get(nodes.indexOf(primary))) {
                recordBlockedLoad(primary, steps);
                return;
              }
              if (waits.contains(true)) {
                recordSuccessorLoad(primary, steps);
                return;
              }
              if (blocked && !idle) {
                // The wait may have lasted until this query.
                lastLoadSample = lastSample;
                baselineByStep.replaceAll((step, baseline) -> lastSample);
              }
              idle = true;
            });
  }

  /** Returns whether a commit on {@code node} may be waiting for a replica. */
  private CompletableFuture<Boolean> queryCommitWait(String node) {
    return context
        .timers()
        .awaitReply(
            context.cluster().findUnconfirmedCommit(node), UnconfirmedCommitWatch.QUERY_TIMEOUT)
        .handle(
            (commit, failure) -> {
              if (failure == null) {
                return commit.isPresent();
              }
              if (mayBeDemoting()) {
                stopWatching();
              }
              return isWaitExpected()
                  && Failures.unwrapFailure(failure) instanceof UnsupportedOperationException;
            });
  }

  private void checkStep(StepObservation step) {
    if (step.status() != StepObservation.Status.APPLIED || !step.lastsBeyond(lastSample.millis())) {
      return;
    }
    if (isIdleSince(baselineByStep.computeIfAbsent(step.name(), name -> lastSample))) {
      boolean added = idleAfterSteps.add(step.name());
      if (!hasFailoverBegun()) {
        idleBeforeElectionSteps.add(step.name());
      } else if (added) {
        idleBeforeElectionSteps.remove(step.name());
      }
    }
  }

  private boolean isIdleSince(LoadObservation start) {
    return idle && exceedsIdleLimit(start, maxIdleMillis);
  }

  private boolean exceedsIdleLimit(LoadObservation start, long limitMillis) {
    LoadInterval interval = new LoadInterval(start, lastSample);
    return interval.countIncrease(LoadObservation::millis) > limitMillis
        && interval.countIncrease(LoadObservation::countOffered) >= MIN_WRITE_COUNT;
  }
}
