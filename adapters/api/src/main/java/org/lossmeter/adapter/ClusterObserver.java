package org.lossmeter.adapter;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * Reads the nodes' roles and settings, which is all that a cluster under another failover tool
 * needs. Thread-safe. Every call blocks, with a timeout, and is idempotent. Any call may throw a
 * {@link PermanentSetupException}.
 */
public interface ClusterObserver extends AutoCloseable {
  /** The value in {@link #describeServer} of a setting that the account may not read. */
  String UNKNOWN_VALUE = "unknown";

  /**
   * Creates what the load needs, such as its table. A {@link ClusterAdmin} also makes the first
   * node the primary of term 1, with the others as its replicas.
   */
  void initializeCluster() throws IOException;

  /**
   * Throws unless the requested replication mode is active towards every replica.
   *
   * @throws PermanentSetupException if any node's settings contradict the trial's
   */
  void confirmReplication(String primary) throws IOException;

  /**
   * Returns the version and the durability and replication settings that {@code node} reports.
   * Equal configurations give equal settings in every trial and role: they hold no port, path, node
   * name or secret.
   */
  default ServerObservation describeServer(String node) throws IOException {
    throw new PermanentSetupException("the adapter cannot read the settings of " + node);
  }

  NodeStatus getStatus(String node) throws IOException;

  /**
   * Starts {@link #getStatus} without blocking. Nodes are polled all the time, so an adapter with
   * non-blocking connections saves CPU by running them on {@code loop}, the caller's thread.
   */
  default CompletableFuture<NodeStatus> requestStatus(String node, EventLoop loop) {
    return BlockingTasks.callAsync(() -> getStatus(node));
  }

  /**
   * Ends the node's load connections and waits until it has applied its own log. It writes nothing,
   * so it needs no replica, and it starts no stopped applier.
   */
  void prepareFinalRead(String node, Duration timeout) throws IOException;

  /**
   * Makes every other node a member of the replica set of {@code primary} again, as at set-up, and
   * throws unless each has applied what {@code primary} had at the start of the call. It waits only
   * while they make progress, so the caller retries. It changes no term and promotes no node.
   * Called between rounds only.
   */
  default void restoreReplication(String primary) throws IOException {
    throw new PermanentSetupException("the adapter cannot restore the replicas of " + primary);
  }

  /** Returns the operations that change this cluster, or throws if it can only be observed. */
  default ClusterAdmin getAdmin() throws IOException {
    throw new IOException("cannot change a node: another tool manages the cluster");
  }

  @Override
  void close();
}
