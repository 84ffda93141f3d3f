package org.lossmeter.load.sample;

import java.util.Map;

/**
 * A worker's counters since it joined the load, and its connections, at one instant.
 *
 * @param running whether the worker has joined the load, and not left it
 * @param offered the scheduled writes that were sent, or skipped because of the database
 * @param failed the offered writes that were skipped, or whose outcome is no ack
 * @param stalled the offered writes that {@code conditions} left without an ack on purpose
 * @param repliesStalled whether {@code conditions} now withhold almost all of the worker's replies
 * @param connectionsByNode the established load connections, by the node that answers on them
 */
public record LoadState(
    boolean running,
    long scheduled,
    long offered,
    long failed,
    long stalled,
    Map<String, Long> acknowledgedByNode,
    boolean repliesStalled,
    Map<String, Connections> connectionsByNode) {
  static final LoadState INITIAL = new LoadState(false, 0, 0, 0, 0, Map.of(), false, Map.of());

  /**
   * The load connections to one node.
   *
   * @param route the process that they dialed, which is that node or a router
   * @param outstandingWriteCount their writes that await a reply which nothing withholds on purpose
   * @param openedCount how many connections to that node the worker has ever established
   */
  public record Connections(String route, long outstandingWriteCount, long openedCount) {}

  long countAcks(String node) {
    return acknowledgedByNode.getOrDefault(node, 0L);
  }

  long countOutstandingWrites(String node) {
    Connections connections = connectionsByNode.get(node);
    return connections == null ? 0 : connections.outstandingWriteCount();
  }
}
