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

/**
 * How a Sentinel monitors the captured primary.
 *
 * @param group the primary's entry of {@code SENTINEL MASTERS}
 * @param replicas the reply to {@code SENTINEL REPLICAS}
 */
record SentinelCapture(Map<String, String> group, List<Map<String, String>> replicas) {
  private static final List<String> OPTIONS =
      List.of("down-after-milliseconds", "failover-timeout", "parallel-syncs");

  /** Returns the lines of a sentinel.conf. */
  List<String> formatLines() {
    String name = group.getOrDefault("name", "");
    String groupName = name.matches("[\\w.-]+") ? name : "captured";
    List<String> lines = new ArrayList<>();
    lines.add("sentinel monitor %s omitted 6379 %s".formatted(groupName, group.get("quorum")));
    OPTIONS.forEach(
        option -> lines.add("sentinel %s %s %s".formatted(option, groupName, group.get(option))));
    return lines;
  }

  /** A replica that Sentinel cannot promote still confirms a {@code WAIT}. */
  List<String> listUnreproducedFacts(List<CapturedServer> capturedReplicas) {
    List<String> facts = new ArrayList<>();
    if (!"master".equals(group.get("flags"))) {
      facts.add("Sentinel has the flags " + group.get("flags") + " for the primary");
    }
    for (CapturedServer captured : capturedReplicas) {
      // SENTINEL REPLICAS omits a replica that is not announced.
      if (!"no".equals(captured.parameters().get("replica-announced"))
          && replicas.stream()
              .filter(replica -> "slave".equals(replica.get("flags")))
              .noneMatch(replica -> captured.runId().equals(replica.get("runid")))) {
        facts.add("Sentinel has no connection to the replica " + captured.address());
      }
    }
    List<String> furtherNames = new ArrayList<>();
    for (Map<String, String> replica : replicas) {
      if (capturedReplicas.stream()
          .noneMatch(captured -> captured.runId().equals(replica.get("runid")))) {
        furtherNames.add(replica.getOrDefault("name", ""));
      }
    }
    if (Integer.parseInt(group.getOrDefault("num-slaves", "0"))
        > capturedReplicas.size() + furtherNames.size()) {
      furtherNames.add("with replica-announced no");
    }
    for (String name : furtherNames) {
      facts.add(
          "Sentinel knows the further replica %s, which confirms writes whenever it runs (SENTINEL RESET forgets a removed one)"
              .formatted(name));
    }
    return facts;
  }

  /** Reads the group whose primary has {@code runId}. */
  static SentinelCapture queryGroup(ClusterCapturer.ToolAccess tool, String runId, Duration timeout)
      throws IOException {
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
      Map<String, String> group =
          jedis.sentinelMasters().stream()
              .filter(candidate -> runId.equals(candidate.get("runid")))
              .findFirst()
              .orElseThrow(
                  () ->
                      new UsageException(
                          "the Sentinel of --failover-tool does not monitor the cluster's primary"));
      return new SentinelCapture(group, jedis.sentinelReplicas(group.get("name")));
    } catch (JedisException e) {
      // The cause may quote the password.
      throw new IOException(
          "cannot run SENTINEL MASTERS and SENTINEL REPLICAS on %s: %s"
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
