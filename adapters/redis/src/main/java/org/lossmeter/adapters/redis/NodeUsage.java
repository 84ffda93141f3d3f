package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.lossmeter.common.Polling;
import redis.clients.jedis.Jedis;

/** Detects an attempt by its load connections, or by its controller's connection for each poll. */
final class NodeUsage {
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(1);
  private static final int MAX_IDLE_SECONDS = 60;
  private static final Pattern LOAD_CLIENT = Pattern.compile(" name=lossmeter-.* idle=(\\d+)");

  private NodeUsage() {}

  static boolean isInUse(Jedis jedis) throws IOException {
    long connectionCount = countConnections(jedis);
    return Polling.waitUntil(QUIET_PERIOD, () -> countConnections(jedis) != connectionCount)
        || LOAD_CLIENT
            .matcher(jedis.clientList())
            .results()
            .anyMatch(client -> Long.parseLong(client.group(1)) < MAX_IDLE_SECONDS);
  }

  private static long countConnections(Jedis jedis) throws IOException {
    return ServerInfo.parseReply(jedis.info()).getNumber("total_connections_received");
  }
}
