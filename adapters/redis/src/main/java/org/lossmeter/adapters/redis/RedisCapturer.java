package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterCapturer;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.configuration.CapturedNodes;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Captures a Redis or Valkey cluster, and its Sentinels' settings if one is named. */
public final class RedisCapturer implements ClusterCapturer {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** {@code parameters} may hold secrets. */
  private record Server(
      String address,
      String version,
      String runId,
      boolean primary,
      boolean linkUp,
      String replicationId,
      long replicaCount,
      Map<String, String> parameters) {}

  @Override
  public List<String> listTypes() {
    return List.of("redis", "valkey");
  }

  @Override
  public String queryProgramVersion(String type, LocalConfiguration machine) throws IOException {
    return ServerPrograms.runProgram(
        List.of(
            ServerPrograms.findProgram(type, machine, RedisSetup.formatProgramName(type))
                .toString(),
            "--version"));
  }

  @Override
  public int countSeriesNumbers() {
    return 2;
  }

  @Override
  public Report captureCluster(AdapterContext context, @Nullable ToolAccess tool)
      throws IOException {
    List<Server> servers = queryServers(context);
    Server primary = servers.get(0);
    List<String> sentinelLines =
        tool == null ? List.of() : SentinelCapture.queryLines(tool, primary.runId(), TIMEOUT);
    long outsideCount = primary.replicaCount() - (servers.size() - 1);
    List<String> unsupported = new ArrayList<>();
    for (Server server : servers) {
      if (!server.primary()
          && !(server.linkUp() && server.replicationId().equals(primary.replicationId()))) {
        unsupported.add(
            "%s does not replicate from the primary %s"
                .formatted(server.address(), primary.address()));
      } else if (!server.primary() && server.replicaCount() > 0) {
        unsupported.add(server.address() + " has replicas of its own");
      }
    }
    return new Report(
        servers.stream().map(server -> describeNode(server, sentinelLines)).toList(),
        outsideCount <= 0
            ? List.of()
            : List.of(
                new ClusterCapture.Peer(
                    Numbers.formatCount(outsideCount, "further replica")
                        + " of "
                        + primary.address(),
                    true)),
        List.of(),
        unsupported);
  }

  private static List<Server> queryServers(AdapterContext context) throws IOException {
    RedisConnector connector = new RedisConnector(context);
    List<Server> servers = new ArrayList<>();
    for (ProcessPlan node : context.plan().getProcesses(Role.DATABASE)) {
      try {
        servers.add(
            connector.runQuery(
                node.name(),
                TIMEOUT,
                jedis ->
                    parseServer(
                        node.address().toString(),
                        ServerInfo.parseReply(jedis.info()),
                        jedis.configGet("*"))));
      } catch (PermanentSetupException e) {
        throw new UsageException(
            "%s (%s); a capture needs an account with +info and +config|get"
                .formatted(e.getMessage(), node.address()),
            e);
      }
    }
    return CapturedNodes.sortPrimaryFirst(servers, Server::primary, Server::address);
  }

  private static Server parseServer(String address, ServerInfo info, Map<String, String> parameters)
      throws IOException {
    boolean primary = info.getText("role").equals("master");
    return new Server(
        address,
        info.getVersion(),
        info.getText("run_id"),
        primary,
        !primary && info.getText("master_link_status").equals("up"),
        info.getText("master_replid"),
        Long.parseLong(info.getText("connected_slaves")),
        parameters);
  }

  /** The server does not say which values are defaults, so all of them are captured. */
  private static ClusterCapture.Node describeNode(Server server, List<String> sentinelLines) {
    SortedMap<String, String> nameByKey = new TreeMap<>();
    new TreeMap<>(server.parameters())
        .keySet()
        .forEach(name -> nameByKey.putIfAbsent(RedisFormat.INSTANCE.resolveAlias(name), name));
    // The directive accumulates, so the user's files must not add to it.
    List<String> lines = new ArrayList<>(List.of("save \"\""));
    List<String> omitted = new ArrayList<>();
    nameByKey.forEach(
        (key, name) -> {
          String value = server.parameters().getOrDefault(name, "");
          if (key.equals("cluster-enabled") && value.equals("yes")) {
            lines.add(RedisLine.of(name, value, "").text());
          } else if (RedisFormat.INSTANCE.isIsolated(key)
              || RedisFormat.INSTANCE.isOverridden(key, value)) {
            omitted.add(name);
          } else {
            lines.addAll(formatLines(name, value));
          }
        });
    return new ClusterCapture.Node(
        server.address(), server.version(), lines, sentinelLines, omitted);
  }

  /** Redis 6 reads only one group of arguments from a line. An empty value is a default. */
  private static List<String> formatLines(String name, String value) {
    List<String> words = value.isEmpty() ? List.of() : List.of(value.split(" "));
    int groupSize =
        switch (name) {
          case "save" -> 2;
          case "client-output-buffer-limit" -> 4;
          default -> words.size();
        };
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < words.size(); index += groupSize) {
      lines.add(name + " " + String.join(" ", words.subList(index, index + groupSize)));
    }
    return lines;
  }
}
