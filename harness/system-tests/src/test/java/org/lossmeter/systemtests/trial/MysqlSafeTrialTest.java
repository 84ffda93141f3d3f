package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("extended")
class MysqlSafeTrialTest {
  @ParameterizedTest
  @ValueSource(strings = {"mysql-compressed-binlog", "mysql-no-performance-schema"})
  void ordinarySettingIsMeasured(String name, @TempDir Path directory) throws IOException {
    assertThat(MysqlCases.runCase(directory, "mysql", name, 0).path("verdict").asText())
        .isEqualTo("zero_loss");
  }
}
