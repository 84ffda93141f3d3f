package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.ClusterBootstrap;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.TermRecord;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.observation.LinearLog;
import org.lossmeter.settings.FailoverSettings;

/**
 * Administers the servers that lossmeter started, through SQL alone. Becoming a standby takes a
 * restart and often pg_rewind, so a replaced primary stays read-only until a {@link
 * StandbyRestore}. Thread-safe.
 */
class PostgresqlClusterAdmin extends PostgresqlObserver implements ClusterAdmin {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);
  private static final String PRIMARY_CONNINFO = "primary_conninfo";

  final ParameterCheck parameterCheck;

  private interface RoleChange {
    void applyTo(ServerSession server) throws SQLException, IOException;
  }

  PostgresqlClusterAdmin(AdapterContext context) {
    super(context);
    parameterCheck = new ParameterCheck(pool, plan, context.localConfiguration());
  }

  @Override
  public void initializeCluster() throws IOException {
    parameterCheck.confirmParameters(nodes);
    ClusterBootstrap.startFirstTerm(this, nodes);
    workload.prepareDatabase(connector, nodes.get(0));
  }

  @Override
  public void confirmReplication(String primary) throws IOException {
    super.confirmReplication(primary);
    pool.runUpdate(
        primary,
        COMMAND_TIMEOUT,
        session ->
            session.executeStatement(
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT active AND starts_with(slot_name, ?)",
                PostgresqlSetup.COPY_SLOT_PREFIX));
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return createStatus(node, pool.runQuery(node, STATUS_TIMEOUT, WalState::queryState));
  }

  private static NodeStatus createStatus(String node, WalState state) throws IOException {
    TermRecord role = TermRecord.parseJson(state.termRecord());
    return new NodeStatus(
            node,
            state.startTime(),
            state.writable(),
            role.term(),
            node.equals(role.primary()) ? null : role.primary(),
            role.replicaSet(),
            state.received(),
            state.synced(),
            state.applied())
        .withLinearLog(LinearLog.WITHOUT_POSITION);
  }

  /** Only these positions rank a node, so their term is that of {@link WalTerms}. */
  @Override
  public NodeStatus fence(String node, long term) throws IOException {
    changeRole(
        node,
        server -> {
          TermRecord role = server.queryRole().adoptTerm(term);
          // In this order, a node that still accepts writes never reports the new term.
          refuseWrites(server);
          server.storeRole(role);
          stopAcknowledging(node, server);
        });
    return createStatus(
        node,
        pool.runQuery(
            node,
            STATUS_TIMEOUT,
            session ->
                WalState.queryState(session).withTerm(WalTerms.queryTerms(session).getLastTerm())));
  }

  @Override
  public void promote(String node, long term, List<String> replicas, boolean applyBacklog)
      throws IOException {
    if (!applyBacklog) {
      throw new IOException("applyBacklog is false, but PostgreSQL cannot discard received WAL");
    }
    changeRole(
        node,
        server -> {
          storeReplicaSet(server, node, term, replicas);
          WalTerms.beginPromotion(server);
          server.finishRecovery();
          WalTerms.appendTerm(server, term);
          if (WriteFence.isNeeded(plan.settings())) {
            server.storeParameter(WriteFence.PARAMETER, "off");
          }
          server.storeParameter(ServerParameters.READ_ONLY, "off");
        });
  }

  @Override
  public void repoint(String node, long term, String primary) throws IOException {
    changeRole(
        node,
        server -> {
          TermRecord role = server.queryRole().adoptPrimary(term, primary, List.of());
          if (canFollow(server, primary)) {
            // A promotion that never began must not be blamed for the primary's timeline.
            WalTerms.endPromotion(server);
            server.storeParameter(
                PRIMARY_CONNINFO, ServerParameters.formatPrimaryConnection(plan, node, primary));
            if (server.isDelayedStandby()) {
              // A standby streams a new timeline only after it has replayed the old one.
              Position target = getStatus(primary).applied();
              server.runWithoutApplyDelay(
                  unused ->
                      Polling.waitUntil(ReplicaCatchUp.TIMEOUT, () -> server.hasReplayed(target)));
            }
          } else {
            refuseWrites(server);
            stopAcknowledging(node, server);
          }
          // Stored last, so that the failover manager repeats a repoint that was interrupted.
          server.storeRole(role);
        });
  }

  @Override
  public void setApplyStalled(String node, boolean stalled) throws IOException {
    String sql =
        stalled
            ? "SELECT pg_wal_replay_pause()"
            : "SELECT pg_wal_replay_resume() WHERE pg_is_in_recovery()";
    pool.runUpdate(node, COMMAND_TIMEOUT, session -> session.executeStatement(sql));
  }

  /**
   * Under another manager, the restore of each node has waited for it, and the standby names never
   * change.
   */
  @Override
  public void restoreReplication(String primary) throws IOException {
    FailoverSettings failover = plan.settings().failover();
    if (!failover.hasBuiltinManager()) {
      return;
    }
    List<String> replicas = nodes.stream().filter(node -> !node.equals(primary)).toList();
    // The restore of a delayed standby has waited for it, and its replay has stopped again since.
    List<String> undelayedReplicas = new ArrayList<>(replicas);
    undelayedReplicas.removeAll(listDelayedStandbys());
    long term = ReplicaCatchUp.awaitReplicas(this, failover, primary, undelayedReplicas).term();
    changeRole(primary, server -> storeReplicaSet(server, primary, term, replicas));
  }

  @Override
  public String getPositionUnit() {
    return "bytes";
  }

  /** A standby of an abandoned term could confirm WAL that it cannot replay. */
  private boolean canFollow(ServerSession server, String primary) throws SQLException, IOException {
    return WalState.queryState(server.session()).inRecovery()
        && !WalTerms.queryTerms(server.session())
            .isAbandonedBy(pool.runQuery(primary, STATUS_TIMEOUT, WalTerms::queryTerms));
  }

  List<String> listDelayedStandbys() throws IOException {
    List<String> delayedNodes = new ArrayList<>();
    for (String node : nodes) {
      if (pool.runQuery(
          node,
          STATUS_TIMEOUT,
          session -> new ServerSession(session, STATUS_TIMEOUT).isDelayedStandby())) {
        delayedNodes.add(node);
      }
    }
    return delayedNodes;
  }

  /**
   * Returns once a read-only node can neither acknowledge a client's write nor confirm a primary's.
   */
  private void stopAcknowledging(String node, ServerSession server)
      throws SQLException, IOException {
    server.storeParameter(PRIMARY_CONNINFO, "");
    // The postmaster accepts a connection only after it has signalled the reload to every process.
    connector.openConnection(node, COMMAND_TIMEOUT).close();
    if (WalState.queryState(server.session()).inRecovery()) {
      server.awaitEndOfWal();
    } else {
      if (WriteFence.isNeeded(plan.settings())) {
        server.endClientSessions();
      }
      server.endLoadSessions(plan);
    }
  }

  private void refuseWrites(ServerSession server) throws SQLException {
    server.storeParameter(ServerParameters.READ_ONLY, "on");
    if (WriteFence.isNeeded(plan.settings())) {
      server.storeParameter(WriteFence.PARAMETER, "on");
    }
  }

  private void storeReplicaSet(ServerSession server, String node, long term, List<String> replicas)
      throws SQLException, IOException {
    server.storeRole(server.queryRole().adoptPrimary(term, node, replicas));
    if (!ServerParameters.hasUserStandbyNames(plan.settings())) {
      server.storeParameter(
          ServerParameters.STANDBY_NAMES,
          ServerParameters.formatStandbyNames(plan.settings(), replicas));
    }
  }

  /** Uses a session of its own, whose end releases the lock. */
  private void changeRole(String node, RoleChange change) throws IOException {
    try (SqlSessionPool temporaryPool = new SqlSessionPool(connector)) {
      temporaryPool.runUpdate(
          node,
          COMMAND_TIMEOUT,
          session -> {
            ServerSession server = new ServerSession(session, COMMAND_TIMEOUT);
            server.lockRole();
            change.applyTo(server);
          });
    }
  }
}
