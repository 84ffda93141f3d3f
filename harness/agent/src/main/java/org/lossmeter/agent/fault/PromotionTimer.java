package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.control.PromotionCondition;
import org.lossmeter.process.BlockingTasks;

/**
 * Runs {@code task} a {@code delay} after {@code promotion}, which a stopped controller cannot see.
 * It polls the nodes only while {@code active} holds.
 */
record PromotionTimer(
    ServerCommands servers,
    PromotionCondition promotion,
    Duration delay,
    BooleanSupplier active,
    BlockingTasks.Task task) {
  /** Each node has its own thread, because an unresponsive one blocks it. */
  void startPolling() {
    for (String node : promotion.nodes()) {
      BlockingTasks.scheduleTask(
          "polling the role of " + node, Duration.ZERO, () -> pollNode(node));
    }
  }

  private void pollNode(String node) throws InterruptedException {
    try (ClusterObserver observer = servers.adapter().createClusterObserver(servers.context())) {
      while (active.getAsBoolean()) {
        if (isPromoted(observer, node)) {
          BlockingTasks.scheduleTask("the task after the promotion of " + node, delay, task);
          return;
        }
        Thread.sleep(PromotionCondition.POLL_INTERVAL.toMillis());
      }
    }
  }

  private boolean isPromoted(ClusterObserver observer, String node) {
    try {
      return promotion.isMetBy(observer.getStatus(node));
    } catch (IOException unreachable) {
      return false;
    }
  }
}
