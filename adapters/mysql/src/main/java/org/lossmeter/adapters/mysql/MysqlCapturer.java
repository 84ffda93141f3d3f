package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterCapturer;
import org.lossmeter.adapters.configuration.CapturedNodes;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Captures a MySQL or MariaDB cluster. */
public final class MysqlCapturer implements ClusterCapturer {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_PRIMARY_REREADS = 6;
  private static final Duration REREAD_INTERVAL = Duration.ofMillis(100);

  /** The errors of a statement that needs a table's or a global privilege. */
  private static final Set<Integer> PRIVILEGE_ERRORS = Set.of(1142, 1227);

  private static final String IGNORED_SERVER_IDS = "replicate_ignore_server_ids";
  private static final Pattern UNLOGGED_SESSION = Pattern.compile("(?i)\\bsql_log_bin\\b");

  @Override
  public List<String> listTypes() {
    return List.of("mysql", "mariadb");
  }

  @Override
  public String queryProgramVersion(String type, LocalConfiguration machine) throws IOException {
    String program = createFlavor(type).getServerProgram();
    return ServerPrograms.runProgram(
        List.of(
            ServerPrograms.findProgram(type, machine, program).toString(),
            "--no-defaults",
            "--version"));
  }

  @Override
  public int countSeriesNumbers() {
    return 2;
  }

  @Override
  public Report captureCluster(AdapterContext context, @Nullable ToolAccess tool)
      throws IOException {
    if (tool != null) {
      throw new UsageException("--failover-tool applies only to Patroni and Sentinel");
    }
    return describeCluster(queryServers(context));
  }

  /** {@code servers} starts with the primary. */
  static Report describeCluster(List<CapturedServer> servers) {
    return new Report(
        servers.stream().map(CapturedServer::describeNode).toList(),
        listOutsidePeers(servers),
        servers.stream()
            .filter(
                server ->
                    UNLOGGED_SESSION.matcher(server.variables().getText("init_connect")).find())
            .map(
                server ->
                    new ClusterCapture.ScopedSetting(
                        "the sessions on " + server.address(), "init_connect", "SET sql_log_bin"))
            .toList(),
        servers.stream().flatMap(server -> listUnsupported(server, servers).stream()).toList(),
        servers.stream().flatMap(server -> server.listUnreproducedFacts().stream()).toList(),
        servers.stream().flatMap(server -> server.listTmpfsSettings().stream()).toList());
  }

  private static List<CapturedServer> queryServers(AdapterContext context) throws IOException {
    Flavor flavor = createFlavor(context.plan().settings().database().type());
    MysqlConnector connector = MysqlConnector.forCapture(context);
    Map<String, ProcessPlan> nodeByAddress = new HashMap<>();
    List<CapturedServer> replies = new ArrayList<>();
    for (ProcessPlan node : context.plan().getProcesses(Role.DATABASE)) {
      nodeByAddress.put(node.address().toString(), node);
      replies.add(queryServer(connector, flavor, node));
    }
    List<CapturedServer> servers =
        new ArrayList<>(
            CapturedNodes.sortPrimaryFirst(
                replies, CapturedServer::isPrimary, CapturedServer::address));
    // A replica that was read later has later GTIDs. It may also apply a transaction before the
    // primary has committed it.
    ProcessPlan primary = Objects.requireNonNull(nodeByAddress.get(servers.get(0).address()));
    for (int count = 0; count < MAX_PRIMARY_REREADS && isBehindReplica(servers); count++) {
      LockSupport.parkNanos(REREAD_INTERVAL.toNanos() * count);
      servers.set(0, queryServer(connector, flavor, primary));
    }
    return CapturedNodes.sortPrimaryFirst(
        servers, CapturedServer::isPrimary, CapturedServer::address);
  }

  private static boolean isBehindReplica(List<CapturedServer> servers) {
    return servers.stream()
        .anyMatch(server -> UnassignedGtids.hasUnassignedGtid(server, servers.get(0)));
  }

  private static CapturedServer queryServer(
      MysqlConnector connector, Flavor flavor, ProcessPlan node) throws IOException {
    try (Connection connection = connector.openConnection(node.name(), TIMEOUT)) {
      SqlSession session = new SqlSession(connection);
      checkFlavor(node, session.queryText("SELECT @@version"), flavor);
      return CapturedServer.queryServer(node.address().toString(), flavor, session);
    } catch (SQLException e) {
      if (isPrivilegeError(e)) {
        throw new UsageException(
            "%s: the account lacks a grant (%s); a capture needs %s"
                .formatted(node.address(), e.getMessage(), describeGrants(flavor)),
            e);
      }
      throw new IOException(node.address() + ": " + e.getMessage(), e);
    }
  }

