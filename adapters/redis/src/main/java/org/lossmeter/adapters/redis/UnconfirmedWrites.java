package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.lossmeter.settings.TrialSettings;
import redis.clients.jedis.Jedis;

/** Finds writes of the load that too few replicas have confirmed. Thread-safe. */
final class UnconfirmedWrites {
  /** The length of {@code REPLCONF GETACK *}, which the offset in its reply excludes. */
  private static final int GETACK_BYTE_COUNT = 37;

  /** Matches a line of {@code CLIENT LIST} that is blocked in {@code WAIT} or {@code WAITAOF}. */
  private static final Pattern WAITING_CLIENT = Pattern.compile(" flags=\\w*b.* cmd=wait");

  private final RedisConnector connector;
  private final int awaitedReplicaCount;
  private final boolean waitForFsync;
  private final AtomicLong fsyncWaitCount = new AtomicLong();

  /** A write stays unconfirmed after its client's timeout, until the confirmed offset changes. */
  private final Map<String, Long> offsetByNode = new ConcurrentHashMap<>();

  UnconfirmedWrites(RedisConnector connector, TrialSettings settings) {
    this.connector = connector;
    waitForFsync = settings.load().waitForFsync();
    awaitedReplicaCount = settings.replication().countAwaitedReplicas(settings.database().nodes());
  }

  void recordInfo(String node, ServerInfo info) {
    Long offset = offsetByNode.get(node);
    if (offset != null && offset != info.findConfirmedOffset(awaitedReplicaCount)) {
      offsetByNode.remove(node, offset);
    }
  }

  /** See {@link org.lossmeter.adapter.ClusterObserver#findUnconfirmedCommit}. */
  OptionalLong findWrite(String primary) throws IOException {
    OptionalLong offset = findOffset(primary);
    // INFO does not show the progress of fsync, so no two such results may be equal.
    return offset.isEmpty() && waitForFsync && hasWaitingClient(primary)
        ? OptionalLong.of(-fsyncWaitCount.incrementAndGet())
        : offset;
  }

  /** Returns the confirmed offset of {@code primary} if a write of the load lies beyond it. */
  private OptionalLong findOffset(String primary) throws IOException {
    if (awaitedReplicaCount == 0) {
      return OptionalLong.empty();
    }
    ServerInfo info = connector.queryInfo(primary);
    recordInfo(primary, info);
    long offset = info.findConfirmedOffset(awaitedReplicaCount);
    if (info.getNumber("master_repl_offset") - offset <= GETACK_BYTE_COUNT
        || !(offsetByNode.containsKey(primary) || hasWaitingClient(primary))) {
      return OptionalLong.empty();
    }
    offsetByNode.put(primary, offset);
    return OptionalLong.of(offset);
  }

  private boolean hasWaitingClient(String node) throws IOException {
    String nameField = " name=" + connector.getLoadClientName() + " ";
    String clients = connector.runQuery(node, RedisConnector.STATUS_TIMEOUT, Jedis::clientList);
    return clients
        .lines()
        .anyMatch(client -> client.contains(nameField) && WAITING_CLIENT.matcher(client).find());
  }
}
