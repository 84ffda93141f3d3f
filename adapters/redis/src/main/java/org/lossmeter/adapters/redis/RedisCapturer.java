package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
    List<CapturedServer> servers = queryServers(context);
    return describeCluster(
        servers,
        tool == null ? null : SentinelCapture.queryGroup(tool, servers.get(0).runId(), TIMEOUT));
  }

  /** {@code servers} starts with the primary. */
  static Report describeCluster(List<CapturedServer> servers, @Nullable SentinelCapture sentinel) {
    CapturedServer primary = servers.get(0);
    List<CapturedServer> replicas = servers.subList(1, servers.size());
    List<String> unsupported = new ArrayList<>();
    for (CapturedServer replica : replicas) {
      if (!replica.isReplicatingFrom(primary)) {
        unsupported.add(
            "%s does not replicate from the primary %s"
                .formatted(replica.address(), primary.address()));
      } else if (replica.countReplicas() > 0) {
        unsupported.add(replica.address() + " has replicas of its own");
      }
    }
    List<String> unreproduced = new ArrayList<>();
    servers.forEach(server -> unreproduced.addAll(server.listUnreproducedFacts()));
    // A replica of a replica has the primary's replication ID too.
    if (primary.countReplicas() < replicas.size()
        || replicas.stream().map(CapturedServer::getUpstream).distinct().count() > 1) {
      unreproduced.add(
          "the replicas differ in master_host or master_port, or connected_slaves of %s lacks one"
              .formatted(primary.address()));
    }
    // A replica that cannot select a database applies its writes to the previous one.
    if (servers.stream().map(server -> server.parameters().get("databases")).distinct().count()
        > 1) {
      unreproduced.add("the nodes differ in databases, so a replica may misplace writes");
    }
    if (sentinel != null) {
      unreproduced.addAll(sentinel.listUnreproducedFacts(replicas));
    }
    List<String> sentinelLines = sentinel == null ? List.of() : sentinel.formatLines();
    long outsideCount = primary.countReplicas() - replicas.size();
    return new Report(
        servers.stream().map(server -> server.describeNode(sentinelLines)).toList(),
        outsideCount <= 0
            ? List.of()
            : List.of(
                new ClusterCapture.Peer(
                    Numbers.formatCount(outsideCount, "further replica")
                        + " of "
                        + primary.address(),
                    true)),
        List.of(),
        unsupported,
        unreproduced,
        servers.stream()
            .filter(CapturedServer::keepsLogOnTmpfs)
            .map(server -> "dir of " + server.address())
            .toList());
  }

  private static List<CapturedServer> queryServers(AdapterContext context) throws IOException {
    RedisConnector connector = new RedisConnector(context);
    List<CapturedServer> servers = new ArrayList<>();
    for (ProcessPlan node : context.plan().getProcesses(Role.DATABASE)) {
      try {
        servers.add(
            connector.runQuery(
                node.name(),
                TIMEOUT,
                jedis ->
                    CapturedServer.parseReplies(
                        node.address().toString(), jedis.info(), jedis.configGet("*"))));
      } catch (PermanentSetupException e) {
        throw new UsageException(
            "%s (%s); a capture needs an account with +info and +config|get"
                .formatted(e.getMessage(), node.address()),
            e);
      }
    }
    return CapturedNodes.sortPrimaryFirst(
        servers, CapturedServer::isPrimary, CapturedServer::address);
  }
}
