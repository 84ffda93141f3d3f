package org.lossmeter.controller.round;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Failures;
import org.lossmeter.control.RestoreLimits;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.async.Timers;
import org.lossmeter.controller.fault.StepInjector;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Returns the cluster to its state at set-up, under the primary that a finished round read.
 * Idempotent.
 */
final class ClusterRestore {
  private static final Duration BASE_TIMEOUT = Duration.ofMinutes(2);

  /** A rebuild copies all data, so the timeout grows by this fraction of the load so far. */
  private static final int LOAD_TIME_DIVISOR = 5;

  private static final long MAX_STALL_MILLIS = 250;

  private final TrialContext context;
  private final RestoreLog restoreLog;
  private final SegmentPublisher segments;
  private final int roundNumber;
  private final String idPrefix;
  private final List<String> targets;
  private final ReadObservation read;
  private final String cursor;
  private final ExpectedRows expected;
  private final Duration timeout;
  private long startNanos;

  /** Null unless the cluster is an existing one. */
  private final @Nullable HookedRestore hookedRestore;

  private @Nullable CompletableFuture<Void> latestAttempt;

  /**
   * {@code observationCount} role observations were saved after the restore, which ended at {@code
   * millis}. {@code loadInterrupted} is whether writes were dropped or unacknowledged during it.
   */
  record Result(String primary, long millis, int observationCount, boolean loadInterrupted) {}

  ClusterRestore(
      TrialContext context,
      RestoreLog restoreLog,
      int roundNumber,
      RoundObservation round,
      String cursor,
      ExpectedRows expected,
      SegmentPublisher segments) {
    this.segments = segments;
    this.context = context;
    this.restoreLog = restoreLog;
    this.roundNumber = roundNumber;
    this.idPrefix = RoundPlan.formatIdPrefix(roundNumber);
    this.targets =
        round.steps().stream().flatMap(step -> step.targets().stream()).distinct().toList();
    this.read = Objects.requireNonNull(round.read());
    this.cursor = cursor;
    this.expected = expected;
    // Another failover tool gets failover.deadline to restore a node before the rebuild starts.
    FailoverSettings failover = context.getFailoverSettings();
    this.timeout =
        BASE_TIMEOUT
            .plus(failover.hasBuiltinManager() ? Duration.ZERO : failover.deadline())
            .plusMillis(context.clock().getMillis() / LOAD_TIME_DIVISOR)
            .truncatedTo(ChronoUnit.SECONDS);
    this.startNanos = context.timers().getNanos();
    this.hookedRestore =
        context.plan().settings().database().cluster() == null
            ? null
            : new HookedRestore(context, roundNumber, read.node(), listOtherNodes());
  }

  /**
   * Completes once every other node is a replica that has caught up. A restore is {@code repeated}
   * after the silence of a machine, which counts as an interruption of the load.
   */
  CompletableFuture<Result> restoreCluster(boolean repeated) {
    CompletableFuture<LoadObservation> startCounters = context.workers().observeLoad();
    return runRestoreHook()
        .thenCompose(unused -> retryRestore(null))
        .exceptionallyCompose(this::saveAndFail)
        // The wait for a stalled ledger must not count towards the timeout of the restore.
        .thenCompose(unused -> restoreLog.awaitDecisions())
        .thenCompose(unused -> context.workers().observeLoad())
        .thenCombine(startCounters, (end, start) -> repeated || hasInterruptedLoad(start, end))
        .thenCompose(
            loadInterrupted ->
                Futures.runSequence(context.monitor()::probeAllNodes, this::checkPrimary)
                    .thenCompose(unused -> saveResult(loadInterrupted)));
  }

