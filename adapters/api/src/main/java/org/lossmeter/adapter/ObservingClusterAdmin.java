package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;

/**
 * The administration of a cluster whose roles another tool manages. The controller infers terms
 * from the roles that it sees, so {@link #getStatus} may return {@link NodeStatus#ofRole}.
 */
public interface ObservingClusterAdmin extends ClusterAdmin {
  @Override
  default NodeStatus fence(String node, long term) throws IOException {
    throw createRefusal("fence", node);
  }

  @Override
  default void promote(String node, long term, List<String> replicas, boolean applyBacklog)
      throws IOException {
    throw createRefusal("promote", node);
  }

  @Override
  default void repoint(String node, long term, String primary) throws IOException {
    throw createRefusal("repoint", node);
  }

  @Override
  default void setApplyStalled(String node, boolean stalled) throws IOException {
    throw createRefusal("stall the applier of", node);
  }

  private static IOException createRefusal(String operation, String node) {
    return new IOException(
        "cannot " + operation + " " + node + ": another tool manages the cluster");
  }
}
