package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.adapters.configuration.ServerDescription;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.ReplicationSettings;
import org.lossmeter.settings.Role;

/** The operations that change no role, for started and attached clusters alike. Thread-safe. */
final class ClusterChecks implements AutoCloseable {
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final AttemptPlan plan;
  private final Flavor flavor;
  private final SqlSessionPool pool;
  private final FallbackMonitor fallbackMonitor;

  ClusterChecks(AdapterContext context, Flavor flavor, SqlConnector connector) {
    this.flavor = flavor;
    plan = context.plan();
    pool = new SqlSessionPool(connector, MysqlErrors::isPermanent);
    fallbackMonitor = new FallbackMonitor(context, connector);
  }

  List<String> listNodes() {
    return plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
  }

  /** Throws unless {@code replication.mode} is active, and then watches for a fallback. */
  void confirmReplication(String primary) throws IOException {
    for (String node : listNodes()) {
      confirmSettings(node, node.equals(primary));
    }
    List<String> replicas = listNodes().stream().filter(node -> !node.equals(primary)).toList();
    for (String replica : replicas) {
      pool.runUpdate(replica, STATUS_TIMEOUT, session -> confirmReplica(replica, session));
    }
    ReplicationMode mode = plan.settings().replication().mode();
    SemiSyncStatus status = pool.runQuery(primary, STATUS_TIMEOUT, SemiSyncStatus::queryStatus);
    if (status.active() == (mode == ReplicationMode.ASYNC)
        || (status.active() && status.replicaCount() < replicas.size())) {
      throw new IOException(
          primary
              + " is not replicating to "
              + replicas
              + " in mode "
              + mode.getLabel()
              + ": "
              + status);
    }
    if (status.active()) {
      fallbackMonitor.watchPrimary(primary);
    }
  }

  ServerObservation describeServer(String node) throws IOException {
    return ServerDescription.extendObservation(
        queryVariables(node).describeServer(node, flavor),
        plan.settings(),
        () ->
            pool.runQuery(
                node,
                STATUS_TIMEOUT,
                session -> session.queryText("SELECT configuration FROM node_control")));
  }

  /** Waits for a running applier, but never starts a stopped one on the failover tool's behalf. */
  void prepareFinalRead(String node, Duration timeout) throws IOException {
    ProbeTable table = ProbeTable.forAttempt(plan.attemptId());
    pool.runUpdate(
        node,
        timeout,
        session -> {
          LoadSessions.endSessions(session, table, timeout);
          new NodeSession(node, session, flavor).awaitIdleApplier(timeout);
        });
  }

  @Override
  public void close() {
    fallbackMonitor.close();
    pool.close();
  }

  private ServerVariables queryVariables(String node) throws IOException {
    return pool.runQuery(node, STATUS_TIMEOUT, ServerVariables::querySystemVariables);
  }

  private void confirmSettings(String node, boolean primary) throws IOException {
    ReplicationSettings settings = plan.settings().replication();
    ServerVariables variables = queryVariables(node);
    SettingConflict conflict = variables.findConflict(settings);
    // On a started node, the failover manager may not have enabled semi-sync yet.
    if (conflict == null && plan.settings().database().cluster() != null) {
      conflict = variables.findRoleConflict(settings.mode(), primary);
    }
    if (conflict != null) {
      throw conflict.toSetupException(node);
    }
  }

  private void confirmReplica(String node, SqlSession session) throws SQLException, IOException {
    SqlRow status = session.queryRow("SHOW REPLICA STATUS");
    if (!status.getText(flavor.translateName("Replica_IO_Running")).equals("Yes")
        || !ReplicationState.isApplying(status, flavor)) {
      throw new SQLException("not replicating. " + ReplicationState.formatErrors(status));
    }
    if (!flavor.usesGtids(status)) {
      throw new PermanentSetupException(node + " replicates by file position; expected GTIDs");
    }
  }
}
