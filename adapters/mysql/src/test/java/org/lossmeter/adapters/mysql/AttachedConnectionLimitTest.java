package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class AttachedConnectionLimitTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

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
