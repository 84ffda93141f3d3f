package org.lossmeter.adapter;

import java.io.IOException;
import java.util.List;

/** Also changes the nodes' roles, as the built-in failover manager and some fault steps need. */
public interface ClusterAdmin extends ClusterObserver {
  /**
   * Makes {@code node} durably adopt {@code term} and refuse older terms, then returns its status.
   */
  NodeStatus fence(String node, long term) throws IOException;

  /**
   * Makes a fenced node the primary. Without {@code applyBacklog} it discards what it has not
   * applied.
   */
  void promote(String node, long term, List<String> replicas, boolean applyBacklog)
      throws IOException;

  void repoint(String node, long term, String primary) throws IOException;

  /** No role change ends a stall; a restart of the node does. */
  default void setApplyStalled(String node, boolean stalled) throws IOException {
    throw new IOException("the adapter cannot stall the applier of " + node);
  }

  /** Returns the unit of {@link Position#offset}: records, bytes or transactions. */
  default String getPositionUnit() {
    return "records";
  }

  @Override
  default ClusterAdmin getAdmin() {
    return this;
  }
}
