package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.awaitility.core.ThrowingRunnable;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.ServerCluster;

/** Runs a test's own SQL as the administrator, on a new connection. */
final class MysqlStatements {
  private MysqlStatements() {}

  static <T> T runQuery(ServerCluster cluster, String node, SqlSessionPool.Query<T> query)
      throws IOException {
    AdapterContext context = cluster.getContext();
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forAdmin(context))) {
      return pool.runQuery(node, ServerCluster.TIMEOUT, query);
    }
  }

  static void executeStatements(ServerCluster cluster, String node, String... statements)
      throws IOException {
    runQuery(
        cluster,
        node,
        session -> {
          for (String statement : statements) {
            session.executeStatement(statement);
          }
          return true;
        });
  }

  static List<String> readLogValues(RowReader reader, String node) throws IOException {
    List<String> values = new CopyOnWriteArrayList<>();
    reader.readLog(
        node,
        () ->
            (key, keyOffset, keyLength, value, valueOffset, valueLength) ->
                values.add(new String(value, valueOffset, valueLength, UTF_8)));
    return values;
  }

  static String queryText(ServerCluster cluster, String node, String sql) throws IOException {
    return runQuery(cluster, node, session -> session.queryText(sql));
  }

  /** Returns the administrator's login, with which a test attaches to {@code cluster}. */
  static DatabaseLogin getLogin(ServerCluster cluster) {
    return new DatabaseLogin(
        NodeSchema.ADMIN_USER, NodeSchema.derivePassword(cluster.getContext().plan()));
  }

  /** Repeats {@code action} while it throws an {@link IOException} or fails an assertion. */
  static void runWithRetries(ThrowingRunnable action) {
    await()
        .atMost(ServerCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(action);
  }
}
