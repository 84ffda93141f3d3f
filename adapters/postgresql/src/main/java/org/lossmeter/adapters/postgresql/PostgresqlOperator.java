package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.sql.SQLException;
import org.lossmeter.adapter.NodeOperator;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Polling;
import org.lossmeter.settings.AttemptPlan;

/** An operator's commands to a PostgreSQL server. */
record PostgresqlOperator(AttemptPlan plan, SqlConnector connector) implements NodeOperator {
  private interface Command<T> {
    T applyTo(ServerSession server) throws SQLException;
  }

  @Override
  public void promoteNode(String node) throws IOException {
    runCommand(
        node,
        server -> {
          server.finishRecovery();
          return true;
        });
  }

  @Override
  public boolean repointNode(String node, String source) throws IOException {
    Endpoint route = plan.resolveRoute(node, source);
    return runCommand(
        node,
        server -> {
          Polling.Condition<SQLException> receiving =
              () ->
                  !server
                      .session()
                      .queryRows(
                          "SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming' AND sender_host = ? AND sender_port = ?",
                          route.host(),
                          route.port())
                      .isEmpty();
          if (!WalState.queryState(server.session()).inRecovery() || receiving.isMet()) {
            return false;
          }
          server.storeParameter(
              "primary_conninfo", ServerParameters.formatPrimaryConnection(plan, node, source));
          return Polling.waitUntil(TIMEOUT, receiving);
        });
  }

  @Override
  public String querySetting(String node, String name) throws IOException {
    return runCommand(
        node, server -> server.queryParameter(PostgresqlFormat.INSTANCE.normalizeName(name)));
  }

  @Override
  public void storeSetting(String node, String name, String value) throws IOException {
    runCommand(
        node,
        server -> {
          server.requestParameter(PostgresqlFormat.INSTANCE.normalizeName(name), value);
          return true;
        });
  }

  @Override
  public void close() {
    // Each call closes its own connection.
  }

  /** Uses a new session, which starts after every reload that was requested before it. */
  private <T> T runCommand(String node, Command<T> command) throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      return pool.runQuery(
          node, TIMEOUT, session -> command.applyTo(new ServerSession(session, TIMEOUT)));
    }
  }
}
