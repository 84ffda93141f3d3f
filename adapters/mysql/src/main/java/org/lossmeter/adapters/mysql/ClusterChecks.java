package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.adapters.configuration.DirectReplication;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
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
  private final RuntimeChanges runtimeChanges;
  private final AtomicReference<@Nullable List<String>> disabledFlags = new AtomicReference<>();

  ClusterChecks(AdapterContext context, Flavor flavor, SqlConnector connector) {
    this(context, flavor, connector, new SqlSessionPool(connector, MysqlErrors::isPermanent));
  }

  ClusterChecks(
      AdapterContext context, Flavor flavor, SqlConnector connector, SqlSessionPool pool) {
    this.flavor = flavor;
    plan = context.plan();
    this.pool = pool;
    runtimeChanges = new RuntimeChanges(plan.settings(), flavor);
    fallbackMonitor = new FallbackMonitor(context, connector);
  }

  List<String> listNodes() {
    return plan.getProcesses(Role.DATABASE).stream().map(ProcessPlan::name).toList();
  }

  /**
   * Throws unless the nodes replicate as the trial's settings say, and then watches for a fallback.
   */
  void confirmReplication(String primary) throws IOException {
    boolean semiSync = confirmReplicas(primary).countAwaitedReplicas(primary) > 0;
    SemiSyncStatus status = pool.runQuery(primary, STATUS_TIMEOUT, SemiSyncStatus::queryStatus);
    if (semiSync && !status.active()) {
      throw new IOException(primary + " has fallen back to async replication: " + status);
    }
    if (status.active()) {
      fallbackMonitor.watchPrimary(primary);
    }
  }

  /**
   * Commits a transaction, and throws unless replicas confirmed it exactly if the variables say so.
   * A primary with too few confirming replicas thereby falls back before the load starts.
   */
  void confirmFirstCommit(String primary) throws IOException {
    boolean semiSync = confirmReplicas(primary).countAwaitedReplicas(primary) > 0;
    SemiSyncStatus before = pool.runQuery(primary, STATUS_TIMEOUT, SemiSyncStatus::queryStatus);
    SemiSyncStatus after =
        pool.runQuery(
            primary,
            MysqlInspection.MAX_INITIAL_WAIT.plus(STATUS_TIMEOUT),
            session -> {
              session.executeStatement(NodeSchema.EMPTY_COMMIT);
              return SemiSyncStatus.queryStatus(session);
            });
    if (semiSync != (after.confirmedCommitCount() > before.confirmedCommitCount())) {
      throw new IOException(
          "expected %s commit on %s: %s"
              .formatted(semiSync ? "a confirmed" : "an unconfirmed", primary, after));
    }
  }

  SemiSyncRules queryRules(String primary) throws IOException {
    SemiSyncRules rules = queryCurrentRules(primary);
    return isAttached() && plan.settings().failover().toggleSemiSync()
        ? rules.copySourceFlag(primary)
        : rules;
  }

  private SemiSyncRules queryCurrentRules(String primary) throws IOException {
    Map<String, ServerVariables> variables = new TreeMap<>();
    for (String node : listNodes()) {
      variables.put(node, queryVariables(node));
    }
    return SemiSyncRules.of(plan.settings(), variables, primary);
  }

  static String describeVariables(SemiSyncRules rules) {
    return rules.listDecidingVariables().stream()
        .map(variable -> rules.getVariables(variable.node()).describeVariable(variable.name()))
        .collect(Collectors.joining("; "));
  }

  /** No poll uses this pool, so its idle connection may precede a restart of {@code node}. */
  ServerObservation describeServer(String node) throws IOException {
    try {
      return queryDescription(node);
    } catch (IOException firstFailure) {
      return queryDescription(node);
    }
  }

  private ServerObservation queryDescription(String node) throws IOException {
    ServerObservation server = describeSettings(node);
    return pool.runQuery(
        node, STATUS_TIMEOUT, session -> runtimeChanges.addChanges(server, session));
  }

  private ServerObservation describeSettings(String node) throws IOException {
    ServerVariables variables = queryVariables(node);
    if (isAttached()) {
      List<String> flags = findDisabledFlags(node);
      for (String flag : flags) {
        variables = variables.hasVariable(flag) ? variables.withValue(flag, "OFF") : variables;
      }
      return variables.describeServer(node, flags);
    }
    SettingsOptions options = new SettingsOptions(plan.settings(), flavor);
    if (options.usesReplicaSet()) {
      // These follow each term's replica set, which is no change of the configuration.
      for (String name : List.of(ServerVariables.REPLICA_ENABLED, ServerVariables.WAIT_COUNT)) {
        Optional<String> configured =
            ServerOption.findLast(options.listReplicationOptions(), name).map(ServerOption::value);
        if (configured.isPresent()) {
          variables = variables.withValue(name, configured.get());
        }
      }
    }
    return variables.describeServer(node, ServerVariables.SEMI_SYNC_FLAGS);
  }

  /**
   * An attached node's semi-sync flags may follow its role, so only those count that were off on
   * every node at the first call.
   */
  private List<String> findDisabledFlags(String node) throws IOException {
    if (plan.settings().replication().mode() != ReplicationMode.ASYNC) {
      return List.of();
    }
    if (disabledFlags.get() == null) {
      disabledFlags.compareAndSet(null, queryCurrentRules(node).listDisabledFlags());
    }
    return Objects.requireNonNull(disabledFlags.get());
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

  /** Returns a started node's source flag as it would be on a primary. */
  ServerVariables queryVariables(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session -> {
          if (isAttached()) {
            return ServerVariables.querySystemVariables(session);
          }
          session.executeStatement(LoadSessions.LOCK_WAIT_POINT);
          ServerVariables variables = ServerVariables.querySystemVariables(session);
          session.executeStatement(LoadSessions.UNLOCK_WAIT_POINT);
          String suspended = new SourceFlag(session).querySuspendedValue();
          return suspended.isEmpty()
              ? variables
              : variables.withValue(ServerVariables.SOURCE_ENABLED, suspended);
        });
  }

  private boolean isAttached() {
    return plan.settings().database().cluster() != null;
  }

  /**
   * Throws unless every replica is connected, and the running servers' variables imply the trial's
   * replication.
   */
  private SemiSyncRules confirmReplicas(String primary) throws IOException {
    confirmChannels(primary);
    SemiSyncRules rules = queryRules(primary);
    ReplicationSettings expected = plan.settings().replication();
    if (!rules.deriveReplication(expected).equals(expected)) {
      throw new PermanentSetupException(
          "the running servers do not replicate as the trial was planned: "
              + describeVariables(rules));
    }
    if (isAttached() && rules.countAwaitedReplicas(primary) > 0) {
      for (String replica : rules.listConfirmingReplicas(primary)) {
        checkCascade(replica, primary);
      }
    }
    SemiSyncStatus status = pool.runQuery(primary, STATUS_TIMEOUT, SemiSyncStatus::queryStatus);
    if (rules.countAwaitedReplicas(primary) > 0
        && status.replicaCount() < rules.countConfirmingReplicas(primary)) {
      throw new IOException(
          "expected %s semi-sync replicas of %s: %s"
              .formatted(rules.countConfirmingReplicas(primary), primary, status));
    }
    return rules;
  }

  /**
   * Throws if {@code replica} follows another replica instead of {@code primary}. The primary's
   * count of semi-sync sessions cannot rule that out, because it includes the session of a replica
   * that has left, and those of servers outside the cluster.
   */
  private void checkCascade(String replica, String primary) throws IOException {
    Set<String> sourceIds = new HashSet<>();
    for (SqlRow channel : queryClusterChannels(replica)) {
      if ("Yes".equals(channel.values().get(flavor.translateName("Replica_IO_Running")))) {
        sourceIds.add(channel.values().get(flavor.translateName("Source_Server_Id")));
      }
    }
    if (sourceIds.contains(queryServerId(primary))) {
      return;
    }
    for (String node : listNodes()) {
      if (sourceIds.contains(queryServerId(node))) {
        throw DirectReplication.createCascadeRefusal(node);
      }
    }
    // A receiver reports the ID 0 until it has read that of its source.
    if (sourceIds.stream().allMatch("0"::equals)) {
      throw new IOException(replica + " is still connecting to its source");
    }
  }

  private String queryServerId(String node) throws IOException {
    return pool.runQuery(node, STATUS_TIMEOUT, session -> session.queryText("SELECT @@server_id"));
  }

  /** Throws unless every node but {@code primary} replicates from the cluster by GTID. */
  void confirmChannels(String primary) throws IOException {
    for (String node : listNodes()) {
      if (!node.equals(primary)) {
        confirmChannel(node, queryClusterChannels(node));
      }
    }
  }

  /**
   * Returns the channels of {@code node} whose source is a node of the cluster, or all of them if
   * no source's ID shows that.
   */
  List<SqlRow> queryClusterChannels(String node) throws IOException {
    List<SqlRow> channels = pool.runQuery(node, STATUS_TIMEOUT, flavor::queryChannels);
    if (channels.size() < 2) {
      return channels;
    }
    Set<String> serverIds = new HashSet<>();
    for (String peer : listNodes()) {
      serverIds.add(queryServerId(peer));
    }
    String column = flavor.translateName("Source_Server_Id");
    List<SqlRow> clusterChannels =
        channels.stream()
            .filter(channel -> serverIds.contains(channel.values().get(column)))
            .toList();
    return clusterChannels.isEmpty() ? channels : clusterChannels;
  }

  private void confirmChannel(String node, List<SqlRow> channels) throws IOException {
    String message = node + ": not replicating.";
    boolean threadFailed = false;
    try {
      for (SqlRow channel : channels) {
        boolean applying = ReplicationState.isApplying(channel, flavor);
        String receiverState = channel.getText(flavor.translateName("Replica_IO_Running"));
        if (applying && receiverState.equals("Yes")) {
          if (!flavor.usesGtids(channel)) {
            throw new PermanentSetupException(
                node + " replicates by file position; expected GTIDs");
          }
          return;
        }
        message += " " + ReplicationState.formatErrors(channel);
        threadFailed |= !applying && channel.getLong("Last_SQL_Errno") != 0;
        // A network error (2xxx) stops no receiver, but remains visible while a tool repoints it.
        threadFailed |=
            receiverState.equals("No") && !channel.getText("Last_IO_Errno").matches("0|2\\d{3}");
      }
    } catch (SQLException e) {
      throw new IOException(node + ": " + e.getMessage(), e);
    }
    // Nothing restarts the failed applier or receiver of an attached node.
    throw threadFailed && isAttached()
        ? new PermanentSetupException(message)
        : new IOException(message);
  }
}
