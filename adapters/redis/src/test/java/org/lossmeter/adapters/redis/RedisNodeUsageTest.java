package org.lossmeter.adapters.redis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.AdapterContext;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.testkit.NodeUsageCheck;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.process.BlockingTasks;

@Tag("extended")
class RedisNodeUsageTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void detectsLoadAndPolls(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);

    NodeUsageCheck.checkNodeUsage(
        cluster, new DatabaseLogin("default", cluster.getContext().plan().token()));

    AdapterContext context =
        cluster.createAttachedContext(
            new DatabaseLogin("default", cluster.getContext().plan().token()));
    CompletableFuture<Boolean> inUse =
        BlockingTasks.callAsync(
            () -> new RedisAdapter().isNodeInUse(context, ServerCluster.NODE_3));
    while (!inUse.isDone()) {
      new RedisConnector(context).queryInfo(ServerCluster.NODE_3);
    }
    assertThat(inUse.join()).as("a node with a health check").isFalse();
  }
}
