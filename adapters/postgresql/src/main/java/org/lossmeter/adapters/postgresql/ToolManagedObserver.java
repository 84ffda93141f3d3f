package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.recording.observation.LinearLog;

/** Observes started servers whose failover tool stores no terms on them. Thread-safe. */
class ToolManagedObserver extends PostgresqlClusterAdmin {
  ToolManagedObserver(AdapterContext context) {
    super(context);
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
}
