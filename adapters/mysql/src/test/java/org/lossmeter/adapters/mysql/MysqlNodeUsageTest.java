package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapters.testkit.NodeUsageCheck;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class MysqlNodeUsageTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void detectsLoadAndPolls(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);

    NodeUsageCheck.checkNodeUsage(cluster, MysqlStatements.getLogin(cluster));
  }
}
