package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.adapter.ClusterCapturer;
import org.lossmeter.adapters.resp.RespErrors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import redis.clients.jedis.ClientSetInfoConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisException;

/** Reads how a Sentinel monitors the captured primary. */
final class SentinelCapture {
  private static final List<String> OPTIONS =
      List.of("down-after-milliseconds", "failover-timeout", "parallel-syncs");

  private SentinelCapture() {}

  /** Returns the lines of a sentinel.conf for the group whose primary has {@code runId}. */
  static List<String> queryLines(ClusterCapturer.ToolAccess tool, String runId, Duration timeout)
      throws IOException {
    Map<String, String> group =
        queryGroups(tool, timeout).stream()
            .filter(candidate -> runId.equals(candidate.get("runid")))
            .findFirst()
            .orElseThrow(
                () ->
                    new UsageException(
                        "the Sentinel of --failover-tool does not monitor the cluster's primary"));
    List<String> lines = new ArrayList<>();
    lines.add("sentinel monitor captured omitted 6379 " + group.get("quorum"));
    OPTIONS.forEach(option -> lines.add("sentinel " + option + " captured " + group.get(option)));
    return lines;
  }

  private static List<Map<String, String>> queryGroups(
      ClusterCapturer.ToolAccess tool, Duration timeout) throws IOException {
    Endpoint address = parseAddress(tool.address());
    try (Jedis jedis =
        new Jedis(
            new HostAndPort(address.host(), address.port()),
            DefaultJedisClientConfig.builder()
                .serverDefaultProtocol()
                .clientSetInfoConfig(ClientSetInfoConfig.DISABLED)
                .timeoutMillis(Math.toIntExact(timeout.toMillis()))
                .build())) {
      if (!tool.password().isEmpty()) {
        jedis.auth(tool.password());
      }
      return jedis.sentinelMasters();
    } catch (JedisException e) {
      // The cause may quote the password.
      throw new IOException(
          "cannot run SENTINEL MASTERS on %s: %s"
              .formatted(address, RespErrors.removeArguments(String.valueOf(e.getMessage()))));
    }
  }

  private static Endpoint parseAddress(String text) {
    try {
      return Endpoint.parse(text);
    } catch (IllegalArgumentException e) {
      throw new UsageException("--failover-tool must be the HOST:PORT of a Sentinel");
    }
  }
}
