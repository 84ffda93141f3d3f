package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapters.SettingConflict;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.ReplicationMode;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class MysqlSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "database.settings.plugin-load=auth_socket, plugin-load",
    "database.settings.init_file=script, init_file",
    "database.settings.binlog_format=STATEMENT, binlog_format",
    "database.settings.sync_binlog=1 2, sync_binlog",
    "database.settings.rpl_semi_sync_master_wait_no_slave=0, fallback_timeout cannot be never",
    "database.settings.sync_relay_log=0, ack_point must be receive",
    "failover.restart_as_primary=true, restart_as_primary",
    "replication.mode=sync, replication.mode"
  })
  void unsupportedSettingIsRefusedByName(String override, String expectedName) {
    assertThatThrownBy(() -> new MariadbAdapter().validate(loadSettings(override)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedName);
  }

  @Test
  void defaultsSyncBothLogsAndUseTheLongestFallbackTimeout() {
    assertThat(ServerOptions.deriveOptions(loadSettings(), new MysqlFlavor()))
        .containsEntry("sync_binlog", "1")
        .containsEntry("sync_relay_log", "1")
        .containsEntry("rpl_semi_sync_source_timeout", "4294967295");
  }

  @Test
  void serverSettingsReplaceDerivedOptions() {
    TrialSettings settings =
        loadSettings(
            "database.settings.Sync-Binlog=0",
            "replication.ack_point=receive",
            "replication.fallback_timeout=10s");

    assertThat(ServerOptions.deriveOptions(settings, new MariadbFlavor()))
        .containsEntry("sync_binlog", "0")
        .containsEntry("rpl_semi_sync_master_timeout", "10000")
        .doesNotContainKey("sync_relay_log");
  }

  private static TrialSettings loadSettings(String... overrides) {
    return SettingsLoader.load(null, List.of(overrides), 2);
  }

  @Test
  void variablesOfTheOlderSemiSyncPluginAreChecked() {
    ServerVariables variables =
        ServerVariables.normalizeNames(
            Map.of(
                "rpl_semi_sync_master_enabled",
                "ON",
                "rpl_semi_sync_master_timeout",
                "18446744073709551615",
                "sync_relay_log",
                "1"));

    assertThat(variables.findConflict(loadSettings().replication())).isNull();
    assertThat(variables.findRoleConflict(ReplicationMode.SEMI_SYNC, true)).isNull();
    assertThat(variables.findConflict(loadSettings("replication.mode=async").replication()))
        .isEqualTo(
            new SettingConflict(
                "rpl_semi_sync_master_enabled", "ON", "replication.mode must be semi-sync"));
  }
}
