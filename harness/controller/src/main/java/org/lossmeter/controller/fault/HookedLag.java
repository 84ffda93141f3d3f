package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.ReplicationMode;

/**
 * Runs a hook that obstructs replication, and observes its effect while that lasts: each replica
 * behind the affected links or appliers must fall behind.
 */
final class HookedLag {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A limit or a loss needs some traffic to cause lag. */
  private static final long MAX_OBSERVATION_MILLIS = 3_000;

  private final TrialContext context;
  private final BoundStep bound;
  private final LagProbe probe;
  private final Set<String> laggingNodes = new HashSet<>();
  private Map<String, Long> baseline = Map.of();
  private String primary = "";

  HookedLag(TrialContext context, BoundStep bound) {
    this.context = context;
    this.bound = bound;
    this.probe = new LagProbe(context);
  }

  CompletableFuture<Void> runStep() {
    primary = probe.findPrimary().orElse("");
    return Futures.runSequence(
        () -> probe.measureBaseline().thenAccept(lags -> baseline = lags),
        () -> new ClusterHooks(context).applyStep(bound),
        () ->
            context
                .workers()
                .observeLoad()
                .thenCompose(
                    start -> context.timers().repeatUntil(POLL_INTERVAL, () -> observeLag(start))));
  }

  List<StepEffect> listEffects() {
    return bound.targets().stream()
        .map(target -> StepEffect.ofProcess(target, hasEffect(target) ? 1 : 0))
        .toList();
  }

  /** Returns whether the observation is over. */
  private CompletableFuture<Boolean> observeLag(LoadObservation start) {
    List<String> replicas =
        bound.targets().stream().flatMap(target -> listReplicas(target).stream()).toList();
    Map<String, Long> monitored = new TreeMap<>(baseline);
    monitored.keySet().retainAll(replicas);
    return probe
        .listIncreases(monitored, replicas)
        .thenAccept(effects -> effects.forEach(effect -> laggingNodes.add(effect.target())))
        .thenCompose(unused -> context.workers().observeLoad())
        .thenApply(
            end -> {
              if (areCommitsWaiting(new LoadInterval(start, end))) {
                laggingNodes.addAll(replicas);
              }
              return laggingNodes.containsAll(replicas)
                  || end.millis() - start.millis() > MAX_OBSERVATION_MILLIS;
            });
  }

  /**
   * A primary whose commits wait for a replica may report a position that does not include them.
   */
  private boolean areCommitsWaiting(LoadInterval interval) {
    return context.plan().settings().replication().mode() != ReplicationMode.ASYNC
        && interval.countIncrease(LoadObservation::millis) >= LoadRules.MAX_IDLE_MILLIS
        && 2 * interval.countAcks(primary) < interval.countExpectedAcks();
  }

  private boolean hasEffect(String target) {
    return !listReplicas(target).isEmpty() && laggingNodes.containsAll(listReplicas(target));
  }

  /** Returns the replicas that the step's effect on {@code target} obstructs. */
  private List<String> listReplicas(String target) {
    return target.equals(primary) ? bound.peers() : List.of(target);
  }
}
