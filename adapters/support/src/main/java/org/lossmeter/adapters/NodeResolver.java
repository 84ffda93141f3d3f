package org.lossmeter.adapters;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * Names the server behind {@code database.endpoint}, by comparing the identity that it reports with
 * those that the nodes report at their own addresses. Thread-safe.
 */
public final class NodeResolver {
  /** Asks a node for a text that no other server reports. Blocks. */
  public interface IdentityQuery {
    String queryIdentity(String node) throws IOException;
  }

  private final List<String> nodes;
  private final IdentityQuery query;
  private final Map<String, String> nodesByIdentity = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Void>> latestQueries = new HashMap<>();

  public NodeResolver(AttemptPlan plan, IdentityQuery query) {
    this.nodes = plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
    this.query = query;
  }

  /** Returns whether the load's route may be a pooler, which moves a connection between servers. */
  public static boolean isNeeded(TrialSettings settings) {
    return settings.database().endpoint() != null || settings.failover().hasToolRouter();
  }

  /** Saves a query of {@code node}, which may be unreachable or dead by the time of an ack. */
  public void recordIdentity(String identity, String node) {
    nodesByIdentity.put(identity, node);
  }

  /** Completes as soon as a node has {@code identity}, without waiting for silent nodes. */
  public CompletableFuture<String> resolveNode(String identity) {
    CompletableFuture<String> result = new CompletableFuture<>();
    Runnable lookUp =
        () -> Optional.ofNullable(nodesByIdentity.get(identity)).ifPresent(result::complete);
    lookUp.run();
    if (!result.isDone()) {
      CompletableFuture.allOf(
              nodes.stream()
                  .map(node -> startQuery(node).thenRun(lookUp))
                  .toArray(CompletableFuture<?>[]::new))
          .whenComplete(
              (unused, failure) -> {
                String message = "database.endpoint leads to a server that is none of " + nodes;
                result.completeExceptionally(
                    failure == null
                        ? new PermanentSetupException(message)
                        : new IOException(message, failure));
              });
    }
    return result;
  }

  private synchronized CompletableFuture<Void> startQuery(String node) {
    CompletableFuture<Void> latest = latestQueries.get(node);
    if (latest == null || latest.isDone()) {
      latest = BlockingTasks.runAsync(() -> nodesByIdentity.put(query.queryIdentity(node), node));
      latestQueries.put(node, latest);
    }
    return latest;
  }
}
