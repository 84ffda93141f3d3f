package org.lossmeter.oracle.check;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Reads PostgreSQL, with the account described in docs/databases.md. */
final class PostgresqlDump extends SqlDump {
  private final String token;

  private final boolean tls;

  PostgresqlDump(String attemptId, String token, boolean tls) {
    super(attemptId, "SELECT current_setting('transaction_read_only') = 'off'");
    this.token = token;
    this.tls = tls;
  }

  @Override
  Connection openConnection(String address, int timeoutMillis) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + address
            + "/lossmeter?sslmode="
            + (tls ? "require" : "disable")
            + "&socketTimeout="
            + timeoutMillis / 1000,
        "lossmeter",
        token);
  }
}
