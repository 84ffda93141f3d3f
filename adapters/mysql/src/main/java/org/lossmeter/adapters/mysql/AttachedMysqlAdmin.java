package org.lossmeter.adapters.mysql;

import static org.lossmeter.adapters.mysql.ClusterChecks.STATUS_TIMEOUT;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.ProbeDataCleaner;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AttemptPlan;
import org.slf4j.LoggerFactory;

/**
 * Observes an existing cluster, whose primary is the node without {@code read_only}. Thread-safe.
 */
final class AttachedMysqlAdmin implements ClusterObserver, ProbeDataCleaner {
  private static final Duration CREATE_TIMEOUT = Duration.ofSeconds(30);
  private static final Pattern PROBE_TABLE = Pattern.compile("lossmeter_([0-9a-f]{16})");

  private final AdapterContext context;
  private final AttemptPlan plan;
  private final Flavor flavor;
  private final SqlSessionPool pool;
  private final ClusterChecks checks;

  /** The client of one connection: its {@code host:port} for the server, and its own port. */
  private record Route(String peer, int localPort) {}

  AttachedMysqlAdmin(AdapterContext context, Flavor flavor) {
    this(context, flavor, /* sharesPool= */ false);
  }

  private AttachedMysqlAdmin(AdapterContext context, Flavor flavor, boolean sharesPool) {
    this.context = context;
    this.flavor = flavor;
    plan = context.plan();
    SqlConnector connector = MysqlConnector.forAdmin(context);
    pool = new SqlSessionPool(connector, MysqlErrors::isPermanent);
    checks =
        sharesPool
            ? new ClusterChecks(context, flavor, connector, pool)
            : new ClusterChecks(context, flavor, connector);
  }

  /** Uses one connection per node, because set-up inspects while the clients are connected. */
  static AttachedMysqlAdmin createForInspection(AdapterContext context, Flavor flavor) {
    return new AttachedMysqlAdmin(context, flavor, /* sharesPool= */ true);
  }

  /**
   * Checks every node, and then creates the attempt's table, which reaches the replicas by
   * replication. It always has a primary key, because the account need not be able to read a
   * channel's {@code REQUIRE_TABLE_PRIMARY_KEY_CHECK}.
   */
  @Override
  public void initializeCluster() throws IOException {
    String primary = findPrimary();
    String firstLogFiles = probeBinaryLogs();
    checkNodes(primary);
    checks.confirmChannels(primary);
    dropEmptiedTables(primary);
    pool.runUpdate(
        primary,
        CREATE_TIMEOUT,
        session -> {
          session.executeStatement(
              NodeSchema.formatProbeTable(plan, true, "COMMENT ?"), firstLogFiles);
          session.executeStatement(
              "EXPLAIN " + ProbeTable.forAttempt(plan.attemptId()).formatPrivilegeCheck());
        });
    NodeSchema.prepareWorkload(context, flavor, primary);
  }