  static boolean isPrivilegeError(SQLException error) {
    return PRIVILEGE_ERRORS.contains(error.getErrorCode());
  }

  private static void checkFlavor(ProcessPlan node, String version, Flavor flavor) {
    if (version.contains("MariaDB") != (flavor instanceof MariadbFlavor)) {
      throw new UsageException(
          "--type is %s, but %s has version %s"
              .formatted(flavor.getType(), node.address(), version));
    }
  }

  private static String describeGrants(Flavor flavor) {
    return flavor instanceof MariadbFlavor
        ? "GRANT BINLOG MONITOR, REPLICA MONITOR ON *.*"
        : "GRANT REPLICATION CLIENT ON *.*";
  }

  /**
   * A server counts its semi-sync clients, but does not name them to such an account. Those of a
   * replica confirm commits after its promotion.
   */
  private static List<ClusterCapture.Peer> listOutsidePeers(List<CapturedServer> servers) {
    long confirmingCount =
        servers.stream()
            .skip(1)
            .filter(server -> server.status().isEnabled("rpl_semi_sync_replica_status"))
            .count();
    List<ClusterCapture.Peer> peers = new ArrayList<>();
    for (CapturedServer server : servers) {
      long outsideCount =
          server.status().getCount("rpl_semi_sync_source_clients")
              - (server.isPrimary() ? confirmingCount : 0);
      if (outsideCount > 0) {
        peers.add(
            new ClusterCapture.Peer(
                Numbers.formatCount(outsideCount, "further semi-sync client")
                    + " of "
                    + server.address(),
                true));
      }
    }
    return peers;
  }

  private static List<String> listUnsupported(CapturedServer server, List<CapturedServer> servers) {
    CapturedServer primary = servers.get(0);
    List<String> serverIds =
        servers.stream().map(node -> node.variables().getText("server_id")).toList();
    List<String> problems = new ArrayList<>();
    if (Collections.frequency(serverIds, server.variables().getText("server_id")) > 1) {
      problems.add(
          server.address() + " has the server_id of another node, whose writes it would discard");
    }
    for (CapturedServer source : servers) {
      if (UnassignedGtids.hasUnassignedGtid(server, source)) {
        problems.add(
            "%s has executed GTIDs that %s has not assigned yet, so it would not apply those writes"
                .formatted(server.address(), source.address()));
      }
    }
    for (ClusterPlugin plugin : ClusterPlugin.values()) {
      if (ClusterPlugin.isSelectedBy(server.variables().getText(plugin.getVariableName()))) {
        problems.add(plugin.formatRefusal(server.address()));
      }
    }
    for (ServerVariables channel : server.listRunningChannels()) {
      if (!channel.getText("replica_io_running").equals("Yes")) {
        problems.add(
            "%s does not replicate: %s"
                .formatted(server.address(), channel.describeVariable("replica_io_running")));
      } else if (!channel
          .getText("source_server_id")
          .equals(primary.variables().getText("server_id"))) {
        problems.add(
            "%s does not replicate directly from the primary %s"
                .formatted(server.address(), primary.address()));
      }
      if (Stream.of(channel.getText(IGNORED_SERVER_IDS).split("[, ]+", -1))
          .anyMatch(serverIds::contains)) {
        problems.add(
            "%s discards the writes of a captured node: %s"
                .formatted(server.address(), channel.describeVariable(IGNORED_SERVER_IDS)));
      }
      if (!channel.getText("replica_sql_running").equals("Yes")) {
        problems.add(server.address() + " does not apply what it receives");
      }
      if (channel.getCount("sql_delay") > 0) {
        problems.add(server.address() + " is a delayed replica");
      }
      if (server.variables().isEnabled(ServerVariables.REPLICA_ENABLED)
          && primary.variables().isEnabled(ServerVariables.SOURCE_ENABLED)
          && !server.status().isEnabled("rpl_semi_sync_replica_status")) {
        problems.add(
            server.address()
                + " has semi-sync enabled, but confirms no commit until its receiver thread is restarted");
      }
    }
    return problems;
  }

  private static Flavor createFlavor(String type) {
    return type.equals("mariadb") ? new MariadbFlavor() : new MysqlFlavor();
  }
}
