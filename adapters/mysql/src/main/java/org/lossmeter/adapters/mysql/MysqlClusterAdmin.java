package org.lossmeter.adapters.mysql;

import static org.lossmeter.adapters.mysql.ClusterChecks.STATUS_TIMEOUT;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.function.IORunnable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.ClusterBootstrap;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.sql.TermRecord;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.FailoverSettings;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.TrialSettings;

/**
 * Administers a GTID-replicated MySQL or MariaDB cluster. Neither can truncate its log, so a
 * repointed node keeps the transactions that its new primary lacks, until a {@link ReplicaRewind}.
 * Thread-safe.
 */
class MysqlClusterAdmin implements ClusterAdmin {
  static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ROTATION_TIMEOUT = Duration.ofSeconds(60);

  /** Short, because the failover manager cannot probe or fence a node during its repoint. */
  static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  final AdapterContext context;
  final Flavor flavor;
  final SqlSessionPool pool;
  final ThreadPoolDrain threadPoolDrain;
  private final ClusterChecks checks;
  private final boolean restrictsConfirmations;
  private final boolean awaitsReplicaSet;
  private final boolean keepsSourceFlag;
  private final Map<String, String> fencedProcessIdentities = new ConcurrentHashMap<>();

  MysqlClusterAdmin(AdapterContext context, Flavor flavor) {
    this.context = context;
    this.flavor = flavor;
    SqlConnector connector = MysqlConnector.forAdmin(context);
    pool = new SqlSessionPool(connector);
    threadPoolDrain = new ThreadPoolDrain(context.plan(), pool);
    checks = new ClusterChecks(context, flavor, connector);
    TrialSettings settings = context.plan().settings();
    ReplicationMode mode = settings.replication().mode();
    restrictsConfirmations =
        mode != ReplicationMode.ASYNC && new SettingsOptions(settings, flavor).usesReplicaSet();
    awaitsReplicaSet = restrictsConfirmations && mode == ReplicationMode.SYNC;
    keepsSourceFlag = new SettingsOptions(settings, flavor).keepsSourceFlagOnReplicas();
  }

  /** Returns the administration of servers that lossmeter started. */
  static MysqlClusterAdmin createAdmin(AdapterContext context, Flavor flavor) {
    return context.plan().settings().failover().hasCommandManager()
        ? new ToolManagedAdmin(context, flavor)
        : new MysqlClusterAdmin(context, flavor);
  }

  /** Makes the first of {@code nodes} the primary of the others. */
  void startReplication(List<String> nodes) throws IOException {
    ClusterBootstrap.startFirstTerm(this, nodes);
  }

  @Override
  public void initializeCluster() throws IOException {
    startReplication(checks.listNodes());
    for (String node : checks.listNodes()) {
      ServerVariables running = checks.queryVariables(node);
      pool.runUpdate(
          node,
          COMMAND_TIMEOUT,
          session -> UserVariables.confirmValues(node, session, flavor, running));
    }
    checks.confirmFirstCommit(checks.listNodes().get(0));
    NodeSchema.prepareWorkload(context, flavor, checks.listNodes().get(0));
  }

  @Override
  public void confirmReplication(String primary) throws IOException {
    checks.confirmReplication(primary);
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return pool.runQuery(
        node, STATUS_TIMEOUT, session -> new NodeSession(node, session, flavor).queryStatus());
  }

  @Override
  public NodeStatus fence(String node, long term) throws IOException {
    return pool.runQuery(
        node,
        COMMAND_TIMEOUT,
        session -> {
          NodeSession server = new NodeSession(node, session, flavor);
          NodeControl control = NodeControl.queryControl(session);
          TermRecord role = control.role().adoptTerm(term);
          // A node that accepts writes must not report the new term. A replica reports it first,
          // so that a restarted manager sees the election even if this fence is interrupted.
          if (!control.readOnly()) {
            server.stopAcknowledging();
          }
          control.storeRole(session, role, control.history());
          server.stopAcknowledging();
          fencedProcessIdentities.put(node, control.processIdentity());
          return server.queryStatus();
        });
  }

