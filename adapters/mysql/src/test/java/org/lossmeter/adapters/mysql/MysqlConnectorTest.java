package org.lossmeter.adapters.mysql;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.github.shyiko.mysql.binlog.network.protocol.PacketChannel;
import com.github.shyiko.mysql.binlog.network.protocol.command.ByteArrayCommand;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.assertj.core.util.Throwables;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapters.sql.ProvidedSocketFactory;
import org.lossmeter.adapters.sql.SqlDialect;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

class MysqlConnectorTest {
  private static final int MAX_CONNECT_ERRORS = 100;

  /** The share of one process, with two workers. */
  private static final int HANDSHAKE_LIMIT = 12;

  @Test
  void pausedNodeGetsTooFewHandshakesToBlockTheHost(@TempDir Path directory) throws IOException {
    MysqlConnector connector;
    try (ServerSocketChannel pausedNode = ServerSocketChannel.open()) {
      pausedNode.bind(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 2 * MAX_CONNECT_ERRORS);
      connector = createConnector(directory, pausedNode.socket().getLocalPort());

      failConnections(connector, MAX_CONNECT_ERRORS, Duration.ofMillis(10));

      int handshakeCount = closeQueuedConnections(pausedNode);
      // The controller and two workers can share a host.
      assertThat(handshakeCount).isBetween(1, MAX_CONNECT_ERRORS / 3);
    }

    // The limiter first has to notice that the pending handshakes have ended.
    MysqlStatements.waitUntil(
        () ->
            Throwables.getRootCause(
                    catchThrowable(
                        () -> connector.openConnection("database-1", Duration.ofSeconds(1))))
                instanceof ConnectException);
  }

  /** After a host's reset, earlier connections get neither a greeting nor a close. */
  @Test
  void hungProbeDoesNotPreventNewConnections(@TempDir Path directory) throws IOException {
    assertThat(countHandshakesBeyondLimit(directory)).isGreaterThan(1);
  }

  /** A server cannot get the address of a connection that was reset, so it blocks no host. */
  @Test
  void abandonedHandshakeEndsWithAReset(@TempDir Path directory) throws IOException {
    try (ServerSocket pausedNode = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      MysqlConnector connector = createConnector(directory, pausedNode.getLocalPort());

      assertThatThrownBy(() -> connector.openConnection("database-1", Duration.ofMillis(500)))
          .isInstanceOf(SQLException.class);

      try (Socket abandoned = pausedNode.accept()) {
        assertThatThrownBy(abandoned.getInputStream()::read).hasMessage("Connection reset");
      }
    }
  }

  @Test
  void probeThatTimesOutAdmitsNoFurtherHandshake() throws Exception {
    try (ServerSocket pausedNode = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      String url =
          "jdbc:mariadb://127.0.0.1:%s/?connectTimeout=200&socketFactory=%s"
              .formatted(pausedNode.getLocalPort(), ProvidedSocketFactory.class.getName());
      SqlDialect.ConnectionSource probe = () -> DriverManager.getConnection(url);
      HandshakeLimiter limiter = new HandshakeLimiter(session -> true);
      limiter.startHandshake(1, Duration.ofSeconds(1), probe);

      assertThatThrownBy(() -> limiter.startHandshake(1, Duration.ofSeconds(1), probe))
          .isInstanceOf(SQLTimeoutException.class);
    }
  }

  /** Counts the probes of a silent node during three status requests. */
  private static int countHandshakesBeyondLimit(Path directory) throws IOException {
    try (ServerSocketChannel silentNode = ServerSocketChannel.open()) {
      silentNode.bind(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 2 * MAX_CONNECT_ERRORS);
      MysqlConnector connector = createConnector(directory, silentNode.socket().getLocalPort());
      failConnections(connector, HANDSHAKE_LIMIT, Duration.ofMillis(10));
      // Such a timeout can expire before the TCP connection is made.
      assertThat(closeQueuedConnections(silentNode)).isLessThanOrEqualTo(HANDSHAKE_LIMIT);
      failConnections(connector, 3, Duration.ofSeconds(1));
      return closeQueuedConnections(silentNode);
    }
  }

