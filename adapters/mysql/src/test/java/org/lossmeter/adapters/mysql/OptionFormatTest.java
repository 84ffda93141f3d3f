package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class OptionFormatTest {
  private final OptionFormat format = new OptionFormat(new MysqlFlavor());

  @ParameterizedTest
  @CsvSource({
    "skip-external-locking, replication.mode cannot be semi-sync",
    "rpl-semi-sync-master-enabled, fallback_timeout must be 10s",
    "rpl_semi_sync_slave_enabled=1|loose_rpl_semi_sync_master_timeout='500' # ms, line 3: rpl_semi_sync_source_timeout is 500",
    "rpl_semi_sync_source_enabled=ON|rpl_semi_sync_source_timeout=4294967295, ack_point must be receive",
    "binlog_format=MIXED|skip-log-bin, line 3: skip_log_bin",
    "!include my.cnf, nested"
  })
  void fileOrServerDefaultThatContradictsTheTrialIsRefused(
      String lines, String expectedMessage, @TempDir Path directory) throws IOException {
    Files.writeString(directory.resolve("my.cnf"), "[mysqld]\n" + lines.replace('|', '\n'));
    LocalConfiguration machine =
        LocalConfiguration.load(
            Files.writeString(
                directory.resolve("local.yaml"), "configurations: {team: {server: my.cnf}}"));
    TrialSettings settings = SettingsLoader.load(null, List.of("database.configuration=team"), 2);

    assertThatThrownBy(() -> format.checkSettings(settings, machine, directory.resolve("mysqld")))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "Loose-Plugin-Load-Add, true",
    "skip_grant_tables, true",
    "secure_file_priv, true",
    "innodb_adaptive_hash_index, false",
    "sql_require_primary_key, false"
  })
  void onlyHarmlessNamesAreAccepted(String name, boolean expectedProblem) {
    assertThat(format.findProblem(name, "1").isPresent()).isEqualTo(expectedProblem);
  }
}
