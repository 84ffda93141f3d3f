package org.lossmeter.adapters.mysql;

import static org.lossmeter.adapters.mysql.ClusterChecks.STATUS_TIMEOUT;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.action.ServerActions;

/**
 * Sets up and restores started servers whose failover tool stores no terms on them. It changes a
 * node only before the load and between rounds, and never the primary that the tool has promoted.
 * Thread-safe.
 */
final class ToolManagedAdmin extends MysqlClusterAdmin {
  ToolManagedAdmin(AdapterContext context, Flavor flavor) {
    super(context, flavor);
  }

  /**
   * Returns whether replicas run without the semi-sync source flag, so that the tool must set it at
   * a promotion. See {@link SourceFlag#canFallBack}.
   */
  static boolean clearsSourceFlag(
      TrialSettings settings, Flavor flavor, ServerVariables variables) {
    return variables.isEnabled(ServerVariables.SOURCE_ENABLED)
        && !(new SettingsOptions(settings, flavor).keepsSourceFlagOnReplicas()
            && SourceFlag.canFallBack(variables));
  }

  /**
   * Returns the end of the init script. No record says which role the node had, so {@code writable}
   * applies to every node, as the user's files do.
   */
  static String formatRoleScript(
      TrialSettings settings, Flavor flavor, ServerVariables configured, boolean writable) {
    String script = "";
    if (clearsSourceFlag(settings, flavor, configured)) {
      script =
          """
          UPDATE %s.node_control SET suspended_source_flag = 'ON' WHERE id = 1;
          COMMIT;
          SET GLOBAL %s = %s;
          """
              .formatted(
                  NodeSchema.DATABASE,
                  configured.getServerName(ServerVariables.SOURCE_ENABLED),
                  writable ? "ON" : "OFF");
    }
    return writable ? script + "SET GLOBAL read_only = OFF;\n" : script;
  }

  /** Refuses the operator commands that rely on the roles which the built-in manager stores. */
  static void validateSteps(TrialSettings settings) {
    for (FaultStep step : settings.fault().steps()) {
      boolean changesRole =
          step.parameters() instanceof ServerActions.ChangeSetting change
              ? ServerVariables.normalizeName(change.setting())
                  .equals(ServerVariables.SOURCE_ENABLED)
              : step.parameters() instanceof ServerActions.Command;
      if (changesRole) {
        throw new UsageException(
            "step %s (%s): under failover.manager: command, only the tool changes a node's role, source or semi-sync source flag"
                .formatted(step.name(), step.action().getLabel()));
      }
    }
  }

  @Override
  void startReplication(List<String> nodes) throws IOException {
    String primary = nodes.get(0);
    for (String replica : nodes.subList(1, nodes.size())) {
      repoint(replica, 0, primary);
    }
    pool.runUpdate(
        primary,
        COMMAND_TIMEOUT,
        session -> {
          new SourceFlag(session).applySuspendedValue();
          session.executeStatement("SET GLOBAL read_only = OFF");
        });
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session -> {
          NodeControl control = NodeControl.queryControl(session);
          ReplicationState replication = ReplicationState.queryState(session, flavor);
          Position received = new Position(0, replication.received().countTransactions());
          NodeStatus status =
              new NodeStatus(
                  node,
                  control.processIdentity(),
                  !control.readOnly(),
                  0,
                  replication.receiving() ? queryUpstream(node, session) : null,
                  List.of(),
                  received,
                  received,
                  new Position(0, replication.applied().countTransactions()),
                  control.restoring(),
                  control.restoring(),
                  /* linearLog= */ null);
          return status.primary()
              ? status.withOriginTerm(MysqlDialect.queryReplicaStarts(session))
              : status;
        });
  }

  /** Leaves a replica alone that the tool has pointed at {@code primary}. */
  @Override
  public void repoint(String node, long term, String primary) throws IOException {
    NodeStatus status = getStatus(node);
    if (status.primary()) {
      throw new IOException(node + " is writable, and only the failover tool may demote it");
    }
    if (primary.equals(status.upstream())) {
      return;
    }
    changeReplication(
        node,
        session -> {
          NodeSession server = new NodeSession(node, session, flavor);
          server.stopReceiver();
          server.resetReplication(COMMAND_TIMEOUT);
          new SourceFlag(session).clearIfSuspended();
          attachReplica(server, primary);
        });
    threadPoolDrain.drainForNewReplica(primary, DRAIN_TIMEOUT);
  }

  @Override
  public void setApplyStalled(String node, boolean stalled) throws IOException {
    runWithWriteAccess(node, () -> super.setApplyStalled(node, stalled));
  }

  @Override
  void runWithWriteAccess(String node, IORunnable change) throws IOException {
    boolean suspended = pool.runQuery(node, COMMAND_TIMEOUT, NodeControl::suspendSuperReadOnly);
    try {
      change.run();
    } finally {
      if (suspended) {
        pool.runUpdate(node, COMMAND_TIMEOUT, NodeControl::resumeSuperReadOnly);
      }
    }
  }

  @Override
  void awaitReplicas(String primary, List<String> replicas) throws IOException {
    ReplicaCatchUp.awaitReplicas(this, context.plan().settings().failover(), primary, replicas);
  }

  private @Nullable String queryUpstream(String node, SqlSession session) throws SQLException {
    for (SqlRow channel : flavor.queryChannels(session)) {
      return context
          .plan()
          .findRouteTarget(
              node,
              channel.getText(flavor.translateName("Source_Host"))
                  + ":"
                  + channel.getText(flavor.translateName("Source_Port")));
    }
    return null;
  }
}
