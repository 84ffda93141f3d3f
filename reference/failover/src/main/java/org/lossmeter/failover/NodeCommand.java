package org.lossmeter.failover;

import java.util.List;

/**
 * A {@link org.lossmeter.adapter.ClusterAdmin} call that the failover manager makes on one node.
 */
public sealed interface NodeCommand {
  String node();

  /** Reads the node's status. */
  record Probe(String node) implements NodeCommand {}

  /** Makes the node adopt {@code term} durably, then reads its status. */
  record Fence(String node, long term) implements NodeCommand {}

  /** Makes the node the primary of {@code term}, with the replica set {@code replicas}. */
  record Promote(String node, long term, List<String> replicas, boolean applyBacklog)
      implements NodeCommand {}

  /** Makes the node replicate from {@code primary} in {@code term}. */
  record Repoint(String node, long term, String primary) implements NodeCommand {}
}
