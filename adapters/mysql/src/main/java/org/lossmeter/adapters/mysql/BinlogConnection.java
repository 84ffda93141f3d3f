package org.lossmeter.adapters.mysql;

import com.github.shyiko.mysql.binlog.network.protocol.PacketChannel;
import com.github.shyiko.mysql.binlog.network.protocol.command.DumpBinaryLogCommand;
import java.io.IOException;
import java.net.Socket;
import java.sql.Connection;
import java.sql.SQLException;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.adapters.sql.SqlSession;

/**
 * Requests a binary log on a socket that the JDBC driver has authenticated, because the replication
 * library lacks authentication methods such as ed25519. Not thread-safe.
 */
final class BinlogConnection implements AutoCloseable {
  /** Accepts checksums, which older files may have, and MariaDB's GTID events. */
  private static final String SESSION_SQL =
      "SET @master_binlog_checksum = @@GLOBAL.binlog_checksum, @mariadb_slave_capability = 4";

  /** With this ID, the server ends the stream at the end of its log. */
  private static final long NON_BLOCKING_SERVER_ID = 0;

  private final Socket tcpSocket = new Socket();

  /** The TLS socket, if the driver has created one. */
  private Socket protocolSocket = tcpSocket;

  private @Nullable Connection driverConnection;

  /** May be called once. The thread must have no socket provider. */
  BinlogStream requestStream(SqlDialect.ConnectionSource source, String fileName, long offset)
      throws SQLException, IOException {
    Connection connection = openConnection(source);
    driverConnection = connection;
    new SqlSession(connection).executeStatement(SESSION_SQL);
    // MySQL gives the flag for annotation events another meaning.
    boolean requestsAnnotations =
        connection
            .unwrap(org.mariadb.jdbc.Connection.class)
            .getContext()
            .getVersion()
            .isMariaDBServer();
    PacketChannel channel = new PacketChannel(protocolSocket);
    channel.write(
        new DumpBinaryLogCommand(NON_BLOCKING_SERVER_ID, fileName, offset, requestsAnnotations));
    return new BinlogStream(channel.getInputStream());
  }

  private Connection openConnection(SqlDialect.ConnectionSource source) throws SQLException {
    ProvidedSocketFactory.setThreadProvider(() -> tcpSocket);
    ProvidedTlsPlugin.SOCKET_LISTENER.set(socket -> protocolSocket = socket);
    try {
      return source.openConnection();
    } finally {
      ProvidedSocketFactory.setThreadProvider(Socket::new);
      ProvidedTlsPlugin.SOCKET_LISTENER.remove();
    }
  }

  /** Closes the socket first, so that the driver reads no event. */
  @Override
  public void close() {
    CloseHelper.quietCloseAll(tcpSocket, driverConnection);
  }
}
