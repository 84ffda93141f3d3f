package org.lossmeter.oracle.check;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Reads PostgreSQL, with the account described in docs/databases.md. */
final class PostgresqlDump extends SqlDump {
  private final String token;

  PostgresqlDump(String attemptId, String token) {
    super(attemptId, "SELECT current_setting('transaction_read_only') = 'off'");
    this.token = token;
  }

  @Override
  Connection openConnection(String address, int timeoutMillis) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + address
            + "/lossmeter?sslmode=disable&socketTimeout="
            + timeoutMillis / 1000,
        "lossmeter",
        token);
  }
}
