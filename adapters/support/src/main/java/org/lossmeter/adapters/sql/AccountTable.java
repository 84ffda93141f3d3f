package org.lossmeter.adapters.sql;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lossmeter.recording.AccountBalance;
import org.lossmeter.recording.IdentitySet;

/** The accounts of one attempt's transfer workload. */
public record AccountTable(String name) {
  private static final int ROWS_PER_INSERT = 5_000;

  public static AccountTable forAttempt(String attemptId) {
    return new AccountTable(ProbeTable.forAttempt(attemptId).name() + "_accounts");
  }

  public String formatCreateTable(String tableOptions) {
    return "CREATE TABLE IF NOT EXISTS %s (account INT PRIMARY KEY, balance BIGINT NOT NULL, transfer_count BIGINT NOT NULL) %s"
        .formatted(name, tableOptions);
  }

  /** Returns the committed rows of {@code node}, by account. */
  public List<AccountBalance> readBalances(SqlConnector connector, String node) throws IOException {
    List<AccountBalance> balances = new ArrayList<>();
    SqlStateReader.runQueries(
        connector,
        node,
        List.of("SELECT account, balance, transfer_count FROM " + name + " ORDER BY account"),
        row -> balances.add(new AccountBalance(row.getInt(1), row.getLong(2), row.getLong(3))));
    return balances;
  }

  /** Replaces all rows with the sums of {@code transfers}, in one transaction. */
  public void storeBalances(SqlSession session, IdentitySet transfers, int accountCount)
      throws SQLException {
    session.executeStatement("START TRANSACTION");
    session.executeStatement("DELETE FROM " + name);
    insertBalances(session, transfers, accountCount);
    session.executeStatement("COMMIT AND NO CHAIN");
  }

  private void insertBalances(SqlSession session, IdentitySet transfers, int accountCount)
      throws SQLException {
    Map<Integer, AccountBalance> sums = AccountBalance.sumTransfers(transfers, accountCount);
    List<AccountBalance> balances =
        IntStream.range(0, accountCount)
            .mapToObj(account -> sums.getOrDefault(account, new AccountBalance(account, 0, 0)))
            .toList();
    for (int start = 0; start < balances.size(); start += ROWS_PER_INSERT) {
      session.executeStatement(
          balances.subList(start, Math.min(balances.size(), start + ROWS_PER_INSERT)).stream()
              .map(
                  row ->
                      "(" + row.account() + "," + row.balance() + "," + row.transferCount() + ")")
              .collect(Collectors.joining(",", "INSERT INTO " + name + " VALUES ", "")));
    }
  }

  /**
   * Creates the table and its accounts, unless they exist. It sends no DELETE, which would stop a
   * replica that has {@code sql_safe_updates}. The locking read awaits an earlier call's commit.
   */
  void createAccounts(SqlSession session, int accountCount, String tableOptions)
      throws SQLException {
    session.executeStatement(formatCreateTable(tableOptions));
    session.executeStatement("START TRANSACTION");
    if (session.queryRows("SELECT 1 FROM " + name + " LIMIT 1 FOR UPDATE").isEmpty()) {
      insertBalances(session, new IdentitySet(), accountCount);
    }
    session.executeStatement("COMMIT AND NO CHAIN");
  }

  String formatUpdate(AccountBalance change) {
    return "UPDATE %s SET balance = balance + %s, transfer_count = transfer_count + %s WHERE account = %s"
        .formatted(name, change.balance(), change.transferCount(), change.account());
  }
}
