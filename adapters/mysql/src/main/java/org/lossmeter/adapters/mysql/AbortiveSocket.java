package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.agrona.CloseHelper;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;
import org.lossmeter.adapters.sql.SqlDialect;

/**
 * Ends an abandoned handshake with a TCP reset, also at the exit of the process. A server that
 * accepts it later cannot get its peer address, and so does not count it toward {@code
 * max_connect_errors}.
 */
final class AbortiveSocket extends Socket {
  private final Duration connectTimeout;

  AbortiveSocket(Duration connectTimeout) {
    this.connectTimeout = connectTimeout;
  }

  /** Connects {@code source} over this socket. The thread must have no socket provider. */
  Connection openConnection(SqlDialect.ConnectionSource source) throws SQLException {
    ProvidedSocketFactory.setThreadProvider(() -> this);
    try {
      setSoLinger(true, 0);
      Connection connection = source.openConnection();
      setSoLinger(false, 0);
      return connection;
    } catch (SQLException | SocketException e) {
      CloseHelper.quietClose(this);
      throw e instanceof SQLException failure ? failure : new SQLException(e);
    } finally {
      ProvidedSocketFactory.setThreadProvider(Socket::new);
    }
  }

  @Override
  public void connect(SocketAddress address, int timeoutMillis) throws IOException {
    super.connect(address, Math.toIntExact(connectTimeout.toMillis()));
  }
}