  @Override
  public void promote(String node, long term, List<String> replicas, boolean applyBacklog)
      throws IOException {
    pool.runUpdate(
        node,
        COMMAND_TIMEOUT,
        session -> {
          NodeSession server = new NodeSession(node, session, flavor);
          NodeControl control = NodeControl.queryControl(session);
          TermRecord role = control.role().adoptPrimary(term, node, replicas);
          if (control.isPrimary() && role.equals(control.role())) {
            return;
          }
          // A restart may drop the relay log, and with it the position that won the election.
          if (!control
              .processIdentity()
              .equals(fencedProcessIdentities.getOrDefault(node, control.processIdentity()))) {
            throw new IOException(node + " restarted after its fence");
          }
          server.stopAcknowledging();
          if (applyBacklog) {
            server.applyBacklog(context.plan().settings().failover().deadline());
          }
          long discardedCount = server.resetReplication(COMMAND_TIMEOUT);
          if (discardedCount > 0) {
            context.recordEvent(
                EventKinds.BACKLOG_DISCARDED,
                node,
                Map.of("records", Long.toString(discardedCount)));
          }
          String source = flavor.prepareGtidSource(session, term);
          updateWaitCount(session, replicas);
          new SourceFlag(session).restoreFlag();
          long baseSequence = flavor.queryApplied(session).getSequence(source);
          control.storeRole(
              session, role, control.history().appendTerm(term, source, baseSequence));
          new SourceFlag(session).completePromotion(flavor, keepsSourceFlag);
          NodeControl.storeDraining(session, false);
          // No probe has been written since RESET REPLICA, which syncs MySQL's log itself.
          NodeControl.syncTable(session);
          flavor.closeStaleSessions(session);
          // A demotion may have been interrupted after it set read_only.
          flavor.setLoadAdmitted(session, true);
          session.executeStatement("SET GLOBAL read_only = OFF");
        });
  }

  @Override
  public void repoint(String node, long term, String primary) throws IOException {
    NodeControl source = pool.runQuery(primary, STATUS_TIMEOUT, NodeControl::queryControl);

    changeReplication(
        node,
        session -> {
          NodeSession server = new NodeSession(node, session, flavor);
          NodeControl control = NodeControl.queryControl(session);
          TermRecord role = control.role().adoptPrimary(term, primary, List.of());
          boolean sameSource = role.equals(control.role());
          if (sameSource && server.queryReplication().receiving()) {
            return;
          }
          server.stopAcknowledging();
          control.storeRole(session, role, source.history());
          if (context.plan().settings().failover().applyBacklog()) {
            // The relay log may hold the only replicated copy of a write.
            server.applyBacklog(context.plan().settings().failover().deadline());
          }
          server.resetReplication(COMMAND_TIMEOUT);
          if (restrictsConfirmations) {
            ServerVariables.storeSemiSyncVariable(
                session,
                ServerVariables.REPLICA_ENABLED,
                source.role().replicaSet().contains(node) ? "ON" : "OFF");
          }
          attachReplica(server, primary);
        });
    threadPoolDrain.drainForNewReplica(primary, DRAIN_TIMEOUT);
  }

  /** Makes a node without a replication channel follow {@code primary}. */
  void attachReplica(NodeSession server, String primary) throws SQLException, IOException {
    // An earlier position could be behind the node, which would then apply transactions twice.
    GtidPosition sourcePosition = pool.runQuery(primary, STATUS_TIMEOUT, flavor::queryApplied);
    flavor.changeSource(
        server.session(),
        context.plan().resolveRoute(server.node(), primary),
        context.plan(),
        sourcePosition);
    server.session().executeStatement("START REPLICA IO_THREAD");
    server.startApplierUnlessStalled();
  }

