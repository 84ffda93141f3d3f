package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.control.BoundStep;
import org.lossmeter.controller.TrialContext;

/** Finds the replicas that survive a power cut and may lag behind one of {@code targetReplicas}. */
record SurvivorLag(
    TrialContext context,
    List<String> targetPrimaries,
    List<String> targetReplicas,
    List<BoundStep> earlierSteps) {
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(100);

  /**
   * The replies to one probe are from different instants, so a replica leads only if its earlier
   * position exceeds another's later one. If neither leads, the earlier steps decide.
   */
  CompletableFuture<List<String>> filterLagging(List<String> survivors) {
    Map<String, Position> earlier = getPositions();
    return context
        .timers()
        .collectReplies(
            earlier.keySet().stream()
                .filter(node -> !targetPrimaries.contains(node))
                .sorted()
                .toList(),
            PROBE_TIMEOUT,
            node -> context.cluster().getStatus(node).thenApply(NodeStatus::received))
        .thenApply(
            later -> survivors.stream().filter(node -> mayLag(node, earlier, later)).toList());
  }

  private boolean mayLag(
      String survivor, Map<String, Position> earlier, Map<String, Position> later) {
    return !later.containsKey(survivor)
        || targetReplicas.stream()
            .anyMatch(
                target ->
                    isAhead(earlier.get(target), later.get(survivor))
                        || (wasDisturbedAlone(survivor, target)
                            && !isAhead(earlier.get(survivor), later.get(target))));
  }

  private boolean wasDisturbedAlone(String survivor, String target) {
    return earlierSteps.stream()
        .anyMatch(step -> affectsReplica(step, survivor) && !affectsReplica(step, target));
  }

  private boolean affectsReplica(BoundStep step, String replica) {
    return step.targets().contains(replica)
        || (step.peers().contains(replica)
            && !Collections.disjoint(step.targets(), targetPrimaries));
  }

  private static boolean isAhead(@Nullable Position position, @Nullable Position other) {
    return position != null && other != null && position.compareTo(other) > 0;
  }

  private Map<String, Position> getPositions() {
    return context.monitor().listStatuses().stream()
        .collect(Collectors.toMap(NodeStatus::node, NodeStatus::received));
  }
}
