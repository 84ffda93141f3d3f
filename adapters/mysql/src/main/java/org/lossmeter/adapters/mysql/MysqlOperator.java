package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;

/** An operator's commands to a MySQL or MariaDB server. */
final class MysqlOperator implements NodeOperator {
  private final AttemptPlan plan;
  private final Flavor flavor;
  private final SqlSessionPool pool;

  MysqlOperator(AdapterContext context, Flavor flavor) {
    this.flavor = flavor;
    plan = context.plan();
    pool = new SqlSessionPool(MysqlConnector.forAdmin(context));
  }

  @Override
  public boolean repointNode(String node, String source) throws IOException {
    if (isReceiving(node, source)) {
      return false;
    }
    restartReplication(node, source);
    return Polling.waitUntil(TIMEOUT, () -> isReceiving(node, source));
  }

  @Override
  public long purgeRelayLog(String node) throws IOException {
    return restartReplication(
        node, pool.runQuery(node, TIMEOUT, NodeControl::queryControl).role().primary());
  }

  @Override
  public String querySetting(String node, String name) throws IOException {
    return pool.runQuery(
        node, TIMEOUT, session -> session.queryText("SELECT " + formatVariable(name)));
  }

  @Override
  public void storeSetting(String node, String name, String value) throws IOException {
    // A numeric variable refuses a string.
    Object typedValue = value.matches("-?\\d+(\\.\\d+)?") ? new BigDecimal(value) : value;
    pool.runUpdate(
        node,
        TIMEOUT,
        session -> session.executeStatement("SET " + formatVariable(name) + " = ?", typedValue));
  }

  @Override
  public void close() {
    pool.close();
  }

  private String formatVariable(String name) {
    return "@@GLOBAL." + new OptionFormat(flavor).normalizeName(name);
  }

  /**
   * Returns the number of unapplied transactions in the deleted relay log. A null {@code source}
   * leaves the replica stopped.
   */
  private long restartReplication(String node, @Nullable String source) throws IOException {
    AtomicLong discardedCount = new AtomicLong();
    pool.runUpdate(
        node,
        TIMEOUT,
        session -> {
          if (NodeControl.isWritable(session)) {
            throw new IOException(node + " is not a replica");
          }
          NodeSession server = new NodeSession(node, session, flavor);
          server.changeReplication(
              locked -> {
                server.stopReceiver();
                discardedCount.set(server.resetReplication(TIMEOUT));
                if (source != null) {
                  flavor.changeSource(
                      locked, plan.resolveRoute(node, source), plan, flavor.queryApplied(locked));
                  locked.executeStatement("START REPLICA IO_THREAD");
                  server.startApplierUnlessStalled();
                }
              });
        });
    return discardedCount.get();
  }

  private boolean isReceiving(String node, String source) throws IOException {
    Endpoint route = plan.resolveRoute(node, source);
    return pool.runQuery(
        node,
        TIMEOUT,
        session -> {
          for (SqlRow status : session.queryRows("SHOW REPLICA STATUS")) {
            if (status.getText(flavor.translateName("Replica_IO_Running")).equals("Yes")
                && status.getText(flavor.translateName("Source_Host")).equals(route.host())
                && status.getLong(flavor.translateName("Source_Port")) == route.port()) {
              return true;
            }
          }
          return false;
        });
  }
}
