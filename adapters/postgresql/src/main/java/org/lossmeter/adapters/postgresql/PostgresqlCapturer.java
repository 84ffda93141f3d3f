package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterCapturer;
import org.lossmeter.adapters.configuration.CapturedNodes;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ClusterCapture;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Captures a PostgreSQL cluster, with its Patroni if it has one. */
public final class PostgresqlCapturer implements ClusterCapturer {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Override
  public List<String> listTypes() {
    return List.of("postgresql");
  }

  @Override
  public String queryProgramVersion(String type, LocalConfiguration machine) throws IOException {
    return ServerPrograms.runProgram(
        List.of(
            ServerPrograms.findProgram(type, machine, PostgresqlAdapter.SERVER_PROGRAM).toString(),
            "--version"));
  }

  @Override
  public int countSeriesNumbers() {
    return 1;
  }

  @Override
  public Report captureCluster(AdapterContext context, @Nullable ToolAccess tool)
      throws IOException {
    List<CapturedServer> servers = queryServers(context);
    CapturedServer primary = servers.get(0);
    if (tool == null && primary.managedByPatroni()) {
      throw new UsageException(
          "Patroni runs " + primary.address() + "; name its REST API with --failover-tool");
    }
    return describeCluster(
        servers, tool == null ? null : PatroniCapture.queryCluster(tool.address()));
  }

  /** {@code servers} starts with the primary. */
  static Report describeCluster(List<CapturedServer> servers, @Nullable PatroniCapture patroni) {
    CapturedServer primary = servers.get(0);
    List<CapturedServer.Sender> outsideSenders = new ArrayList<>(primary.senders());
    List<String> unsupported = new ArrayList<>();
    List<CapturedServer> standbys = servers.subList(1, servers.size());
    for (CapturedServer standby : standbys) {
      // Names need not be unique, so a sender of the primary may belong to another standby.
      CapturedServer.Sender sender = new CapturedServer.Sender(standby.getStandbyName(), true);
      if (!standby.streaming() || !outsideSenders.remove(sender)) {
        unsupported.add(
            "%s does not stream from the primary %s"
                .formatted(standby.address(), primary.address()));
      } else {
        standbys.stream()
            .filter(other -> !other.equals(standby) && other.senders().contains(sender))
            .map(
                other ->
                    "%s may stream from %s; give each standby its own application_name"
                        .formatted(standby.address(), other.address()))
            .forEach(unsupported::add);
      }
    }
    return new Report(
        servers.stream().map(server -> describeNode(server, patroni)).toList(),
        listOutsidePeers(servers, outsideSenders, patroni),
        primary.overrides().stream()
            .map(
                found ->
                    new ClusterCapture.ScopedSetting(found.scope(), found.name(), found.value()))
            .toList(),
        unsupported);
  }

  private static List<CapturedServer> queryServers(AdapterContext context) throws IOException {
    PostgresqlConnector connector = PostgresqlConnector.forCapture(context);
    List<CapturedServer> servers = new ArrayList<>();
    for (ProcessPlan node : context.plan().getProcesses(Role.DATABASE)) {
      try (Connection connection = connector.openConnection(node.name(), TIMEOUT)) {
        servers.add(
            CapturedServer.queryServer(node.address().toString(), new SqlSession(connection)));
      } catch (SQLException e) {
        throw new IOException(node.address() + ": " + e.getMessage(), e);
      }
    }
    return CapturedNodes.sortPrimaryFirst(
        servers, CapturedServer::primary, CapturedServer::address);
  }

  private static ClusterCapture.Node describeNode(
      CapturedServer server, @Nullable PatroniCapture patroni) {
    Map<String, String> parameters = server.selectParameters();
    if (patroni != null && patroni.isSynchronous()) {
      // Patroni writes it for each primary.
      parameters.remove(ServerParameters.STANDBY_NAMES);
    }
    return new ClusterCapture.Node(
        server.address(),
        server.version(),
        parameters.entrySet().stream()
            .map(entry -> ServerParameters.formatLine(entry.getKey(), entry.getValue()).strip())
            .toList(),
        patroni == null ? List.of() : patroni.formatFile(server),
        server.parameters().keySet().stream()
            .filter(name -> !parameters.containsKey(name))
            .toList());
  }

  private static List<ClusterCapture.Peer> listOutsidePeers(
      List<CapturedServer> servers,
      List<CapturedServer.Sender> senders,
      @Nullable PatroniCapture patroni) {
    List<ClusterCapture.Peer> peers = new ArrayList<>();
    for (CapturedServer.Sender sender : senders) {
      peers.add(
          new ClusterCapture.Peer(
              (sender.replaysLog() ? "the standby " : "the log receiver ") + sender.name(),
              mayConfirmCommits(sender.name(), servers, patroni)));
    }
    for (String slot : servers.get(0).inactiveSlots()) {
      boolean selectable =
          (patroni == null || !patroni.isSynchronous())
              && servers.stream().anyMatch(server -> findOpenName(server, servers).isPresent());
      peers.add(new ClusterCapture.Peer("the disconnected consumer of slot " + slot, selectable));
    }
    return peers;
  }

  /** Synchronous mode selects any of Patroni's members. */
  private static boolean mayConfirmCommits(
      String name, List<CapturedServer> servers, @Nullable PatroniCapture patroni) {
    return (patroni != null && patroni.isSynchronous())
        ? patroni.members().findValuesAsText("name").contains(name)
        : servers.stream().anyMatch(server -> server.getAwaitedNames().matchesStandby(name));
  }

  /** Returns a wildcard or a name of no node, either of which an unknown peer may match. */
  private static Optional<String> findOpenName(
      CapturedServer server, List<CapturedServer> servers) {
    return server.getAwaitedNames().names().stream()
        .filter(
            name ->
                servers.stream().noneMatch(node -> node.getStandbyName().equalsIgnoreCase(name)))
        .findFirst();
  }
}
