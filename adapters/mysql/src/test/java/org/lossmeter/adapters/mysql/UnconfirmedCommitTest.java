package org.lossmeter.adapters.mysql;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.adapters.testkit.UnconfirmedCommitCheck;

@Tag("extended")
class UnconfirmedCommitTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"mysql", "mariadb"})
  void findsAnUnconfirmedCommit(String type, @TempDir Path directory) throws IOException {
    cluster.startCluster(directory, type);
    UnconfirmedCommitCheck.checkUnconfirmedCommit(cluster);
  }
}
