package org.lossmeter.adapter;

import java.io.IOException;
import java.time.Duration;

/**
 * The commands that an operator sends to a running server, without the failover tool. Each blocks,
 * and returns what it observed of its effect.
 */
public interface NodeOperator extends AutoCloseable {
  /** Limits a command, and the wait for its effect. */
  Duration TIMEOUT = Duration.ofSeconds(10);

  /** Makes a replica writable under a failover tool that keeps no terms on the nodes. */
  default void promoteNode(String node) throws IOException {
    throw new IOException("the adapter cannot promote " + node + " without the builtin manager");
  }

  /**
   * Returns whether the replica {@code node} had another source, and now receives from {@code
   * source}.
   */
  boolean repointNode(String node, String source) throws IOException;

  /** Returns the number of received and unapplied transactions that it discarded. */
  default long purgeRelayLog(String node) throws IOException {
    throw new IOException(node + " has no relay log");
  }

  String querySetting(String node, String name) throws IOException;

  /**
   * Changes a setting that {@link DatabaseAdapter#findSettingProblem} accepts, until the node
   * restarts.
   */
  void storeSetting(String node, String name, String value) throws IOException;

  @Override
  void close();
}
