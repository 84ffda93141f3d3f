package org.lossmeter.controller.round;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.fault.ClusterHooks;

/**
 * Restores an existing cluster. Its {@code restore} hook does all the work, and lossmeter only
 * confirms the result.
 */
final class HookedRestore {
  private final TrialContext context;
  private final int round;
  private final String primary;
  private final List<String> replicas;

  /** What the primary had applied when the hook had succeeded. */
  private @Nullable Position target;

  HookedRestore(TrialContext context, int round, String primary, List<String> replicas) {
    this.context = context;
    this.round = round;
    this.primary = primary;
    this.replicas = replicas;
  }

  /** The hook gets {@code timeout} if that is longer than the timeout of any hook. */
  CompletableFuture<Void> runHook(Duration timeout) {
    return new ClusterHooks(context)
        .restoreNodes(
            round, replicas, primary, Collections.max(List.of(timeout, ClusterHooks.TIMEOUT)));
  }

  /** Fails until each replica has caught up. */
  CompletableFuture<Void> confirmReplicas() {
    return LagSample.takeSample(context, primary).thenCompose(this::checkReplicas);
  }

  private CompletableFuture<Void> checkReplicas(LagSample sample) {
    NodeStatus source = sample.statuses().get(primary);
    if (source == null || !source.primary()) {
      return CompletableFuture.failedFuture(
          new IOException(primary + " does not answer as the primary"));
    }
    Position position = Objects.requireNonNullElse(target, source.applied());
    target = position;
    for (String replica : replicas) {
      NodeStatus status = sample.statuses().get(replica);
      if (status == null || status.primary() || status.applied().compareTo(position) < 0) {
        return CompletableFuture.failedFuture(
            new IOException(
                "after the restore hook, %s is no replica that has caught up with %s"
                    .formatted(replica, primary)));
      }
    }
    return Futures.createCompleted();
  }
}
