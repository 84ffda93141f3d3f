package org.lossmeter.adapters.mysql;

import java.sql.SQLException;
import java.util.Set;

/** The server errors that the administration tells apart. */
final class MysqlErrors {
  static final int NO_SUCH_THREAD = 1094;
  static final int TABLE_ACCESS_DENIED = 1142;
  static final int NO_SUCH_TABLE = 1146;
  static final int MISSING_PRIVILEGE = 1227;
  static final int OPTION_PREVENTS_STATEMENT = 1290;

  private static final Set<Integer> PERMANENT_CODES =
      Set.of(
          1129, // The host is blocked.
          1130, // The host has no account.
          1251, // The authentication method is not supported.
          1381, // The server has no binary log.
          1524, // The authentication plug-in is not loaded.
          1820, // The password must be changed.
          1862, // The password has expired.
          3118, // The account is locked (MySQL).
          3159, // require_secure_transport is on.
          3750, // sql_require_primary_key is on.
          4151); // The account is locked (MariaDB).

  /** {@code max_connections}, {@code max_user_connections}, and a limit of the account. */
  private static final Set<Integer> CONNECTION_LIMIT_CODES = Set.of(1040, 1203, 1226);

  private MysqlErrors() {}

  static boolean isConnectionLimit(int errorCode) {
    return CONNECTION_LIMIT_CODES.contains(errorCode);
  }

  /** Returns whether {@code error} is permanent although its SQLSTATE does not say so. */
  static boolean isPermanent(SQLException error) {
    return PERMANENT_CODES.contains(error.getErrorCode());
  }
}
