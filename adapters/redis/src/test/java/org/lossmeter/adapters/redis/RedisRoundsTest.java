package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_2;
import static org.lossmeter.adapters.testkit.ServerCluster.TIMEOUT;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapters.testkit.RoundsCheck;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.common.Endpoint;

@Tag("extended")
class RedisRoundsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void restoredRouteOutlastsARestartUnderSentinel(@TempDir Path parentDirectory)
      throws IOException {
    cluster.startCluster(parentDirectory, "redis", "failover.manager=sentinel");
    // A Sentinel's failover stores an address other than the replica's own route in the replica's
    // file.
    Endpoint route = RedisSetup.NO_UPSTREAM;
    new RedisConnector(cluster.getContext())
        .runQuery(
            NODE_2,
            TIMEOUT,
            jedis -> jedis.replicaof(route.host(), route.port()) + jedis.configRewrite());

    cluster.getObserver().restoreReplication(NODE_1);
    cluster.killNode(NODE_2);
    cluster.startNode(NODE_2);

    await()
        .atMost(TIMEOUT)
        .ignoreException(IOException.class)
        .untilAsserted(
            () -> assertThat(cluster.getObserver().getStatus(NODE_2).upstream()).isEqualTo(NODE_1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void readsNewRowsAndRestoresADivergedPrimary(String type, @TempDir Path directory)
      throws IOException {
    RoundsCheck.checkRounds(cluster, directory, type, "appendonlydir/appendonly.aof.manifest");
  }
}
