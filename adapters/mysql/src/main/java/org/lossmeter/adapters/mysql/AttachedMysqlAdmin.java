package org.lossmeter.adapters.mysql;

import static org.lossmeter.adapters.mysql.ClusterChecks.STATUS_TIMEOUT;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AttemptPlan;

/**
 * Observes an existing cluster, whose primary is the node without {@code read_only}. Thread-safe.
 */
final class AttachedMysqlAdmin implements ClusterObserver {
  private static final Duration CREATE_TIMEOUT = Duration.ofSeconds(30);

  private final AdapterContext context;
  private final AttemptPlan plan;
  private final Flavor flavor;
  private final SqlSessionPool pool;
  private final ClusterChecks checks;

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
  public OptionalLong findUnconfirmedCommit(String primary) throws IOException {
    return pool.runQuery(primary, STATUS_TIMEOUT, SemiSyncStatus::queryStatus)
        .findUnconfirmedCommit();
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session ->
            NodeStatus.ofRole(
                node,
                MysqlDialect.queryStartTime(session, flavor),
                NodeControl.isWritable(session),
                flavor.queryApplied(session).countTransactions()));
  }

  @Override
  public ServerObservation describeServer(String node) throws IOException {
    return checks.describeServer(node);
  }

  @Override
  public void prepareFinalRead(String node, Duration timeout) throws IOException {
    checks.prepareFinalRead(node, timeout);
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
      filters.addAll(
          pool.runQuery(
              node,
              CREATE_TIMEOUT,
              session ->
                  new AttachedNodeCheck(plan, flavor, node, session, variables)
                      .checkNode(channels)));
    }
    return filters;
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
