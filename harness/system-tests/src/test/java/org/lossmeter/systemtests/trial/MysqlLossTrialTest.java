package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("extended")
class MysqlLossTrialTest {
  @ParameterizedTest
  @CsvSource({
    "mariadb, mariadb-reconnect-interval",
    "mysql, mysql-two-of-four",
    "mariadb, semi-sync-switched-off"
  })
  void unsafeServersLoseWrites(String type, String name, @TempDir Path directory)
      throws IOException {
    assertThat(MysqlCases.runCase(directory, type, name, 3).at("/counts/lost").asLong())
        .isPositive();
  }
}
