package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.ClusterObserver;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapter.RowReader;
import org.lossmeter.adapters.sql.SqlSessionPool;
import org.lossmeter.adapters.testkit.LoadSession;
import org.lossmeter.adapters.testkit.ProbeSession;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.recording.RowSink;
import org.lossmeter.recording.history.ProbeReply;

@Tag("extended")
class AttachedConnectionLimitTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  /** The set-up's inspection and an intermediate read both run while the clients are connected. */
  @ParameterizedTest
  @CsvSource({"mysql, 8", "mariadb, 2"})
  void smallestAcceptedLimitServesTheInspectionAndTheRead(
      String type, int clientCount, @TempDir Path directory) throws Exception {
    cluster.startCluster(directory, type);
    cluster.getObserver().close();
    DatabaseLogin login = MysqlStatements.getLogin(cluster);
    MysqlStatements.executeStatements(
        cluster,
        NODE_1,
        "ALTER USER %s WITH MAX_USER_CONNECTIONS %s".formatted(login.user(), clientCount + 7));
    String clients = "load.clients=" + clientCount;
    AdapterContext context = cluster.createAttachedContext(login, clients, "load.workers=2");

    try (ClusterObserver observer = Adapters.find(type).createClusterObserver(context);
        SqlSessionPool runMarker = new SqlSessionPool(MysqlConnector.forReads(context));
        LoadSession load = new LoadSession(context);
        ProbeSession firstProbe = new ProbeSession(context, NODE_1);
        ProbeSession secondProbe = new ProbeSession(context, NODE_1);
        RowReader reader = Adapters.find(type).createRowReader(context)) {
      runMarker.runUpdate(
          NODE_1,
          ServerCluster.TIMEOUT,
          session -> session.executeStatement(LoadSessions.formatRunLocks("a".repeat(16))));
      observer.initializeCluster();
      MysqlStatements.runWithRetries(() -> observer.confirmReplication(NODE_1));
      assertThat(firstProbe.sendProbe().join()).isEqualTo(ProbeReply.ADMITTED);
      assertThat(secondProbe.sendProbe().join()).isEqualTo(ProbeReply.ADMITTED);
      for (int index = 0; index < clientCount; index++) {
        assertThat(ServerCluster.awaitReply(load.sendWrite(NODE_1, "write" + index)))
            .isEqualTo("ACKNOWLEDGED");
        MysqlStatements.executeStatements(cluster, NODE_1, "FLUSH LOCAL BINARY LOGS");
      }

      Adapters.inspectConfiguration(context.plan().settings(), context.localConfiguration());
      LongAdder rowCount = new LongAdder();
      RowSink sink =
          (key, keyOffset, keyLength, value, valueOffset, valueLength) -> rowCount.increment();
      reader.readState(NODE_1, () -> sink);
      reader.readLog(NODE_1, () -> sink);
      assertThat(rowCount.sum()).isEqualTo(2L * clientCount);
    }
  }

  @Test
  void pendingHandshakesDoNotCountAsOtherAccounts(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "mariadb");
    MysqlStatements.executeStatements(
        cluster, NODE_1, "SET GLOBAL max_connections = 70", "SET GLOBAL connect_timeout = 2");
    String host = MysqlStatements.queryText(cluster, NODE_1, "SELECT @@bind_address");
    int port = Integer.parseInt(MysqlStatements.queryText(cluster, NODE_1, "SELECT @@port"));
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < 30) {
        sockets.add(new Socket(host, port));
      }

      assertThatCode(
              () -> cluster.attachCluster(MysqlStatements.getLogin(cluster), "load.clients=48"))
          .doesNotThrowAnyException();
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
