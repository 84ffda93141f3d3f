package org.lossmeter.controller.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Role;

/**
 * Initializes the cluster, and waits until it replicates as configured and the workers are ready.
 */
public final class ClusterSetup {
  private static final Duration SETUP_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(30);

  private final TrialContext context;
  private boolean initialized;

  /** What every database node reported at the end of set-up. */
  public record Result(
      String primary, List<NodeStatus> statuses, List<ServerObservation> servers) {}

  public ClusterSetup(TrialContext context) {
    this.context = context;
  }

  /** Retries every failure except a {@link PermanentSetupException}. */
  public CompletableFuture<Result> setUpCluster() {
    return context
        .timers()
        .callWithRetries(
            "set-up",
            SETUP_TIMEOUT,
            () ->
                initializeOnce()
                    .thenCompose(
                        unused -> context.timers().awaitReply(checkCluster(), CHECK_TIMEOUT)));
  }

  private CompletableFuture<Void> initializeOnce() {
    return initialized
        ? Futures.createCompleted()
        : context
            .timers()
            .awaitReply(context.cluster().initializeCluster(), SETUP_TIMEOUT)
            .thenRun(() -> initialized = true);
  }

  /**
   * The workers are checked last, because a server's own error explains why they cannot connect.
   */
  private CompletableFuture<Result> checkCluster() {
    return queryNodes(context.cluster()::getStatus)
        .thenCompose(
            statuses -> {
              List<String> primaries =
                  statuses.stream().filter(NodeStatus::primary).map(NodeStatus::node).toList();
              if (primaries.size() != 1) {
                return CompletableFuture.failedFuture(
                    new IOException("expected one writable node, found " + primaries));
              }
              return context
                  .cluster()
                  .confirmReplication(primaries.get(0))
                  .thenCompose(unused -> context.workers().checkReady())
                  .thenCompose(unused -> queryNodes(context.cluster()::describeServer))
                  .thenApply(servers -> new Result(primaries.get(0), statuses, servers));
            });
  }

  private <T> CompletableFuture<List<T>> queryNodes(Function<String, CompletableFuture<T>> query) {
    List<CompletableFuture<T>> replies =
        context.plan().getProcesses(Role.DATABASE).stream()
            .map(node -> query.apply(node.name()))
            .toList();
    return Futures.collectResults(replies);
  }
}
