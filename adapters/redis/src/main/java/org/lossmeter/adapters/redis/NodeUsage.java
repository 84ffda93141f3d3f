package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.lossmeter.common.Polling;
import redis.clients.jedis.Jedis;

/** Detects an attempt by its load connections, or by the counter of {@link #POLL_COMMAND}. */
final class NodeUsage {
  /**
   * Follows each poll of an attached node, whose connection is too short-lived to be listed. Health
   * checks and client libraries do not send it. Redis 6.2 has no counter for a subcommand.
   */
  static final List<String> POLL_COMMAND = List.of("CLIENT", "GETREDIR");

  private static final String POLL_STATISTICS = "cmdstat_client|getredir:";
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(1);
  private static final Pattern LOAD_CLIENT =
      Pattern.compile(" name=lossmeter-[0-9a-f]{16} .* idle=(\\d+)");

  private static final String RUN_MARKER_PREFIX = "lossmeter-run-";
  private static final Pattern RUN_MARKER =
      Pattern.compile(" name=" + RUN_MARKER_PREFIX + "([0-9a-f]{16}) .* idle=(\\d+)");

  private NodeUsage() {}

  /** Returns the last reply. */
  static String holdRunMarker(Jedis jedis, String machineTag, BooleanSupplier awaitRenewal) {
    String reply;
    do {
      reply = jedis.clientSetname(RUN_MARKER_PREFIX + machineTag);
    } while (awaitRenewal.getAsBoolean());
    return reply;
  }

  static boolean hasOtherRunMarker(Jedis jedis, String machineTag, Duration maxIdleTime) {
    return RUN_MARKER
        .matcher(jedis.clientList())
        .results()
        .anyMatch(
            client ->
                !client.group(1).equals(machineTag)
                    && Long.parseLong(client.group(2)) < maxIdleTime.toSeconds());
  }

  static boolean isInUse(Jedis jedis, Duration maxIdleTime) throws IOException {
    List<String> statistics = queryPollStatistics(jedis);
    return Polling.waitUntil(QUIET_PERIOD, () -> !queryPollStatistics(jedis).equals(statistics))
        || LOAD_CLIENT
            .matcher(jedis.clientList())
            .results()
            .anyMatch(client -> Long.parseLong(client.group(1)) < maxIdleTime.toSeconds());
  }

  private static List<String> queryPollStatistics(Jedis jedis) {
    return jedis
        .info("commandstats")
        .lines()
        .filter(line -> line.startsWith(POLL_STATISTICS))
        .toList();
  }
}
