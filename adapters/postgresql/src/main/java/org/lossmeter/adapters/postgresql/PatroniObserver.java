package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLTimeoutException;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.common.Polling;
import org.lossmeter.recording.observation.LinearLog;

/**
 * Observes the servers of a started Patroni cluster. Of the inherited operations that change a
 * server, the harness uses only the apply stall. Thread-safe.
 */
final class PatroniObserver extends PostgresqlClusterAdmin {
  PatroniObserver(AdapterContext context) {
    super(context);
  }

  /** Patroni assigns the roles. */
  @Override
  public void initializeCluster() throws IOException {
    parameterCheck.confirmParameters(nodes);
    workload.prepareDatabase(connector, nodes.get(0));
  }

  @Override
  public NodeStatus getStatus(String node) throws IOException {
    return pool.runQuery(
        node,
        STATUS_TIMEOUT,
        session -> {
          WalState state = WalState.queryState(session);
          String sender =
              session.queryText(
                  "SELECT max(sender_host || ':' || sender_port) FROM pg_stat_wal_receiver");
          return new NodeStatus(
                  node,
                  state.startTime(),
                  state.writable(),
                  0,
                  plan.findRouteTarget(node, sender),
                  List.of(),
                  state.received(),
                  state.synced(),
                  state.applied())
              .withLinearLog(LinearLog.WITHOUT_POSITION);
        });
  }

  /** A delayed standby need only have received the WAL. */
  @Override
  public void restoreReplication(String primary) throws IOException {
    String delayedNodes = String.join(",", listDelayedStandbys());
    pool.runUpdate(
        primary,
        STATUS_TIMEOUT,
        session -> {
          String target = session.queryText("SELECT pg_current_wal_flush_lsn()");
          Polling.awaitCondition(
              "the standbys of " + primary + " to replay up to " + target,
              ReplicaCatchUp.TIMEOUT,
              SQLTimeoutException::new,
              () ->
                  session
                          .queryRows(
                              "SELECT DISTINCT application_name FROM pg_stat_replication WHERE state = 'streaming' AND CASE WHEN application_name = ANY (string_to_array(?, ',')) THEN flush_lsn ELSE replay_lsn END >= ?::pg_lsn",
                              delayedNodes,
                              target)
                          .size()
                      >= nodes.size() - 1);
        });
  }
}
