package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.adapter.ApplicationSupport;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.ApplicationSql;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlConnector;
import org.lossmeter.adapters.sql.SqlRow;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;

/**
 * Replaces the user's tables on a node with those of the primary, outside the binary log. A node
 * that skips to the primary's GTIDs needs exactly the rows of those GTIDs, because nothing can
 * repair the user's rows afterwards. The history of a system-versioned table is not copied.
 */
record UserTableCopier(SqlConnector connector, String attemptId, String primary, String node) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BATCH_ROWS = 1_000;

  /** The application's writes wait for as long as the lock does. */
  private static final int LOCK_TIMEOUT_SECONDS = 2;

  private static final String SESSION_SQL =
      "SET SESSION sql_log_bin = 0, foreign_key_checks = 0, time_zone = '+00:00', sql_mode = 'NO_AUTO_VALUE_ON_ZERO'";

  /** Any other table is outside the snapshot, so it is copied while the lock is held. */
  private static final String HAS_SNAPSHOTS = "engine <=> 'InnoDB' AND table_type <> 'SEQUENCE'";

  private record Table(String schema, String name) {
    String quoteName() {
      return quoteIdentifier(schema) + "." + quoteIdentifier(name);
    }
  }

  /** Returns whether the primary has a table of an application or a failover tool. */
  boolean hasTables() throws IOException {
    try (SqlSessionPool pool = new SqlSessionPool(connector)) {
      return pool.runQuery(
          primary, TIMEOUT, session -> !listTables(session, attemptId, "TRUE").isEmpty());
    }
  }

  /**
   * Copies one snapshot. {@code gtidQuery} runs on the primary at the instant of that snapshot, and
   * its result is returned. The node's applier must be stopped.
   */
  String copyTables(SqlSessionPool.Query<String> gtidQuery) throws IOException {
    try (Connection lockConnection = connector.openConnection(primary, TIMEOUT);
        Connection sourceConnection = connector.openConnection(primary, TIMEOUT);
        Connection destinationConnection = connector.openConnection(node, TIMEOUT)) {
      SqlSession lock = new SqlSession(lockConnection);
      SqlSession source = new SqlSession(sourceConnection);
      SqlSession destination = new SqlSession(destinationConnection);
      lock.executeStatement(SESSION_SQL);
      source.executeStatement(SESSION_SQL);
      destination.executeStatement(SESSION_SQL);
      List<Table> lockedTables = listTables(source, attemptId, "NOT (" + HAS_SNAPSHOTS + ")");
      List<Table> snapshotTables = listTables(source, attemptId, HAS_SNAPSHOTS);
      List<Table> tables = Stream.concat(lockedTables.stream(), snapshotTables.stream()).toList();

      lockTables(lock, tables);
      source.executeStatement("START TRANSACTION WITH CONSISTENT SNAPSHOT");
      String gtids = gtidQuery.runQuery(lock);
      for (Table table : lockedTables) {
        copyTable(lock, destination, table);
      }
      lock.executeStatement("UNLOCK TABLES");

      for (Table table : snapshotTables) {
        copyTable(source, destination, table);
      }
      return gtids;
    } catch (SQLException e) {
      throw new IOException(
          "copying the user's tables from %s to %s failed: %s"
              .formatted(primary, node, e.getMessage()),
          e);
    }
  }

  /**
   * Runs the application's {@code read} on {@code server}. An engine with table locks prefers
   * writers, which would starve the query, so they are held back meanwhile.
   */
  static void readApplicationRows(
      ApplicationSql application,
      SqlConnector connector,
      String server,
      ApplicationSupport.RowConsumer rows)
      throws IOException {
    try (Connection connection = connector.openConnection(server, TIMEOUT)) {
      SqlSession lock = new SqlSession(connection);
      try {
        lockTables(lock, listTables(lock, application.attemptId(), "engine <> 'InnoDB'"));
      } catch (SQLException e) {
        // A table may be damaged, or locked by a commit that waits for a replica. The query fails
        // itself if it needs that table.
        if (e.getErrorCode() <= 0) {
          throw e;
        }
      }
      application.readIdentities(connector, server, rows);
    } catch (SQLException e) {
      throw new IOException(
          "locking the application's tables on %s failed: %s".formatted(server, e.getMessage()), e);
    }
  }

  /**
   * Waits for each transaction that changed one of {@code tables}, and holds back new ones. Those
   * would overtake a waiting LOCK TABLES ... READ for as long as they overlap.
   */
  private static void lockTables(SqlSession session, List<Table> tables) throws SQLException {
    if (!tables.isEmpty()) {
      session.executeStatement("SET SESSION lock_wait_timeout = " + LOCK_TIMEOUT_SECONDS);
      runText(
          session,
          tables.stream()
              .map(Table::quoteName)
              .collect(Collectors.joining(", ", "FLUSH TABLES ", " WITH READ LOCK")));
    }
  }

  /** Sequences come first, because a column's default can name one. */
  private static List<Table> listTables(SqlSession source, String attemptId, String condition)
      throws SQLException {
    List<Table> tables = new ArrayList<>();
    for (SqlRow row :
        source.queryRows(
            """
            SELECT table_schema AS owner, table_name AS name FROM information_schema.tables
            WHERE table_type NOT LIKE '%%VIEW' AND table_schema NOT IN ('mysql', 'sys', 'performance_schema')
              AND NOT (table_schema = ? AND table_name IN (?, ?, 'node_control', 'restored_rows', 'user_options')) AND %s
            ORDER BY table_type <> 'SEQUENCE'
            """
                .formatted(condition),
            NodeSchema.DATABASE,
            ProbeTable.forAttempt(attemptId).name(),
            AccountTable.forAttempt(attemptId).name())) {
      tables.add(new Table(row.getText("owner"), row.getText("name")));
    }
    return tables;
  }

  /** Dropping the table drops its triggers, so that none runs for a copied row. */
  private static void copyTable(SqlSession source, SqlSession destination, Table table)
      throws SQLException {
    runText(destination, "CREATE DATABASE IF NOT EXISTS " + quoteIdentifier(table.schema()));
    runText(destination, "USE " + quoteIdentifier(table.schema()));
    runText(destination, "DROP TABLE IF EXISTS " + table.quoteName());
    runText(
        destination,
        source.queryRow("SHOW CREATE TABLE " + table.quoteName()).getText("Create Table"));
    copyRows(source, destination, table);
    for (SqlRow trigger :
        source.queryRows(
            "SELECT trigger_name AS name FROM information_schema.triggers WHERE event_object_schema = ? AND event_object_table = ? ORDER BY action_order",
            table.schema(),
            table.name())) {
      SqlRow definition =
          source.queryRow(
              "SHOW CREATE TRIGGER "
                  + new Table(table.schema(), trigger.getText("name")).quoteName());
      destination.executeStatement("SET SESSION sql_mode = ?", definition.getText("sql_mode"));
      runText(destination, definition.getText("SQL Original Statement"));
      destination.executeStatement(SESSION_SQL);
    }
  }

  /** Each value travels as the server's own bytes, so that the driver converts none. */
  private static void copyRows(SqlSession source, SqlSession destination, Table table)
      throws SQLException {
    List<String> names = new ArrayList<>();
    List<String> selected = new ArrayList<>();
    List<String> inserted = new ArrayList<>();
    List<String> pathQueries = new ArrayList<>();
    List<Integer> jsonIndexes = new ArrayList<>();
    for (SqlRow column :
        source.queryRows(
            "SELECT column_name AS name, data_type AS type FROM information_schema.columns WHERE table_schema = ? AND table_name = ? AND COALESCE(generation_expression, '') = ''",
            table.schema(),
            table.name())) {
      String name = quoteIdentifier(column.getText("name"));
      String type = column.getText("type");
      if (type.equals("json")) {
        jsonIndexes.add(names.size());
        pathQueries.add(TypedJson.formatPathsQuery(name));
      }
      names.add(name);
      // The text of a FLOAT has only six digits, and MySQL takes no bytes as JSON.
      selected.add("CAST(" + name + (type.equals("float") ? " + 0e0" : "") + " AS BINARY)");
      inserted.add(type.equals("json") ? "CONVERT(? USING utf8mb4)" : "?");
    }
    selected.addAll(pathQueries);
    String insertPrefix =
        "INSERT INTO " + table.quoteName() + " (" + String.join(", ", names) + ")";
    try (Statement select = source.connection().createStatement();
        PreparedStatement insert =
            destination.connection().prepareStatement(insertPrefix + formatValues(inserted))) {
      select.setFetchSize(BATCH_ROWS);
      ResultSet rows =
          select.executeQuery(
              "SELECT " + String.join(", ", selected) + " FROM " + table.quoteName());
      destination.executeStatement("START TRANSACTION");
      for (long rowCount = 1; rows.next(); rowCount++) {
        List<String> values = prepareTypedValues(destination, rows, inserted, jsonIndexes);
        if (values.equals(inserted)) {
          bindValues(insert, rows, values);
          insert.addBatch();
        } else {
          try (PreparedStatement typedInsert =
              destination.connection().prepareStatement(insertPrefix + formatValues(values))) {
            bindValues(typedInsert, rows, values);
            typedInsert.execute();
          }
        }
        if (rowCount % BATCH_ROWS == 0) {
          insert.executeBatch();
        }
      }
      insert.executeBatch();
      destination.executeStatement("COMMIT");
    }
  }

  /**
   * Returns {@code inserted} with an expression without a parameter for each document of {@code
   * row} that its text does not reproduce. The row's last columns belong to {@code jsonIndexes}.
   */
  private static List<String> prepareTypedValues(
      SqlSession destination, ResultSet row, List<String> inserted, List<Integer> jsonIndexes)
      throws SQLException {
    List<String> values = new ArrayList<>(inserted);
    int pathsColumn = inserted.size();
    for (int index : jsonIndexes) {
      String paths = row.getString(++pathsColumn);
      if (paths != null) {
        String variable = "@document_" + index;
        destination.executeStatement(
            "SET " + variable + " = " + inserted.get(index), (Object) row.getBytes(index + 1));
        values.set(index, TypedJson.formatDocument(variable, paths));
      }
    }
    return values;
  }

  private static void bindValues(PreparedStatement insert, ResultSet row, List<String> values)
      throws SQLException {
    int parameterCount = 0;
    for (int index = 0; index < values.size(); index++) {
      if (values.get(index).contains("?")) {
        insert.setBytes(++parameterCount, row.getBytes(index + 1));
      }
    }
  }

  private static String formatValues(List<String> values) {
    return " VALUES (" + String.join(", ", values) + ")";
  }

  private static void runText(SqlSession session, String sql) throws SQLException {
    try (Statement statement = session.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  private static String quoteIdentifier(String name) {
    return "`" + name.replace("`", "``") + "`";
  }
}
