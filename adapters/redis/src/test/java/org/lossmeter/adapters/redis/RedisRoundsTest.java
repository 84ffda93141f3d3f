package org.lossmeter.adapters.redis;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.adapters.testkit.RoundsCheck;
import org.lossmeter.adapters.testkit.ServerCluster;

@Tag("extended")
class RedisRoundsTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();

  @ParameterizedTest
  @ValueSource(strings = {"redis", "valkey"})
  void readsNewRowsAndRestoresADivergedPrimary(String type, @TempDir Path directory)
      throws IOException {
    RoundsCheck.checkRounds(cluster, directory, type, "appendonlydir/appendonly.aof.manifest");
  }
}