  private static void failConnections(MysqlConnector connector, int count, Duration timeout) {
    for (int index = 0; index < count; index++) {
      assertThatThrownBy(() -> connector.openConnection("database-1", timeout))
          .isInstanceOf(SQLException.class);
    }
  }

  /** Returns the number of closed connections. */
  private static int closeQueuedConnections(ServerSocketChannel node) throws IOException {
    node.configureBlocking(false);
    int connectionCount = 0;
    for (SocketChannel client = node.accept(); client != null; client = node.accept()) {
      client.close();
      connectionCount++;
    }
    return connectionCount;
  }

  @Test
  void logReaderAnswersAnEd25519Challenge(@TempDir Path directory) throws Exception {
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      BinlogFileReader reader =
          new BinlogFileReader(
              createContext(directory, node.getLocalPort()), "binlog.000001", 4, 5);
      FutureTask<?> read = new FutureTask<>(() -> reader.streamEvents("database-1", event -> true));
      new Thread(read).start();
      node.setSoTimeout(60_000);
      try (Socket socket = node.accept()) {
        PacketChannel channel = new PacketChannel(socket);
        writeGreeting(channel, 0);
        assertThat(channel.read()).isNotEmpty();
        writePacket(channel, "\376client_ed25519\0" + "n".repeat(32));

        byte[] signature = channel.read();

        assertThat(signature).hasSize(64);
        writePacket(channel, "\377\025\004#28000Access denied");
        assertThatThrownBy(read::get).hasMessageContaining("Access denied");
      }
    }
  }

  /** A server refuses utf16 as a client's character set. */
  @Test
  void handshakeDoesNotRepeatAUtf16Collation(@TempDir Path directory) throws Exception {
    int utf16CollationId = 54;
    int collationOffset = 8;
    try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      MysqlConnector connector = createConnector(directory, node.getLocalPort());
      FutureTask<?> login =
          new FutureTask<>(() -> connector.openConnection("database-1", Duration.ofMinutes(1)));
      new Thread(login).start();
      node.setSoTimeout(60_000);
      try (Socket socket = node.accept()) {
        PacketChannel channel = new PacketChannel(socket);
        writeGreeting(channel, utf16CollationId);

        int collationId = channel.read()[collationOffset];

        writePacket(channel, "\377\025\004#28000Access denied");
        assertThatThrownBy(login::get).hasMessageContaining("Access denied");
        assertThat(collationId).isNotEqualTo(utf16CollationId);
      }
    }
  }

  /** Sends the versions, the connection ID, a scramble, the capabilities and the collation. */
  private static void writeGreeting(PacketChannel channel, int collationId) throws IOException {
    writePacket(
        channel,
        "\n10.11.0-MariaDB\0"
            + "\1\0\0\0"
            + "12345678\0"
            + "\0\202"
            + (char) collationId
            + "\0\0\10\0\25"
            + "\0".repeat(10)
            + "123456789012\0mysql_native_password\0");
  }

  private static void writePacket(PacketChannel channel, String body) throws IOException {
    channel.write(new ByteArrayCommand(body.getBytes(ISO_8859_1)));
  }

  private static MysqlConnector createConnector(Path directory, int port) throws IOException {
    return MysqlConnector.forReads(createContext(directory, port));
  }

  private static AdapterContext createContext(Path directory, int port) throws IOException {
    Files.writeString(directory.resolve("password"), "example");
    Path local =
        Files.writeString(
            directory.resolve("local.yaml"),
            "clusters: {test: {nodes: ['127.0.0.1:%1$s', '127.0.0.2:%1$s', '127.0.0.3:%1$s'], password_file: password}}"
                .formatted(port));
    AdapterContext context =
        AdapterContext.ofAttachedCluster(
            SettingsLoader.load(
                null,
                List.of(
                    "database.type=mysql",
                    "database.cluster=test",
                    "fault.type=none",
                    "load.workers=2"),
                2),
            LocalConfiguration.load(local));
    context.dialer().close();
    return context;
  }
}
