package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
        servers,
        queryDatabaseFacts(context, primary),
        tool == null ? null : PatroniCapture.queryCluster(tool.address()));
  }

  private static List<String> queryDatabaseFacts(AdapterContext context, CapturedServer primary)
      throws IOException {
    ProcessPlan node =
        context.plan().getProcesses(Role.DATABASE).stream()
            .filter(process -> process.address().toString().equals(primary.address()))
            .findFirst()
            .orElseThrow();
    try {
      return new DatabaseContents(PostgresqlConnector.forCapture(context), node.name(), TIMEOUT)
          .listUnreproducedFacts();
    } catch (SQLException e) {
      throw new IOException(primary.address() + ": " + e.getMessage(), e);
    }
  }

  /**
   * {@code servers} starts with the primary. {@link DatabaseContents} lists {@code databaseFacts}.
   */
  static Report describeCluster(
      List<CapturedServer> servers, List<String> databaseFacts, @Nullable PatroniCapture patroni) {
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
    unsupported.addAll(listUnmatchedQuorums(primary, standbys, patroni));
    List<String> unreproduced = new ArrayList<>(databaseFacts);
    servers.forEach(server -> unreproduced.addAll(server.listUnreproducedFacts()));
    if (patroni != null) {
      unreproduced.addAll(patroni.listUnreproducedFacts(servers));
    }
    return new Report(
        servers.stream().map(server -> describeNode(server, patroni)).toList(),
        listOutsidePeers(servers, outsideSenders, patroni),
        primary.overrides().stream()
            .map(
                found ->
                    new ClusterCapture.ScopedSetting(found.scope(), found.name(), found.value()))
            .toList(),
        unsupported,
        unreproduced,
        servers.stream().flatMap(server -> server.listTmpfsSettings().stream()).toList());
  }

  /** A trial would give the names that match no standby to its standbys without a name. */
  private static List<String> listUnmatchedQuorums(
      CapturedServer primary, List<CapturedServer> standbys, @Nullable PatroniCapture patroni) {
    StandbyNames names = primary.getAwaitedNames();
    long matchCount =
        standbys.stream().filter(standby -> names.matchesStandby(standby.getStandbyName())).count();
    return matchCount >= names.count() || (patroni != null && patroni.isSynchronous())
        ? List.of()
        : List.of(
            "synchronous_standby_names of %s waits for %s, but matches %d of the captured ones"
                .formatted(
                    primary.address(), Numbers.formatCount(names.count(), "standby"), matchCount));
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
    if (patroni != null
        && patroni.isSynchronous()
        && !server.isOverriding(ServerParameters.STANDBY_NAMES)) {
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
        server.listOmittedNames(parameters.keySet()),
        server.selectOrigins(parameters.keySet()));
  }

  /**
   * What streams from a standby confirms commits after that standby's promotion.
   *
   * @param outsideSenders the primary's senders that belong to no captured standby
   */
  private static List<ClusterCapture.Peer> listOutsidePeers(
      List<CapturedServer> servers,
      List<CapturedServer.Sender> outsideSenders,
      @Nullable PatroniCapture patroni) {
    List<ClusterCapture.Peer> peers = new ArrayList<>();
    Set<String> nodeSlots = listNodeSlots(servers, patroni);
    for (CapturedServer server : servers) {
      String upstream = server.primary() ? "" : " of " + server.address();
      for (CapturedServer.Sender sender : server.primary() ? outsideSenders : server.senders()) {
        peers.add(
            new ClusterCapture.Peer(
                (sender.replaysLog() ? "the standby " : "the log receiver ")
                    + sender.name()
                    + upstream,
                mayConfirmCommits(sender.name(), servers, patroni),
                sender.name()));
      }
      for (String slot : server.inactiveSlots()) {
        if (!nodeSlots.contains(slot)) {
          peers.add(
              new ClusterCapture.Peer(
                  "the disconnected consumer of slot " + slot + upstream,
                  maySelectUnknownName(servers, patroni)));
        }
      }
    }
    if (patroni != null) {
      for (String member : patroni.listOtherMembers(servers)) {
        peers.add(
            new ClusterCapture.Peer(
                "the Patroni member " + member,
                mayConfirmCommits(member, servers, patroni),
                member));
      }
    }
    return peers;
  }

  /** A node may keep a slot for each other node, to be used after its promotion. */
  private static Set<String> listNodeSlots(
      List<CapturedServer> servers, @Nullable PatroniCapture patroni) {
    return servers.stream()
        .flatMap(
            server ->
                Stream.of(
                    server.getValue("primary_slot_name"),
                    patroni == null ? server.getStandbyName() : patroni.getMemberName(server)))
        .map(name -> name.toLowerCase(Locale.ROOT).replaceAll("[-.]", "_"))
        .collect(Collectors.toSet());
  }

  /**
   * Synchronous mode selects any of Patroni's members, and strict mode falls back to a wildcard.
   */
  private static boolean mayConfirmCommits(
      String name, List<CapturedServer> servers, @Nullable PatroniCapture patroni) {
    return (patroni != null && patroni.isSynchronous())
        ? patroni.isStrict() || patroni.members().findValuesAsText("name").contains(name)
        : servers.stream().anyMatch(server -> server.getAwaitedNames().matchesStandby(name));
  }

  /** An unknown peer may match a wildcard, or a name of no node. */
  private static boolean maySelectUnknownName(
      List<CapturedServer> servers, @Nullable PatroniCapture patroni) {
    return (patroni != null && patroni.isSynchronous())
        ? patroni.isStrict()
        : servers.stream()
            .flatMap(server -> server.getAwaitedNames().names().stream())
            .anyMatch(
                name ->
                    servers.stream()
                        .noneMatch(node -> node.getStandbyName().equalsIgnoreCase(name)));
  }
}
