package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.testkit.NodeUsageCheck;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class RedisNodeUsageTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void detectsLoadAndPolls(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);

    NodeUsageCheck.checkNodeUsage(
        cluster, new DatabaseLogin("default", cluster.getContext().plan().token()));
  }
}
