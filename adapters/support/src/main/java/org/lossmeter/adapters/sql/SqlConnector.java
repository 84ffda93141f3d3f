package org.lossmeter.adapters.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;

/** Opens JDBC connections to database nodes. Thread-safe. */
@FunctionalInterface
public interface SqlConnector {
  /**
   * Opens an auto-commit connection on the calling thread, with the driver's reconnection, failover
   * and replay disabled and {@link ProvidedSocketFactory} as its socket factory.
   *
   * @param timeout limits the connect and each later read
   */
  Connection openConnection(String node, Duration timeout) throws SQLException;
}
