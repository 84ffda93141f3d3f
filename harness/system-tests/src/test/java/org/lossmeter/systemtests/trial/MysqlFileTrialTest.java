package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("extended")
class MysqlFileTrialTest {
  @ParameterizedTest
  @CsvSource({
    "mariadb, mariadb-replica-flag-off, line 9: rpl_semi_sync_slave_enabled is OFF",
    "mysql, mysql-plugin-missing, line 8: loose-rpl_semi_sync_master_enabled has no effect"
  })
  void fileThatRunsAsyncLosesWrites(
      String type, String configuration, String expectedOrigin, @TempDir Path directory)
      throws IOException {
    JsonNode result =
        MysqlCases.runCase(
            directory,
            type,
            "stall-then-kill",
            3,
            "--local-config=" + MysqlCases.FILES.resolve("local.yaml"),
            "--set=database.configuration=" + configuration);

    assertThat(result.at("/counts/lost").asLong()).isPositive();
    assertThat(directory.resolve("out/recording/trial.json")).content().contains(expectedOrigin);
  }

  @ParameterizedTest
  @CsvSource({
    "mysql, isolated-successor, failover.toggle_semi_sync=true",
    "mariadb, writable-restart, Add read_only = ON"
  })
  void fileThatIsUnsafeInAnotherRoleLosesWrites(
      String type, String name, String expectedFix, @TempDir Path directory) throws IOException {
    JsonNode result =
        MysqlCases.runCase(
            directory, type, name, 3, "--local-config=" + MysqlCases.FILES.resolve("local.yaml"));

    assertThat(result.at("/counts/lost").asLong()).isPositive();
    assertThat(directory.resolve("out/report.html")).content().contains(expectedFix);
  }
}