  /**
   * Repeats only a hook that failed, because one that rebuilds a node would never let it catch up.
   * No timeout but its own ends a running hook, and the time to catch up starts when it returns.
   */
  private CompletableFuture<Void> runRestoreHook() {
    HookedRestore hooked = hookedRestore;
    if (hooked == null) {
      return Futures.createCompleted();
    }
    Timers timers = context.timers();
    return Futures.runSequence(
            () -> timers.callWithRetries("the restore", timeout, this::prepareRestore),
            () -> Futures.awaitAll(listOtherNodes().stream().map(this::checkReplica)),
            () ->
                timers.callWithRetries(
                    "the restore",
                    timeout,
                    () -> checkPrimary().thenCompose(unused -> hooked.runHook(timeout))))
        .thenRun(() -> startNanos = timers.getNanos());
  }

  /**
   * Saves the damage that the hook may erase. A node whose read hangs is restored unchecked. Only
   * the agent that runs the hook knows whether it has started, so that agent reads the node.
   */
  private CompletableFuture<?> checkReplica(String node) {
    AgentPort agent = context.agents().getLocalAgent();
    return context
        .timers()
        .awaitReply(agent.checkReplica(roundNumber, node, read.node(), cursor, expected), timeout)
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof TimeoutException
                    ? Futures.createCompleted()
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(unused -> saveObservations(agent));
  }

  /**
   * Renews the timeout while a replica's backlog shrinks. Without {@code previousSample}, the
   * comparison starts after half of the timeout, when the nodes have restarted.
   */
  private CompletableFuture<Void> retryRestore(@Nullable LagSample previousSample) {
    Timers timers = context.timers();
    Duration elapsed = measureElapsed();
    Duration period = Collections.min(List.of(timeout, computeMaxDuration().minus(elapsed)));
    CompletableFuture<Void> restored =
        timers.callWithRetries(
            "the restore",
            startNanos,
            elapsed.plus(period),
            () -> timers.awaitReply(continueAttempt(), period));
    CompletableFuture<LagSample> earlier =
        previousSample != null
            ? CompletableFuture.completedFuture(previousSample)
            : timers
                .awaitReply(restored, timeout.dividedBy(2))
                .thenApply(unused -> new LagSample(read.node(), Map.of()))
                .exceptionallyCompose(unfinished -> LagSample.takeSample(context, read.node()));
    return restored.exceptionallyCompose(
        failure ->
            Failures.unwrapFailure(failure) instanceof PermanentSetupException
                    || measureElapsed().compareTo(computeMaxDuration()) >= 0
                ? restored
                : earlier.thenCompose(sample -> retryIfCatchingUp(sample, restored)));
  }

  private Duration measureElapsed() {
    return Duration.ofNanos(context.timers().getNanos() - startNanos)
        .truncatedTo(ChronoUnit.SECONDS);
  }

  private Duration computeMaxDuration() {
    return timeout.plus(RestoreLimits.MAX_EXTENSION);
  }

  private CompletableFuture<Void> retryIfCatchingUp(
      LagSample earlier, CompletableFuture<Void> failed) {
    return LagSample.takeSample(context, read.node())
        .thenCompose(
            sample -> {
              if (!sample.hasSmallerBacklog(earlier)) {
                return failed;
              }
              context.progress().recordRestoreExtension();
              return retryRestore(sample);
            });
  }

  /** An attempt that outlasted a timeout may still be running, or have succeeded since. */
  private CompletableFuture<Void> continueAttempt() {
    if (latestAttempt == null || latestAttempt.isCompletedExceptionally()) {
      latestAttempt = attemptRestore();
    }
    return latestAttempt;
  }

  /** Counters that are read at different instants differ by up to one slot per worker. */
  private boolean hasInterruptedLoad(LoadObservation start, LoadObservation end) {
    LoadInterval interval = new LoadInterval(start, end);
    long missingCount =
        Math.max(
                interval.countIncrease(LoadObservation::countDropped),
                interval.countExpectedAcks()
                    - interval.countIncrease(LoadObservation::countAcknowledged))
            - context.plan().settings().load().workers();
    // A worker that stalls at the end of the restore shows only in its late reply.
    return context.clock().getMillis() - end.millis() > MAX_STALL_MILLIS
        || (double) missingCount * (end.millis() - start.millis())
            > (double) MAX_STALL_MILLIS * (end.scheduled() - start.scheduled());
  }

