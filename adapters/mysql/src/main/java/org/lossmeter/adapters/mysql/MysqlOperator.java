package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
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
        node,
        TIMEOUT,
        session -> {
          if (!isSourceFlag(name)) {
            return session.queryText("SELECT " + formatVariable(session, name));
          }
          String suspended = new SourceFlag(session).querySuspendedValue();
          return suspended.isEmpty()
              ? ServerVariables.querySemiSyncVariables(session)
                  .getText(ServerVariables.SOURCE_ENABLED)
              : suspended;
        });
  }

  @Override
  public void storeSetting(String node, String name, String value) throws IOException {
    // A numeric variable refuses a string.
    Object typedValue = value.matches("-?\\d+(\\.\\d+)?") ? new BigDecimal(value) : value;
    pool.runUpdate(
        node,
        TIMEOUT,
        session -> {
          if (isSourceFlag(name)) {
            new SourceFlag(session).storeFlag(ServerVariables.isOn(value));
          } else {
            session.executeStatement("SET " + formatVariable(session, name) + " = ?", typedValue);
          }
        });
  }

  @Override
  public void close() {
    pool.close();
  }

  private static boolean isSourceFlag(String name) {
    return ServerVariables.normalizeName(name).equals(ServerVariables.SOURCE_ENABLED);
  }

  /** A semi-sync variable gets the spelling of the loaded plug-in. */
  private static String formatVariable(SqlSession session, String name) throws SQLException {
    return "@@GLOBAL."
        + ServerVariables.querySemiSyncVariables(session)
            .serverNames()
            .getOrDefault(
                ServerVariables.normalizeName(name), OptionPolicy.INSTANCE.normalizeName(name));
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
                server.stopAcknowledging();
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