  /** A fenced node's applier is not resumed: its promotion or repoint decides about the backlog. */
  @Override
  public void setApplyStalled(String node, boolean stalled) throws IOException {
    pool.runUpdate(
        node,
        COMMAND_TIMEOUT,
        session -> {
          NodeSession server = new NodeSession(node, session, flavor);
          NodeControl.storeApplyStalled(session, stalled);
          if (stalled) {
            server.stopApplier();
          } else if (server.queryReplication().receiving()) {
            flavor.startApplier(session);
          }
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

  @Override
  public void restoreReplication(String primary) throws IOException {
    long tornCount = new TransferCheck(context).countTornAccounts(primary);
    if (tornCount > 0) {
      // The rounds end here, so that the final read records this primary's accounts.
      throw new PermanentSetupException(
          primary + " has accounts that differ from its stored transfers: " + tornCount);
    }
    awaitReplicas(
        primary, checks.listNodes().stream().filter(node -> !node.equals(primary)).toList());
    for (String node : checks.listNodes()) {
      pool.runUpdate(node, ROTATION_TIMEOUT, this::rotateVulnerableLog);
    }
  }

  /** Returns once {@code replicas} have caught up, and are the replica set of {@code primary}. */
  void awaitReplicas(String primary, List<String> replicas) throws IOException {
    FailoverSettings failover = context.plan().settings().failover();
    long term = ReplicaCatchUp.awaitReplicas(this, failover, primary, replicas).term();
    pool.runUpdate(
        primary,
        COMMAND_TIMEOUT,
        session -> {
          NodeControl control = NodeControl.queryControl(session);
          control.storeRole(
              session, control.role().adoptPrimary(term, primary, replicas), control.history());
          NodeControl.syncTable(session);
        });
    for (String replica : replicas) {
      changeReplication(
          replica,
          session -> {
            // A receiver adopts the flag when it starts. The failover manager repoints a stopped
            // one.
            boolean mustConfirm =
                restrictsConfirmations
                    || ServerVariables.querySemiSyncVariables(session)
                        .isEnabled(ServerVariables.REPLICA_ENABLED);
            if (mustConfirm != SemiSyncStatus.queryStatus(session).confirming()) {
              new NodeSession(replica, session, flavor).stopReceiver();
            }
          });
    }
    ReplicaCatchUp.awaitReplicas(this, failover, primary, replicas);
    pool.runUpdate(primary, COMMAND_TIMEOUT, session -> updateWaitCount(session, replicas));
  }

  /**
   * Limits a lost or damaged tail to the next round's transactions. Older ones may be in no peer's
   * binary log, because a restore deletes logs. A rotation syncs the file that it closes.
   */
  private void rotateVulnerableLog(SqlSession session) throws SQLException {
    if (!session.queryText("SELECT @@sync_binlog").equals("1")
        || ReplicaRewind.hasWipeStep(context.plan().settings())) {
      session.executeStatement("FLUSH LOCAL BINARY LOGS");
    }
  }

  private void updateWaitCount(SqlSession session, List<String> replicaSet) throws SQLException {
    if (awaitsReplicaSet) {
      ServerVariables.storeSemiSyncVariable(session, ServerVariables.WAIT_COUNT, replicaSet.size());
    }
  }

  /** Runs {@code change} while the administrator can write to the tables of {@code node}. */
  void runWithWriteAccess(String node, IORunnable change) throws IOException {
    change.run();
  }

  /** See {@link NodeSession#changeReplication}. */
  void changeReplication(String node, SqlSessionPool.Update change) throws IOException {
    pool.runUpdate(
        node,
        COMMAND_TIMEOUT,
        session -> new NodeSession(node, session, flavor).changeReplication(change));
  }

  @Override
  public String getPositionUnit() {
    return "transactions";
  }

  @Override
  public void close() {
    checks.close();
    pool.close();
  }
}
