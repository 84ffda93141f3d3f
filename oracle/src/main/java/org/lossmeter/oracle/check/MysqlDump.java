package org.lossmeter.oracle.check;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Reads MySQL or MariaDB, with the account described in docs/databases.md. */
final class MysqlDump extends SqlDump {
  private static final int PASSWORD_LENGTH = 32;

  private final String password;

  private final boolean tls;

  MysqlDump(String attemptId, String token, boolean tls) {
    super(attemptId, "SELECT CONCAT(@@read_only) IN ('0', 'OFF')");
    this.tls = tls;
    password = token.substring(0, Math.min(token.length(), PASSWORD_LENGTH));
  }

  @Override
  Connection openConnection(String address, int timeoutMillis) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:mariadb://"
            + address
            + "/lossmeter?allowPublicKeyRetrieval=true&socketTimeout="
            + timeoutMillis
            + (tls ? "&sslMode=trust" : "")
            + "&connectTimeout="
            + timeoutMillis,
        "lossmeter",
        password);
  }
}
