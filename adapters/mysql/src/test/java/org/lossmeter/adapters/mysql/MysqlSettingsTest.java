package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class MysqlSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "database.settings.plugin-load=auth_socket, plugin-load",
    "database.settings.init_file=script, init_file",
    "database.settings.sync_binlog=1 2, sync_binlog",
    "database.settings.master_connect_retry=soon, master_connect_retry",
    "replication.wait_count=2, replication.wait_count",
    "failover.restart_as_primary=true, restart_as_primary",
    "replication.mode=sync, replication.mode"
  })
  void unsupportedSettingIsRefusedByName(String override, String expectedName) {
    assertThatThrownBy(() -> new MariadbAdapter().validate(loadSettings(override)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedName);
  }

  @ParameterizedTest
  @CsvSource({"disk-stall, false", "kill-9, true"})
  void diskStallAcceptsARecovery(String preset, boolean expected) {
    assertThat(
            loadSettings("database.type=mariadb", "fault.type=" + preset)
                .fault()
                .requiresFailover())
        .isEqualTo(expected);
  }

  private static TrialSettings loadSettings(String... overrides) {
    return SettingsLoader.load(null, List.of(overrides), 2);
  }
}
