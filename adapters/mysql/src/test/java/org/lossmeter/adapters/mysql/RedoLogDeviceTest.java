package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class RedoLogDeviceTest {
  @Test
  void onlyMariadbIsSaferOnTheDeviceOfSharedMemory() throws IOException {
    Path sharedMemory = Path.of("/dev/shm");
    assumeThat(sharedMemory).exists();
    MysqlServerSetup mariadb = new MysqlServerSetup(new MariadbFlavor());

    assertThat(mariadb.changesDurabilityOn(sharedMemory)).isTrue();
    assertThat(mariadb.changesDurabilityOn(Path.of("/proc"))).isFalse();
    assertThat(new MysqlServerSetup(new MysqlFlavor()).changesDurabilityOn(sharedMemory)).isFalse();
  }
}
