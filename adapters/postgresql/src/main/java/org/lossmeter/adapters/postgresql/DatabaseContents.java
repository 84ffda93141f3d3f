package org.lossmeter.adapters.postgresql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.common.Numbers;

/**
 * Finds the objects in a primary's databases that can lose acknowledged writes whatever the
 * server's parameters are. Only a session in a database can read its catalogs.
 */
record DatabaseContents(PostgresqlConnector connector, String node, Duration timeout) {
  private static final String DATABASE_QUERY =
      "SELECT datname FROM pg_database WHERE datallowconn AND datname <> 'template1' AND datconnlimit <> -2 ORDER BY 1";

  private static final String UNLOGGED_QUERY =
      """
      SELECT count(*) AS count, min(relnamespace::regnamespace || '.' || relname) AS name
      FROM pg_class WHERE relpersistence = 'u' AND relkind = 'r' HAVING count(*) > 0
      """;

  private static final String TRIGGER_QUERY =
      "SELECT evtname FROM pg_event_trigger WHERE evtevent = 'login' AND evtenabled IN ('O', 'A') ORDER BY 1";

  /** Any other class of SQLSTATE is the server's refusal of one database. */
  private static final String CONNECTION_FAILURE_CLASS = "08";

  /** Returns a clause for each such object, and for each database that refuses the account. */
  List<String> listUnreproducedFacts() throws SQLException {
    List<SqlRow> databases;
    try (Connection connection = connector.openConnection(node, timeout)) {
      databases = new SqlSession(connection).queryRows(DATABASE_QUERY);
    }
    List<String> facts = new ArrayList<>();
    for (SqlRow row : databases) {
      String database = row.getText("datname");
      try (Connection connection = connector.openConnection(node, database, timeout)) {
        facts.addAll(queryFacts(database, new SqlSession(connection)));
      } catch (SQLException e) {
        if (e.getSQLState() == null || e.getSQLState().startsWith(CONNECTION_FAILURE_CLASS)) {
          throw e;
        }
        facts.add(
            "database %s may have unlogged tables or a login trigger, which the account cannot read without access to it"
                .formatted(database));
      }
    }
    return facts;
  }

  private static List<String> queryFacts(String database, SqlSession session) throws SQLException {
    List<String> facts = new ArrayList<>();
    for (SqlRow row : session.queryRows(UNLOGGED_QUERY)) {
      facts.add(
          "database %s has %s, which every failover empties, starting with %s"
              .formatted(
                  database,
                  Numbers.formatCount(Long.parseLong(row.getText("count")), "unlogged table"),
                  row.getText("name")));
    }
    for (SqlRow row : session.queryRows(TRIGGER_QUERY)) {
      facts.add(
          "database %s has the login trigger %s, which may weaken synchronous_commit"
              .formatted(database, row.getText("evtname")));
    }
    return facts;
  }
}