  /** Also throws until the attempt's table has reached every replica that has no delay. */
  @Override
  public void confirmReplication(String primary) throws IOException {
    checks.confirmReplication(primary);
    String table = ProbeTable.forAttempt(plan.attemptId()).name();
    for (String node : checks.listNodes()) {
      if (!pool.runQuery(node, STATUS_TIMEOUT, session -> NodeSchema.hasTable(session, table))
          && checks.queryClusterChannels(node).stream()
              .allMatch(channel -> "0".equals(channel.values().get("SQL_Delay")))) {
        throw new IOException(node + " has not applied the creation of the table " + table);
      }
    }
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session -> {
          session.executeStatement(LoadSessions.LOCK_ACTIVITY);
          NodeStatus status =
              NodeStatus.ofRole(
                  node,
                  MysqlDialect.queryStartTime(session, flavor),
                  NodeControl.isWritable(session),
                  flavor.queryApplied(session).countTransactions());
          return status.primary()
              ? status.withOriginTerm(MysqlDialect.queryReplicaStarts(session))
              : status;
        });
  }

  @Override
  public ServerObservation describeServer(String node) throws IOException {
    return checks.describeServer(node);
  }

  @Override
  public void prepareFinalRead(String node, Duration timeout) throws IOException {
    checks.prepareFinalRead(node, timeout);
  }

  /**
   * A restricted applier without the DROP privilege would stop all replication of its node. So
   * would a row that arrives after the DROP, so the tables stay while a node may still send one.
   */
  @Override
  public void deleteProbeData(String primary) throws IOException {
    requireUnrestrictedAppliers();
    Optional<String> sender = findPossibleSender(primary);
    if (sender.isPresent()) {
      String table = ProbeTable.forAttempt(plan.attemptId()).name();
      pool.runUpdate(
          primary, CREATE_TIMEOUT, session -> session.executeStatement("TRUNCATE " + table));
      throw new IOException(
          "%s was emptied, but must exist while %s may still send rows for it; the next trial drops it after that"
              .formatted(table, sender.get()));
    }
    pool.runUpdate(
        primary, CREATE_TIMEOUT, session -> session.executeStatement(formatDeleteCommand()));
  }

  /** Completes the deferred deletions of earlier attempts. A table with rows is evidence. */
  private void dropEmptiedTables(String primary) {
    try {
      List<String> attemptIds = pool.runQuery(primary, CREATE_TIMEOUT, this::listEmptiedAttempts);
      if (attemptIds.isEmpty() || findPossibleSender(primary).isPresent()) {
        return;
      }
      requireUnrestrictedAppliers();
      for (String attemptId : attemptIds) {
        String sql = ProbeTable.formatDropStatement(attemptId, NodeSchema.DATABASE + ".");
        pool.runUpdate(primary, CREATE_TIMEOUT, session -> session.executeStatement(sql));
      }
    } catch (IOException e) {
      // The account need not have DROP, and the earlier attempt has printed the command.
      LoggerFactory.getLogger(AttachedMysqlAdmin.class).debug("an empty probe table remains", e);
    }
  }

  private List<String> listEmptiedAttempts(SqlSession session) throws SQLException {
    List<String> attemptIds = new ArrayList<>();
    for (SqlRow row :
        session.queryRows(
            "SELECT table_name AS name FROM information_schema.tables WHERE table_schema = ?",
            NodeSchema.DATABASE)) {
      Matcher name = PROBE_TABLE.matcher(row.getText("name"));
      if (name.matches()
          && !name.group(1).equals(plan.attemptId())
          && session.queryRows("SELECT 1 FROM " + name.group() + " LIMIT 1").isEmpty()) {
        attemptIds.add(name.group(1));
      }
    }
    return attemptIds;
  }

  /** Returns a node that may replicate rows which {@code primary} lacks. */
  private Optional<String> findPossibleSender(String primary) throws IOException {
    UnreplicatedTransactions transactions = new UnreplicatedTransactions(pool, flavor, primary);
    for (String node : checks.listNodes()) {
      if (!node.equals(primary) && transactions.mayExistOn(node)) {
        return Optional.of(node);
      }
    }
    return Optional.empty();
  }

  private void requireUnrestrictedAppliers() throws IOException {
    if (flavor instanceof MysqlFlavor) {
      for (String node : checks.listNodes()) {
        if (hasRestrictedApplier(node)) {
          throw new IOException(node + " has a PRIVILEGE_CHECKS_USER, which needs DROP first");
        }
      }
    }
  }

  /** Returns false for an unreachable node, which is usually the former primary. */
  private boolean hasRestrictedApplier(String node) throws PermanentSetupException {
    String sql =
        "SELECT 1 FROM performance_schema.replication_applier_configuration WHERE privilege_checks_user IS NOT NULL";
    try {
      return pool.runQuery(node, STATUS_TIMEOUT, session -> !session.queryRows(sql).isEmpty());
    } catch (PermanentSetupException denied) {
      throw denied;
    } catch (IOException unreachable) {
      return false;
    }
  }

  @Override
  public String formatDeleteCommand() {
    return ProbeTable.formatDropStatement(plan.attemptId(), NodeSchema.DATABASE + ".");
  }

  @Override
  public void close() {
    checks.close();
    pool.close();
  }

  /** See {@link BinlogReader#formatFirstFiles}. */
  private String probeBinaryLogs() throws IOException {
    return new MysqlRowReader(context, flavor)
        .createLogReader()
        .formatFirstFiles(checks.listNodes());
  }

  /** Runs the checks of {@link #initializeCluster} that depend on no passing state. */
  ConfigurationInspection inspectCluster() throws IOException {
    for (String node : checks.listNodes()) {
      flavor
          .getMinimumVersion()
          .requireSupported(node, checks.queryVariables(node).getText("version"));
    }
    String primary = findPrimary();
    pool.closeIdleConnections();
    probeBinaryLogs();
    List<String> filters = checkNodes(primary);
    SemiSyncRules rules = checks.queryRules(primary);
    return new ConfigurationInspection(
        rules.deriveReplication(plan.settings().replication()),
        ClusterChecks.describeVariables(rules)
            + (filters.isEmpty()
                ? ""
                : "; the result does not cover writes that a filter excludes, and "
                    + String.join(", ", filters)),
        Map.of());
  }

  /** Returns the nodes' filters. */
  private List<String> checkNodes(String primary) throws IOException {
    List<String> filters = new ArrayList<>();
    for (String node : checks.listNodes()) {
      List<SqlRow> channels = node.equals(primary) ? List.of() : checks.queryClusterChannels(node);
      ServerVariables variables = checks.queryVariables(node);
      checkHostBlocking(node, variables);
      filters.addAll(
          pool.runQuery(
              node,
              CREATE_TIMEOUT,
              session ->
                  new AttachedNodeCheck(plan, flavor, node, session, variables)
                      .checkNode(channels)));
    }
    if (plan.settings().database().endpoint() != null) {
      checkEndpointBlocking(primary);
    }
    return filters;
  }

  private void checkHostBlocking(String node, ServerVariables variables) throws IOException {
    HostBlocking blocking =
        new HostBlocking(
            node, variables, pool.runQuery(node, STATUS_TIMEOUT, HostBlocking::queryPeer));
    if (!blocking.isPossible()) {
      return;
    }
    Route route = queryRoute(context, node);
    new HostBlocking(node, variables, route.peer()).refuseProxy(route.localPort());
  }

  /** The endpoint leads to {@code primary} now, and to any other node after a failover. */
  private void checkEndpointBlocking(String primary) throws IOException {
    List<HostBlocking> blockingNodes = new ArrayList<>();
    for (String node : checks.listNodes()) {
      HostBlocking blocking = new HostBlocking(node, checks.queryVariables(node), "");
      if (blocking.isPossible()) {
        blockingNodes.add(blocking);
      }
    }
    if (blockingNodes.isEmpty()) {
      return;
    }
    AdapterContext routed = context.routeLoad();
    try {
      Route route = queryRoute(routed, primary);
      String primaryHost = plan.getProcess(primary).address().host();
      for (HostBlocking blocking : blockingNodes) {
        boolean sameHost = plan.getProcess(blocking.node()).address().host().equals(primaryHost);
        blocking.withEndpointPeer(route.peer(), sameHost).refuseProxy(route.localPort());
      }
    } finally {
      routed.dialer().close();
    }
  }

  /** Opens a connection to the address that {@code node} has in {@code routeContext}. */
  private Route queryRoute(AdapterContext routeContext, String node) throws IOException {
    pool.closeIdleConnections();
    MysqlConnector connector = MysqlConnector.forReads(routeContext);
    AbortiveSocket socket = new AbortiveSocket(STATUS_TIMEOUT);
    try (Connection connection =
        socket.openConnection(() -> connector.openUnlimitedConnection(node, STATUS_TIMEOUT))) {
      return new Route(HostBlocking.queryPeer(new SqlSession(connection)), socket.getLocalPort());
    } catch (SQLException e) {
      throw new IOException(
          "%s at %s: %s"
              .formatted(node, routeContext.plan().getProcess(node).address(), e.getMessage()),
          e);
    }
  }

  private String findPrimary() throws IOException {
    List<String> primaries = new ArrayList<>();
    for (String node : checks.listNodes()) {
      refuseClusterPlugin(node);
      if (getStatus(node).primary()) {
        primaries.add(node);
      }
    }
    if (primaries.size() != 1) {
      for (String node : primaries) {
        if (pool.runQuery(
                node, STATUS_TIMEOUT, session -> ReplicationState.queryState(session, flavor))
            .applying()) {
          throw new PermanentSetupException(node + " is a replica with read_only=OFF; expected ON");
        }
      }
      throw new IOException("expected one node without read_only, found " + primaries);
    }
    return primaries.get(0);
  }

  private void refuseClusterPlugin(String node) throws IOException {
    ServerVariables variables = checks.queryVariables(node);
    for (ClusterPlugin plugin : ClusterPlugin.values()) {
      if (ClusterPlugin.isSelectedBy(variables.getText(plugin.getVariableName()))) {
        throw new PermanentSetupException(plugin.formatRefusal(node));
      }
    }
  }
}
