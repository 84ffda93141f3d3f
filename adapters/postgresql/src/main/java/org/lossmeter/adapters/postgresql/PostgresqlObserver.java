package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.ConfigurationInspection;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapter.ProbeDataCleaner;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.SqlWorkload;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;
import org.postgresql.util.PSQLState;

/**
 * The administration that changes no role, which is all that an attached cluster gets. It writes to
 * the attempt's table only. Thread-safe.
 */
class PostgresqlObserver implements ClusterObserver, ProbeDataCleaner {
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DROP_TIMEOUT = Duration.ofSeconds(30);

  private static final String POSITION_QUERY =
      """
      SELECT applied - '0/0' AS applied,
        greatest(applied, CASE WHEN pg_is_in_recovery() THEN pg_last_wal_receive_lsn() END) - '0/0' AS received
      FROM (SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
        ELSE pg_current_wal_flush_lsn() END AS applied) AS node
      """;

  private static final String STANDBY_QUERY =
      """
      SELECT pg_has_role('pg_read_all_stats', 'usage')::int AS visible, count(*) AS streaming,
        count(*) FILTER (WHERE sync_state IN ('sync', 'quorum')) AS synchronous
      FROM pg_stat_replication WHERE state = 'streaming' AND flush_lsn IS NOT NULL
      """;

  final AttemptPlan plan;
  final List<String> nodes;
  final SqlConnector connector;
  final SqlSessionPool pool;
  final SqlWorkload workload;
  private final AdapterContext context;

  private record StandbyCounts(long streaming, long synchronous) {}

  PostgresqlObserver(AdapterContext context) {
    this.context = context;
    plan = context.plan();
    nodes = plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
    connector = PostgresqlConnector.forAdministration(context);
    workload = SqlWorkload.of(context, new PostgresqlDialect());
    // The driver reports an authentication method that it cannot satisfy as a rejection.
    pool =
        new SqlSessionPool(
            connector,
            error -> PSQLState.CONNECTION_REJECTED.getState().equals(error.getSQLState()));
  }

  /** Writes only once every node has passed its checks. */
  @Override
  public void initializeCluster() throws IOException {
    String primary = findPrimary();
    AttachedClusterCheck check = new AttachedClusterCheck(pool, nodes, context);
    check.checkConnectionLimits();
    check.checkPublications();
    check.checkCascade(primary);
    confirmReplication(primary);
    check.awaitStandbys(primary);

    // A commit that waited for a stalled standby would outlive the trial.
    String sql =
        "SELECT set_config('synchronous_commit', 'local', true); "
            + PostgresqlDialect.formatCreateTable(plan);
    pool.runUpdate(primary, STATUS_TIMEOUT, session -> session.executeStatement(sql));
    check.awaitStandbys(primary);
    workload.prepareDatabase(connector, primary);
  }

  ConfigurationInspection inspectReplication() throws IOException {
    return RunningCluster.queryCluster(pool, nodes, findPrimary())
        .inspectReplication(plan.settings());
  }

  private String findPrimary() throws IOException {
    for (String node : nodes) {
      if (getStatus(node).primary()) {
        return node;
      }
    }
    throw new IOException(
        "no node of cluster " + plan.settings().database().cluster() + " is writable");
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session -> {
          String identity = new PostgresqlDialect().queryServerIdentity(session);
          boolean primary = new PostgresqlDialect().isPrimary(session);
          SqlRow row = session.queryRow(POSITION_QUERY);
          Position received = new Position(0, row.getLong("received"));
          Position applied = new Position(0, row.getLong("applied"));
          return new NodeStatus(
                  node, identity, primary, 0, null, List.of(), received, received, applied)
              .withLinearLog(LinearLog.WITHOUT_POSITION);
        });
  }

  /**
   * Checks the settings once the standbys stream, because a failover tool may set them only then.
   */
  @Override
  public void confirmReplication(String primary) throws IOException {
    StandbyCounts counts = countStandbys(primary);
    if (counts.streaming() < nodes.size() - 1) {
      throw new IOException(
          "%s has %s streaming standbys; expected %s"
              .formatted(primary, counts.streaming(), nodes.size() - 1));
    }
    RunningCluster cluster = RunningCluster.queryCluster(pool, nodes, primary);
    ReplicationSettings expected = plan.settings().replication();
    ConfigurationInspection observed = cluster.inspectReplication(plan.settings());
    if (!observed.replication().equals(expected)) {
      String message =
          "%s, so it runs %s; expected %s"
              .formatted(
                  observed.origin(),
                  formatReplication(observed.replication()),
                  formatReplication(expected));
      // Patroni names a synchronous standby a loop after it has joined.
      boolean pending =
          cluster.primary().hasManagedNames()
              && cluster.primary().namedCount() < expected.countAwaitedReplicas(nodes.size());
      throw pending ? new IOException(message) : new PermanentSetupException(message);
    }
    int awaitedCount = cluster.primary().countAwaitedStandbys();
    if (counts.synchronous() < awaitedCount) {
      throw new IOException(
          "%s has %s standbys that match synchronous_standby_names; expected %s"
              .formatted(primary, counts.synchronous(), awaitedCount));
    }
  }

  @Override
  public ServerObservation describeServer(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session ->
            new ServerObservation(
                    node,
                    session.queryText("SHOW server_version"),
                    ServerConfiguration.queryConfiguration(session)
                        .listSettings(plan.settings().replication().mode()))
                .withCommitOverrides(CommitOverrides.queryOverrides(session)));
  }

  /** A commit that waits for a standby is invisible until its session ends. */
  @Override
  public void prepareFinalRead(String node, Duration timeout) throws IOException {
    pool.runUpdate(
        node, timeout, session -> new ServerSession(session, timeout).endLoadSessions(plan));
  }

  @Override
  public void deleteProbeData(String primary) throws IOException {
    String sql = "SELECT set_config('synchronous_commit', 'local', true); " + formatDeleteCommand();
    pool.runUpdate(primary, DROP_TIMEOUT, session -> session.executeStatement(sql));
  }

  @Override
  public String formatDeleteCommand() {
    return ProbeTable.formatDropStatement(plan.attemptId(), "");
  }

  @Override
  public void close() {
    pool.close();
  }

  private String formatReplication(ReplicationSettings replication) {
    return "wait_count %d, ack_point %s and fallback_timeout %s"
        .formatted(
            replication.countAwaitedReplicas(nodes.size()),
            replication.ackPoint().getLabel(),
            replication.formatFallbackTimeout());
  }

  private StandbyCounts countStandbys(String primary) throws IOException {
    return pool.runQuery(
        primary,
        STATUS_TIMEOUT,
        session -> {
          SqlRow row = session.queryRow(STANDBY_QUERY);
          if (row.getLong("visible") == 0) {
            throw new PermanentSetupException(
                primary + ": the account needs the role pg_monitor to read pg_stat_replication");
          }
          return new StandbyCounts(row.getLong("streaming"), row.getLong("synchronous"));
        });
  }
}
