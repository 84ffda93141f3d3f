package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;

class MysqlConnectorTest {
  private static final int MAX_CONNECT_ERRORS = 100;

  @Test
  void pausedNodeGetsTooFewHandshakesToBlockTheHost(@TempDir Path directory) throws IOException {
    MysqlConnector connector;
    try (ServerSocketChannel pausedNode = ServerSocketChannel.open()) {
      pausedNode.bind(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 2 * MAX_CONNECT_ERRORS);
      connector = createConnector(directory, pausedNode.socket().getLocalPort());

      for (int index = 0; index < MAX_CONNECT_ERRORS; index++) {
        assertThatThrownBy(() -> connector.openConnection("database-1", Duration.ofMillis(10)))
            .isInstanceOf(SQLException.class);
      }

      pausedNode.configureBlocking(false);
      int handshakeCount = 0;
      for (SocketChannel client = pausedNode.accept();
          client != null;
          client = pausedNode.accept()) {
        client.close();
        handshakeCount++;
      }
      // The controller and two workers can share a host.
      assertThat(handshakeCount).isBetween(1, MAX_CONNECT_ERRORS / 3);
    }

    MysqlStatements.runWithRetries(
        () ->
            assertThatThrownBy(() -> connector.openConnection("database-1", Duration.ofSeconds(1)))
                .hasRootCauseInstanceOf(ConnectException.class));
  }

  private static MysqlConnector createConnector(Path directory, int port) throws IOException {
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
    return MysqlConnector.forReads(context);
  }
}
