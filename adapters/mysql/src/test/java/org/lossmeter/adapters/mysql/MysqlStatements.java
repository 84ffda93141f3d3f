package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.ProbeCodec;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Runs a test's own SQL as the administrator, on a new connection. */
final class MysqlStatements {
  /** The administrator lacks GRANT OPTION. */
  private static final String MYSQL_GRANT =
      """
      UPDATE mysql.user SET select_priv = 'Y', insert_priv = 'Y', update_priv = 'Y', delete_priv = 'Y',
        create_priv = 'Y', process_priv = 'Y', repl_slave_priv = 'Y', repl_client_priv = 'Y'
      WHERE host = '%' AND user = 'attached'
      """;

  /** The bits are those of the same privileges, and of SLAVE MONITOR. */
  private static final String MARIADB_GRANT =
      """
      UPDATE mysql.global_priv SET priv = JSON_SET(priv, '$.access', 31 | 1 << 8 | 3 << 19 | 1 << 38)
      WHERE host = '%' AND user = 'attached'
      """;

  interface Action {
    void run() throws Exception;
  }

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

  /**
   * Returns a login with the documented privileges and PROCESS, and creates it on each node if
   * necessary.
   */
  static DatabaseLogin getLogin(ServerCluster cluster) throws IOException {
    AttemptPlan plan = cluster.getContext().plan();
    DatabaseLogin login = new DatabaseLogin("attached", NodeSchema.derivePassword(plan));
    for (ProcessPlan node : plan.getProcesses(Role.DATABASE)) {
      executeStatements(
          cluster,
          node.name(),
          "SET sql_log_bin = 0",
          "CREATE USER IF NOT EXISTS attached IDENTIFIED BY '" + login.password() + "'",
          plan.settings().database().type().equals("mysql") ? MYSQL_GRANT : MARIADB_GRANT,
          "FLUSH LOCAL PRIVILEGES");
    }
    return login;
  }

  /** Repeats {@code action} while it throws an {@link IOException}. An assertion fails at once. */
  static void runWithRetries(Action action) {
    waitUntil(
        () -> {
          action.run();
          return true;
        });
  }

  /** Polls a state that the servers reach by themselves, also through an {@link IOException}. */
  static void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(ServerCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(condition);
  }

  /** Inserts the probe of client 1 with {@code sequence}. */
  static void insertProbe(ServerCluster cluster, String node, long sequence) throws IOException {
    executeStatements(cluster, node, formatProbeInsert(cluster, sequence));
  }

  static String formatProbeInsert(ServerCluster cluster, long sequence) {
    byte[] key = {'k'};
    byte[] value = new byte[ProbeCodec.HEADER_BYTES];
    new ProbeCodec(cluster.getContext().plan().attemptId())
        .encodeHeader(1, sequence, key, 0, key.length, value, 0, value.length);
    return "INSERT INTO %s (%s, %s) VALUES (x'6b',x'%s')"
        .formatted(
            getTableName(cluster),
            ProbeTable.KEY_COLUMN,
            ProbeTable.VALUE_COLUMN,
            HexFormat.of().formatHex(value));
  }

  static String getTableName(ServerCluster cluster) {
    return ProbeTable.forAttempt(cluster.getContext().plan().attemptId()).name();
  }

  static void awaitRowCount(ServerCluster cluster, String node, int expectedCount) {
    String query = "SELECT COUNT(*) FROM " + getTableName(cluster);
    waitUntil(() -> Integer.toString(expectedCount).equals(queryText(cluster, node, query)));
  }

  /** Does what the built-in manager does after the loss of the primary. */
  static void failOver(ServerCluster cluster, long term, String successor, String replica)
      throws IOException {
    ClusterAdmin admin = cluster.getAdmin();
    admin.fence(successor, term);
    admin.fence(replica, term);
    admin.promote(successor, term, List.of(replica), true);
    admin.repoint(replica, term, successor);
  }
}
