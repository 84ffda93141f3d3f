package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.util.List;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapters.ReplicaCatchUp;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;

/** Waits until the replicas of {@code primary} are as complete and durable as at set-up. */
record ReplicaRestore(AttemptPlan plan, RedisConnector connector, String primary) {
  void restoreReplicas(List<String> replicas) throws IOException {
    ServerInfo source = connector.queryInfo(primary);
    if (!source.isPrimary()) {
      throw new IOException(primary + " is not the primary");
    }
    for (String replica : replicas) {
      if (!plan.settings().failover().hasBuiltinManager()
          && plan.settings().database().cluster() == null) {
        selectOwnRoute(replica);
      }
      Polling.awaitCondition(
          replica + " to catch up with " + primary,
          ReplicaCatchUp.TIMEOUT,
          IOException::new,
          () -> hasCaughtUp(connector.queryInfo(replica), source));
    }
  }

  /**
   * Another tool points a replica at that tool's route to the primary, which a fault between the
   * nodes would miss. It also stores that route in the replica's file, which a restart reads.
   */
  private void selectOwnRoute(String replica) throws IOException {
    if (connector.queryInfo(replica).isPrimary()) {
      throw new IOException(replica + " is a primary as well as " + primary);
    }
    Endpoint route = plan.resolveRoute(replica, primary);
    connector.runQuery(
        replica,
        NodeOperator.TIMEOUT,
        jedis -> {
          jedis.replicaof(route.host(), route.port());
          return jedis.configRewrite();
        });
  }

  /**
   * After a full resynchronization, a replica has no append-only file until it has rewritten it.
   */
  private static boolean hasCaughtUp(ServerInfo replica, ServerInfo source) throws IOException {
    return !replica.isPrimary()
        && replica.getText("master_replid").equals(source.getText("master_replid"))
        && Long.parseLong(replica.getText("master_repl_offset"))
            >= Long.parseLong(source.getText("master_repl_offset"))
        && replica.getText("master_link_status").equals("up")
        && replica.getText("aof_rewrite_scheduled").equals("0")
        && replica.getText("aof_rewrite_in_progress").equals("0");
  }
}
