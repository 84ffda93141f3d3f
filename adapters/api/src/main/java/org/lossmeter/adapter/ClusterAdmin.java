package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.recording.observation.ServerObservation;

/**
 * Reads and changes the nodes' roles. Thread-safe. Every call blocks, with a timeout, and is
 * idempotent. Any call may throw a {@link PermanentSetupException}.
 */
public interface ClusterAdmin extends AutoCloseable {
  /** The value in {@link #describeServer} of a setting that the account may not read. */
  String UNKNOWN_VALUE = "unknown";

  /** Makes the first node the primary of term 1, with the others as its replicas. */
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
   * Asks the failover tool whether it regards the primary as failed or is replacing it. Returns
   * false for a tool that cannot be asked. An election that shows in the nodes' terms is found by
   * {@link NodeStatus#hasTermWithoutPrimary} instead.
   */
  default boolean isElectionUnderWay() throws IOException {
    return false;
  }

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
  void setApplyStalled(String node, boolean stalled) throws IOException;

  /**
   * Ends the node's load connections and waits until it has applied its own log. It writes nothing,
   * so it needs no replica, and it starts no stopped applier.
   */
  void prepareFinalRead(String node, Duration timeout) throws IOException;

  /**
   * Makes every other node a member of the replica set of {@code primary} again, as at set-up, and
   * throws unless each has applied what {@code primary} had at the start of the call. It waits for
   * a few seconds at most, so the caller retries. It changes no term and promotes no node. Called
   * between rounds only.
   */
  default void restoreReplication(String primary) throws IOException {
    throw new PermanentSetupException("the adapter cannot restore the replicas of " + primary);
  }

  /** Returns the unit of {@link Position#offset}: records, bytes or transactions. */
  default String getPositionUnit() {
    return "records";
  }

  @Override
  void close();
}
