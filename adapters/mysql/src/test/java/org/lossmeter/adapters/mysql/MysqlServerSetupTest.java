package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class MysqlServerSetupTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void clusterReplicatesUnderAPathWithAColon(String type, @TempDir Path directory)
      throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    cluster.startCluster(Files.createDirectory(directory.resolve("22:00:00")), type);

    MysqlStatements.insertProbe(cluster, ServerCluster.NODE_1, 1);

    MysqlStatements.awaitRowCount(cluster, ServerCluster.NODE_2, 1);
  }
}
