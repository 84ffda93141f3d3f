package org.lossmeter.adapters.mysql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

class MysqlSettingsTest {
  @ParameterizedTest
  @CsvSource({
    "rpl_semi_sync_source_timeout, rpl_semi_sync_master_timeout",
    "sync_binlog, sync-binlog",
    "sync_binlog, loose_sync_binlog",
    "skip_innodb_doublewrite, innodb_doublewrite",
    "slave_parallel_workers, slave_parallel_threads"
  })
  void laterOverrideReplacesAnotherSpelling(String earlierName, String laterName) {
    List<String> overrides =
        List.of(
            "database.type=mariadb",
            "database.settings." + earlierName + "=1",
            "database.settings." + laterName + "=0");

    assertThat(SettingsLoader.load(null, overrides, 2).database().settings())
        .isEqualTo(Map.of(laterName, "0"));
  }

  @Test
  void overrideReplacesAnotherSpellingOfTheFile(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("trial.yaml"), "database: {type: mysql, settings: {sync-binlog: 1}}");
    List<String> overrides =
        List.of("database.settings.sync_binlog=2", "database.settings.sync-binlog=3");

    assertThat(SettingsLoader.load(file, overrides, 2).database().settings())
        .isEqualTo(Map.of("sync-binlog", "3"));
  }

  @Test
  void twoSpellingsInOneMappingMustHaveEqualValues() {
    String mapping = "database={type: mysql, settings: {sync_binlog: 1, sync-binlog: %d}}";

    assertThat(loadSettings(mapping.formatted(1)).database().settings()).hasSize(1);
    assertThatThrownBy(() -> loadSettings(mapping.formatted(0)))
        .hasMessageContainingAll("sync_binlog", "sync-binlog", "is set twice");
  }

  @ParameterizedTest
  @CsvSource({
    "database.settings.plugin-load=auth_socket, plugin-load",
    "database.settings.language=share/english, language",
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

  @Test
  void inspectionOfMariadbRefusesAWaitCountByName() {
    TrialSettings settings =
        loadSettings("database.type=mariadb", "database.nodes=4", "replication.wait_count=2");

    assertThatThrownBy(
            () ->
                new MariadbAdapter().inspectConfiguration(settings, LocalConfiguration.load(null)))
        .hasMessageContaining("a commit waits for at most one replica");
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

  /** A disk stall alone stops the acks, so it loses writes only after a fallback. */
  @ParameterizedTest
  @CsvSource({"10s, true", "never, false"})
  void variedDiskStallFollowsAnOutageIfAcksResume(String fallbackTimeout, boolean expected) {
    TrialSettings settings =
        loadSettings(
            "database.type=mariadb",
            "fault.type=disk-stall",
            "fault.count=2",
            "replication.fallback_timeout=" + fallbackTimeout);

    assertThat(
            settings.fault().steps().stream()
                .anyMatch(
                    step ->
                        step.action() == Action.LINK_STALL
                            && step.targets().equals(List.of("primary"))))
        .isEqualTo(expected);
  }

  @Test
  void suggestedFixReplacesASettingInItsStatedSpelling() {
    TrialSettings settings =
        loadSettings(
            "database.type=mariadb", "database.settings.rpl_semi_sync_source_timeout=1000");
    ServerObservation server =
        new ServerObservation(
            "database-1", "10.11", new TreeMap<>(Map.of("rpl_semi_sync_master_timeout", "1000")));

    assertThat(new MariadbAdapter().listPossibleCauses(settings, server))
        .flatExtracting(LossCause::overrides)
        .filteredOn(override -> override.matches(".*rpl_semi_sync_\\w+_timeout=.*"))
        .containsOnly("database.settings.rpl_semi_sync_source_timeout=4294967295");
  }

  private static TrialSettings loadSettings(String... overrides) {
    return SettingsLoader.load(null, List.of(overrides), 2);
  }
}
