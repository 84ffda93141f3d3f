package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.ClusterAdmin;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class MysqlFenceTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void replicaWhoseFenceHasStoppedItsReceiverReportsTheNewTerm(@TempDir Path directory)
      throws Exception {
    cluster.startCluster(directory, "mariadb");
    ClusterAdmin admin = cluster.getAdmin();
    FutureTask<NodeStatus> fence = new FutureTask<>(() -> admin.fence(NODE_2, 2));

    NodeStatus duringFence =
        MysqlStatements.runQuery(
            cluster,
            NODE_2,
            session -> {
              // The fence needs this lock after it has stopped the receiver.
              session.executeStatement("DO GET_LOCK('lossmeter.source_flag', 60)");
              new Thread(fence).start();
              return await()
                  .atMost(TIMEOUT)
                  .ignoreException(IOException.class)
                  .until(() -> admin.getStatus(NODE_2), status -> status.upstream() == null);
            });

    assertThat(duringFence.term()).isEqualTo(2);
    assertThat(fence).succeedsWithin(TIMEOUT);
  }
}
