package org.lossmeter.oracle.check;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/** Reads an attempt's table with a single plain SELECT. */
abstract class SqlDump implements NodeDump {
  private static final int FETCH_ROW_COUNT = 10_000;

  private final String attemptId;
  private final String writableQuery;

  /** {@code writableQuery} selects whether the server accepts writes. */
  SqlDump(String attemptId, String writableQuery) {
    this.attemptId = attemptId;
    this.writableQuery = writableQuery;
  }

  abstract Connection openConnection(String address, int timeoutMillis) throws SQLException;

  @Override
  public RoleConnection openRoleConnection(String address) throws SQLException {
    Connection connection = openConnection(address, ROLE_TIMEOUT_MILLIS);
    return new RoleConnection(
        () -> {
          try (Statement statement = connection.createStatement()) {
            ResultSet row = statement.executeQuery(writableQuery);
            return row.next() && row.getBoolean(1);
          }
        },
        connection);
  }

  @Override
  public IdentitySet readIdentities(String address, ProbeChecker probes) throws IOException {
    try (Connection connection = openConnection(address, DUMP_TIMEOUT_MILLIS);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(FETCH_ROW_COUNT);
      ResultSet rows =
          statement.executeQuery(
              "SELECT probe_key, probe_value FROM "
                  + statement.enquoteIdentifier("lossmeter_" + attemptId, false));
      IdentityBitmap identities = new IdentityBitmap();
      while (rows.next()) {
        probes.addValidProbe(identities, rows.getBytes(1), rows.getBytes(2));
      }
      return identities.toIdentitySet();
    } catch (SQLException e) {
      throw new IOException("Cannot dump " + address, e);
    }
  }

  /** Fills both arrays by account number. */
  void readAccounts(String address, long[] balances, long[] transferCounts) throws IOException {
    try (Connection connection = openConnection(address, DUMP_TIMEOUT_MILLIS);
        Statement statement = connection.createStatement()) {
      ResultSet rows =
          statement.executeQuery(
              "SELECT * FROM "
                  + statement.enquoteIdentifier("lossmeter_" + attemptId + "_accounts", false));
      while (rows.next()) {
        balances[rows.getInt("account")] = rows.getLong("balance");
        transferCounts[rows.getInt("account")] = rows.getLong("transfer_count");
      }
    } catch (SQLException e) {
      throw new IOException("Cannot read the accounts of " + address, e);
    }
  }
}
