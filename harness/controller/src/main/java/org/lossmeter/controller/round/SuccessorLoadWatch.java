package org.lossmeter.controller.round;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ReferenceStep;
import org.lossmeter.controller.cluster.RoleMonitor;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Follows the load on an elected primary while an earlier one is still writable. Only its own acks
 * and waiting commits count.
 */
final class SuccessorLoadWatch {
  private final RoleMonitor monitor;
  private final Function<String, CompletableFuture<Boolean>> commitWaitQuery;
  private @Nullable Successor successor;

  private static final class Successor {
    final String node;
    LoadObservation lastLoadSample;
    boolean acknowledged;

    /** Whether a query since {@code lastLoadSample} found no waiting commit. */
    boolean idle;

    Successor(String node, LoadObservation firstSample) {
      this.node = node;
      this.lastLoadSample = firstSample;
    }

    void recordLoad(LoadObservation sample) {
      lastLoadSample = sample;
      idle = false;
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
      current.recordLoad(sample);
    } else if (current.acknowledged || steps.stream().noneMatch(SuccessorLoadWatch::isReference)) {
      commitWaitQuery.apply(node).thenAccept(waits -> recordReply(current, sample, waits));
    }
  }

  private static void recordReply(Successor queried, LoadObservation sample, boolean commitWaits) {
    if (sample.millis() < queried.lastLoadSample.millis()) {
      return;
    }
    if (commitWaits) {
      queried.recordLoad(sample);
    } else {
      queried.idle = true;
    }
  }

  /**
   * Returns a value if the successor is idle and the only primary that {@code step} targets. Before
   * its first ack the clients may be reconnecting, which excuses every step except the round's
   * fault.
   */
  Optional<IdlePeriod> findIdlePeriod(StepObservation step) {
    List<String> targets = listPrimaries().stream().filter(step.targets()::contains).toList();
    return Optional.ofNullable(successor)
        .filter(current -> current.idle && targets.equals(List.of(current.node)))
        .filter(current -> current.acknowledged || isReference(step))
        .map(current -> new IdlePeriod(current.node, current.lastLoadSample));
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
