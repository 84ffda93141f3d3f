package org.lossmeter.adapters.sql;

import java.net.Socket;
import java.net.SocketException;
import java.sql.Connection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Provides the sockets of one driver connection, so that another thread can end it. A driver may
 * replace its socket while it connects, for example to retry without TLS. {@link Connection#abort}
 * is no substitute: it discards unread replies and may cancel the statement. Thread-safe.
 */
final class DriverConnection implements ProvidedSocketFactory.Provider {
  private final Supplier<DriverSocket> socketFactory;
  private volatile @Nullable DriverSocket socket;
  private boolean closed;

  DriverConnection(Supplier<DriverSocket> socketFactory) {
    this.socketFactory = socketFactory;
  }

  @Override
  public synchronized Socket createSocket() throws SocketException {
    if (closed) {
      throw new SocketException("the connection was closed");
    }
    closeSocket();
    DriverSocket created = socketFactory.get();
    socket = created;
    return created.createSocket();
  }

  /** Returns the current socket, or null if the driver has not asked for one. */
  @Nullable DriverSocket findSocket() {
    return socket;
  }

  synchronized void close() {
    closed = true;
    closeSocket();
  }

  private void closeSocket() {
    DriverSocket current = socket;
    if (current != null) {
      current.close();
    }
  }
}