  /**
   * A slow ledger also stalls the clients, so that time belongs to the next round's load window.
   */
  private CompletableFuture<Result> saveResult(boolean loadInterrupted) {
    long restoredMillis = context.clock().getMillis();
    return context
        .monitor()
        .saveObservations()
        .thenApply(
            observationCount -> {
              long savedMillis = context.clock().getMillis();
              boolean stalled = savedMillis - restoredMillis > MAX_STALL_MILLIS;
              return new Result(
                  read.node(),
                  stalled ? restoredMillis : savedMillis,
                  observationCount,
                  loadInterrupted);
            });
  }

  private CompletableFuture<Void> attemptRestore() {
    HookedRestore hooked = hookedRestore;
    CompletableFuture<Void> restored =
        hooked == null
            ? prepareRestore().thenCompose(unused -> restoreOwnNodes())
            : checkPrimary().thenCompose(unused -> hooked.confirmReplicas());
    return restored.thenCompose(unused -> context.cluster().confirmReplication(read.node()));
  }

  private CompletableFuture<Void> prepareRestore() {
    return checkPrimary()
        .thenCompose(unused -> new StepInjector(context).prepareRestore(idPrefix, targets));
  }

  private CompletableFuture<Void> restoreOwnNodes() {
    return Futures.awaitAll(listOtherNodes().stream().map(this::restoreNode))
        .thenCompose(unused -> context.cluster().restoreReplication(read.node()));
  }

  private List<String> listOtherNodes() {
    return context.plan().getProcesses(Role.DATABASE).stream()
        .map(ProcessPlan::name)
        .filter(node -> !node.equals(read.node()))
        .toList();
  }

  /** A restore that fails may have found or repaired something first. */
  private CompletableFuture<Void> restoreNode(String node) {
    AgentPort agent = context.agents().getHost(node);
    CompletableFuture<Void> restore =
        agent.restoreNode(
            roundNumber, node, read.node(), cursor, expected, AgentGroup.REPLY_TIMEOUT);
    return restore
        .exceptionally(failure -> null)
        .thenCompose(unused -> saveObservations(agent))
        .thenCompose(unused -> restore);
  }

  private CompletableFuture<?> saveObservations(AgentPort agent) {
    return restoreLog
        .fetchObservations(agent)
        .thenCompose(
            unused -> {
              boolean damaged =
                  restoreLog.listObservations(roundNumber).stream()
                      .anyMatch(observation -> observation.kind().isDamage());
              return damaged
                  ? CompletableFuture.allOf(segments.publishOpenRound())
                  : Futures.createCompleted();
            });
  }

  /**
   * A restore that exceeded its timeout has not returned, so its observations are still unsaved.
   */
  private CompletableFuture<Void> saveAndFail(Throwable failure) {
    List<String> nodes =
        context.plan().getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
    List<AgentPort> agents =
        hookedRestore == null
            ? context.agents().getHosts(nodes)
            : List.of(context.agents().getLocalAgent());
    return Futures.awaitAll(agents.stream().map(this::saveObservations))
        .exceptionally(unreachable -> null)
        .thenCompose(unused -> restoreLog.awaitDecisions())
        .thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  /** A failover after the read belongs to no round, so only the final read may follow it. */
  private CompletableFuture<Void> checkPrimary() {
    List<RoleObservation> promotions =
        context.monitor().getHistory().listPromotions(read.endMillis(), Long.MAX_VALUE);
    return promotions.isEmpty()
        ? Futures.createCompleted()
        : CompletableFuture.failedFuture(
            new PermanentSetupException(
                promotions.get(0).node() + " became writable after the read of " + read.node()));
  }
}
