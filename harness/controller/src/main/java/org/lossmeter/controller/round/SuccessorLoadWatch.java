package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ReferenceStep;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.cluster.RoleMonitor;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Follows the load on an elected primary while an earlier one is still writable. For a step on it
 * alone, only its own acks and waiting commits count.
 */
final class SuccessorLoadWatch {
  private final RoleMonitor monitor;
  private final Function<String, CompletableFuture<Boolean>> commitWaitQuery;
  private @Nullable Successor successor;

  private static final class Successor {
    final String node;
    final LoadState ownLoad;
    final LoadState anyPrimaryLoad;
    boolean acknowledged;

    Successor(String node, LoadObservation firstSample) {
      this.node = node;
      this.ownLoad = new LoadState(firstSample);
      this.anyPrimaryLoad = new LoadState(firstSample);
    }
  }

  private static final class LoadState {
    LoadObservation lastLoadSample;

    /** Whether a query since {@code lastLoadSample} found no waiting commit. */
    boolean idle;

    LoadState(LoadObservation firstSample) {
      this.lastLoadSample = firstSample;
    }

    void recordResult(LoadObservation sample, boolean loadSeen) {
      if (sample.millis() >= lastLoadSample.millis()) {
        idle = !loadSeen;
        lastLoadSample = loadSeen ? sample : lastLoadSample;
      }
    }
  }

  /** {@code node} has shown no load after {@code start}. */
  record IdlePeriod(String node, LoadObservation start) {}

  /** {@code commitWaitQuery} returns whether a commit on a node may be waiting for a replica. */
  SuccessorLoadWatch(
      RoleMonitor monitor, Function<String, CompletableFuture<Boolean>> commitWaitQuery) {
    this.monitor = monitor;
    this.commitWaitQuery = commitWaitQuery;
  }

  /** {@code exempt} matches the nodes whose acks one of the injected {@code steps} can end. */
  void recordSample(LoadInterval interval, List<StepObservation> steps, Predicate<String> exempt) {
    LoadObservation sample = interval.end();
    String node = findSuccessor(steps).filter(exempt.negate()).orElse(null);
    if (node == null) {
      successor = null;
      return;
    }
    Successor current =
        successor != null && successor.node.equals(node) ? successor : new Successor(node, sample);
    successor = current;
    if (interval.countAcks(node) > 0) {
      current.acknowledged = true;
      current.ownLoad.recordResult(sample, true);
      current.anyPrimaryLoad.recordResult(sample, true);
    } else if (current.acknowledged || steps.stream().noneMatch(SuccessorLoadWatch::isReference)) {
      queryPrimaries(current, interval);
    }
  }

  private void queryPrimaries(Successor current, LoadInterval interval) {
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (String node : listPrimaries()) {
      boolean hasAcks = interval.countAcks(node) > 0;
      // Commits go on waiting on an earlier primary after their clients have moved.
      boolean clientsMoved = current.acknowledged && !node.equals(current.node);
      CompletableFuture<Boolean> loadSeen =
          hasAcks || clientsMoved
              ? CompletableFuture.completedFuture(hasAcks)
              : commitWaitQuery.apply(node);
      if (node.equals(current.node)) {
        loadSeen.thenAccept(seen -> current.ownLoad.recordResult(interval.end(), seen));
      }
      results.add(loadSeen);
    }
    Futures.collectResults(results)
        .thenAccept(
            seen -> current.anyPrimaryLoad.recordResult(interval.end(), seen.contains(true)));
  }

  /**
   * Returns a value if {@code step} targets no other primary than an idle successor, or if all
   * primaries are idle. Only the round's fault is judged if it spares the successor, or precedes
   * its first ack, before which the clients may be reconnecting.
   */
  Optional<IdlePeriod> findIdlePeriod(StepObservation step) {
    Successor current = successor;
    List<String> targets = listPrimaries().stream().filter(step.targets()::contains).toList();
    if (current == null
        || !(isReference(step) || (current.acknowledged && targets.contains(current.node)))) {
      return Optional.empty();
    }
    LoadState load =
        targets.equals(List.of(current.node)) ? current.ownLoad : current.anyPrimaryLoad;
    return load.idle
        ? Optional.of(new IdlePeriod(current.node, load.lastLoadSample))
        : Optional.empty();
  }

  private Optional<String> findSuccessor(List<StepObservation> steps) {
    List<String> primaries = listPrimaries();
    return steps.isEmpty() || primaries.size() < 2
        ? Optional.empty()
        : monitor
            .findElectedPrimary(steps.get(0).startMillis())
            .map(RoleObservation::node)
            .filter(primaries::contains);
  }

  private List<String> listPrimaries() {
    return monitor.listPrimaries().stream().map(RoleObservation::node).toList();
  }

  private static boolean isReference(StepObservation step) {
    return step.name().equals(ReferenceStep.NAME);
  }
}
