package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapter.DatabaseLogin;
import org.lossmeter.adapters.testkit.NodeUsageCheck;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
@Tag("postgresql")
class PostgresqlNodeUsageTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @Test
  void detectsLoadAndPolls(@TempDir Path directory) throws IOException {
    cluster.startCluster(directory, "postgresql");

    NodeUsageCheck.checkNodeUsage(
        cluster, new DatabaseLogin(PostgresqlConnector.USER, cluster.getContext().plan().token()));
  }
}
