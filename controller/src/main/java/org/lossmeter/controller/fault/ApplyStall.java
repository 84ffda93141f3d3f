package org.lossmeter.controller.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.controller.remote.Tasks;
import org.slf4j.LoggerFactory;

/** Stalls one database node's applier and watches for the backlog that proves the stall. */
final class ApplyStall {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A node that does not answer for this long has died, which ends its stall too. */
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterAdmin admin;
  private final String node;
  private volatile boolean ended;
  private volatile boolean backlogObserved;

  private ApplyStall(ClusterAdmin admin, String node) {
    this.admin = admin;
    this.node = node;
  }

  /**
   * Starts a stall that lasts for {@code duration} or, if that is null, until {@link #endStall}.
   */
  static ApplyStall startStall(ClusterAdmin admin, String node, @Nullable Duration duration)
      throws IOException {
    admin.setApplyStalled(node, true);
    ApplyStall stall = new ApplyStall(admin, node);
    Tasks.startBackgroundTask("watching the apply backlog of " + node, stall::watchBacklog);
    if (duration != null) {
      Tasks.startBackgroundTask(
          "ending the apply stall of " + node,
          () -> {
            Tasks.sleep(duration);
            stall.endStall();
          });
    }
    return stall;
  }

  static void resumeApplier(ClusterAdmin admin, String node) throws InterruptedException {
    try {
      Tasks.runWithRetries(
          "resuming the applier of " + node,
          RESUME_TIMEOUT,
          () -> admin.setApplyStalled(node, false));
    } catch (TimeoutException e) {
      // If the node is alive and still stalled, the final read fails on its barrier.
      LoggerFactory.getLogger(ApplyStall.class).warn("{}", e.getMessage());
    }
  }

  synchronized void endStall() throws InterruptedException {
    if (!ended) {
      ended = true;
      resumeApplier(admin, node);
    }
  }

  String getNode() {
    return node;
  }

  boolean wasBacklogObserved() {
    return backlogObserved;
  }

  private void watchBacklog() throws IOException, InterruptedException {
    NodeStatus previous = admin.getStatus(node);
    while (!ended && !backlogObserved) {
      Tasks.sleep(POLL_INTERVAL);
      NodeStatus status = admin.getStatus(node);
      backlogObserved =
          status.applied().equals(previous.applied())
              && status.received().compareTo(status.applied()) > 0;
      previous = status;
    }
  }
}
