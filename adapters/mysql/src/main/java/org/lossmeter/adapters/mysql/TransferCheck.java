package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.sql.AccountTable;
import org.lossmeter.adapters.sql.ProbeTable;
import org.lossmeter.adapters.sql.SqlSession;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowCollector;
import org.lossmeter.recording.RowSink;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.WorkloadType;

/** Compares a node's accounts with its stored transfers under load, in one snapshot. */
record TransferCheck(AdapterContext context) {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int FETCH_ROW_COUNT = 1_000;

  /** Returns 0 for a workload without transfers. */
  long countTornAccounts(String node) throws IOException {
    LoadSettings load = context.plan().settings().load();
    if (load.workload() != WorkloadType.TRANSFER) {
      return 0;
    }
    try (SqlSessionPool pool = new SqlSessionPool(MysqlConnector.forReads(context))) {
      return pool.runQuery(
          node,
          TIMEOUT,
          session -> {
            session.executeStatement("START TRANSACTION WITH CONSISTENT SNAPSHOT");
            return AccountBalance.countMismatches(
                readBalances(session), readTransfers(session), load.accounts());
          });
    }
  }

  private List<AccountBalance> readBalances(SqlSession session) throws SQLException {
    List<AccountBalance> balances = new ArrayList<>();
    try (Statement statement = createStatement(session)) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT account, balance, transfer_count FROM "
                  + AccountTable.forAttempt(context.plan().attemptId()).name());
      while (rows.next()) {
        balances.add(new AccountBalance(rows.getInt(1), rows.getLong(2), rows.getLong(3)));
      }
    }
    return balances;
  }

  private IdentitySet readTransfers(SqlSession session) throws SQLException {
    String attemptId = context.plan().attemptId();
    RowCollector collector = new RowCollector(attemptId);
    RowSink sink = collector.createSink();
    try (Statement statement = createStatement(session)) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT %s, %s FROM %s"
                  .formatted(
                      ProbeTable.KEY_COLUMN,
                      ProbeTable.VALUE_COLUMN,
                      ProbeTable.forAttempt(attemptId).name()));
      while (rows.next()) {
        byte[] key = rows.getBytes(1);
        byte[] value = rows.getBytes(2);
        sink.acceptRow(key, 0, key.length, value, 0, value.length);
      }
    }
    return collector.finish().valid();
  }

  private static Statement createStatement(SqlSession session) throws SQLException {
    Statement statement = session.connection().createStatement();
    statement.setFetchSize(FETCH_ROW_COUNT);
    return statement;
  }
}
