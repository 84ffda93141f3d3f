package org.lossmeter.adapters;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.FailoverSettings;

/** The part of a restore that is the same for every database with terms and positions. */
public final class ReplicaCatchUp {
  /** A replica that applies nothing for this long is not catching up. */
  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  private ReplicaCatchUp() {}

  /**
   * Waits until each of {@code replicas} follows {@code primary} and has applied what that has now.
   * The built-in failover manager repoints the replicas itself; under any other, this call does.
   *
   * @return the status of {@code primary}
   */
  public static NodeStatus awaitReplicas(
      ClusterAdmin admin, FailoverSettings failover, String primary, List<String> replicas)
      throws IOException {
    NodeStatus source = admin.getStatus(primary);
    if (!source.primary()) {
      throw new IOException(primary + " is not the primary");
    }
    for (String replica : replicas) {
      if (!failover.hasBuiltinManager()) {
        admin.repoint(replica, source.term(), primary);
      }
      awaitReplica(admin, replica, source);
    }
    return source;
  }

  private static void awaitReplica(ClusterAdmin admin, String replica, NodeStatus source)
      throws IOException {
    Position applied = admin.getStatus(replica).applied();
    while (!Polling.waitUntil(TIMEOUT, () -> hasCaughtUp(admin.getStatus(replica), source))) {
      NodeStatus status = admin.getStatus(replica);
      if (status.applied().equals(applied) || applied.compareTo(source.applied()) >= 0) {
        throw new IOException(status + " has not caught up with " + source);
      }
      applied = status.applied();
    }
  }

  private static boolean hasCaughtUp(NodeStatus replica, NodeStatus source) {
    return replica.term() == source.term()
        && source.node().equals(replica.upstream())
        && !replica.diskUnverified()
        && replica.applied().compareTo(source.applied()) >= 0;
  }
}
