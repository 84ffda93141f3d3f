package org.lossmeter.adapters.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.function.Uncheck;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.NodeUsageSupport;
import org.lossmeter.process.BlockingTasks;

/** Checks {@link NodeUsageSupport#isNodeInUse}. */
public final class NodeUsageCheck {
  private NodeUsageCheck() {}

  /** {@code cluster} must be newly started. Closes its observer. */
  public static void checkNodeUsage(ServerCluster cluster, DatabaseLogin login) throws IOException {
    AdapterContext context = cluster.createAttachedContext(login);
    DatabaseAdapter adapter = Adapters.find(context.plan().settings().database().type());
    NodeUsageSupport usage = (NodeUsageSupport) adapter;
    cluster.getObserver().close();
    await()
        .atMost(TIMEOUT)
        .until(() -> !usage.isNodeInUse(context, NODE_1) && !usage.isNodeInUse(context, NODE_2));

    checkRunMarker(usage, context);

    ServerCluster.awaitReply(cluster.sendWrite(NODE_1, "value"));
    assertThat(usage.hasRecentActivity(context, NODE_1, TIMEOUT)).isTrue();
    assertThat(usage.hasRecentActivity(context, NODE_2, TIMEOUT)).isFalse();
    assertThat(usage.isNodeInUse(context, NODE_1)).as("a primary under load").isTrue();

    try (ClusterObserver observer = adapter.createClusterObserver(context)) {
      await("a polled replica")
          .atMost(TIMEOUT)
          .until(
              () -> {
                CompletableFuture<Boolean> inUse =
                    BlockingTasks.callAsync(() -> usage.isNodeInUse(context, NODE_2));
                while (!inUse.isDone()) {
                  observer.getStatus(NODE_2);
                }
                return inUse.join();
              });
    }
  }

  private static void checkRunMarker(NodeUsageSupport usage, AdapterContext context)
      throws IOException {
    String ownTag = "a".repeat(16);
    String otherTag = "b".repeat(16);
    List<Boolean> results = new ArrayList<>();
    usage.holdRunMarker(
        context,
        NODE_2,
        ownTag,
        () -> {
          results.add(
              Uncheck.get(() -> usage.hasOtherRunMarker(context, NODE_2, otherTag, TIMEOUT)));
          results.add(Uncheck.get(() -> usage.hasOtherRunMarker(context, NODE_2, ownTag, TIMEOUT)));
          return false;
        });
    assertThat(results)
        .as("the marker, from another machine and its own")
        .containsExactly(true, false);
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                !usage.hasOtherRunMarker(context, NODE_2, otherTag, TIMEOUT)
                    && !usage.isNodeInUse(context, NODE_2));
  }
}
