package org.lossmeter.adapters.mysql;

import java.io.IOException;
import org.lossmeter.adapter.AdapterContext;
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
}
