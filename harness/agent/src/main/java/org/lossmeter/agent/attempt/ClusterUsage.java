package org.lossmeter.agent.attempt;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.slf4j.LoggerFactory;

/**
 * Asks the nodes of an attached cluster whether an attempt uses them. A fault may have left any or
 * all of them unreachable, and those count as unused.
 */
public record ClusterUsage(TrialSettings settings, LocalConfiguration configuration) {
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(2);

  private interface NodeQuery {
    boolean queryNode(NodeUsageSupport usage, AdapterContext context, String node)
        throws IOException;
  }

  /** See {@link NodeUsageSupport#isNodeInUse}. */
  boolean mayBeInUse() {
    return queryNodes(NodeUsageSupport::isNodeInUse);
  }

  /**
   * Returns whether an attempt is loading or polling a node right now. A pooler keeps the sessions
   * of one that has just ended, so the activity must outlast {@link #MAX_IDLE_TIME}.
   */
  boolean hasRunningAttempt() throws InterruptedException {
    return queryLastingActivity(
        (usage, context, node) -> usage.hasRecentActivity(context, node, MAX_IDLE_TIME));
  }

  /**
   * Returns whether a node has the {@link RunMarker} of another machine than {@code machineTag}.
   */
  boolean hasOtherRun(String machineTag) throws InterruptedException {
    return queryLastingActivity(
        (usage, context, node) ->
            usage.hasOtherRunMarker(context, node, machineTag, MAX_IDLE_TIME));
  }

  AdapterContext createContext() {
    return AdapterContext.ofAttachedCluster(settings, configuration);
  }

  private boolean queryLastingActivity(NodeQuery query) throws InterruptedException {
    if (!queryNodes(query)) {
      return false;
    }
    Thread.sleep(MAX_IDLE_TIME.plusSeconds(1).toMillis());
    return queryNodes(query);
  }

  private boolean queryNodes(NodeQuery query) {
    if (!(Adapters.find(settings.database().type()) instanceof NodeUsageSupport usage)) {
      return false;
    }
    AdapterContext context = createContext();
    try {
      List<CompletableFuture<Boolean>> replies =
          context.plan().getProcesses(Role.DATABASE).stream()
              .map(
                  node ->
                      BlockingTasks.callAsync(() -> queryNode(query, usage, context, node.name())))
              .toList();
      return replies.stream().map(CompletableFuture::join).toList().contains(true);
    } finally {
      context.dialer().close();
    }
  }

  private static boolean queryNode(
      NodeQuery query, NodeUsageSupport usage, AdapterContext context, String node) {
    try {
      return query.queryNode(usage, context, node);
    } catch (IOException e) {
      LoggerFactory.getLogger(ClusterUsage.class).debug("{} is unreachable", node, e);
      return false;
    }
  }
}
