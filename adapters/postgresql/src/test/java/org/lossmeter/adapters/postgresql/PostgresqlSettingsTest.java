package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapter.DatabaseAdapter;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.observation.ServerObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.Trigger;

class PostgresqlSettingsTest {
  private final DatabaseAdapter adapter = Adapters.find("postgresql");

  @ParameterizedTest
  @CsvSource({"synchronous_commit, synchronous-commit", "fsync, FSYNC", "work_mem, sort_mem"})
  void laterOverrideReplacesAnotherSpelling(String earlierName, String laterName) {
    List<String> overrides =
        List.of(
            "database.type=postgresql",
            "database.settings." + earlierName + "=1",
            "database.settings." + laterName + "=0");

    assertThat(SettingsLoader.load(null, overrides, 2).database().settings())
        .isEqualTo(Map.of(laterName, "0"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      replication.fallback_timeout=10s                   | fallback_timeout
      failover.apply_backlog=false                       | apply_backlog
      database.calibration_loss=0.01                     | calibration_loss
      database.settings.archive_command=true             | archive_command
      database.settings.shared_preload_libraries=library | shared_preload_libraries
      database.settings.data_directory=other             | data_directory
      database.settings.work_mem=4MB'                    | work_mem
      fault.steps=[{name: fault, action: wipe, wipe: corrupt, target: primary}] | wipe: corrupt
      """)
  void refusesUnsupportedSettingByName(String override, String expectedName) {
    assertThatThrownBy(() -> Adapters.validateSettings(loadSettings(override)))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining(expectedName);
  }

  @ParameterizedTest
  @CsvSource({
    "replication.mode=async, local",
    "replication.mode=semi-sync, on",
    "replication.ack_point=receive, remote_write"
  })
  void derivesCommitLevel(String override, String expectedLevel) {
    assertThat(ServerParameters.getCommitLevel(loadSettings(override))).isEqualTo(expectedLevel);
  }

  @Test
  void clusterPowerCutFollowsAnAckSoThatAStandbyIsSyncing() {
    assertThat(loadSettings("fault.type=cluster-power-cut").fault().steps())
        .filteredOn(step -> step.action() == Action.POWER_CUT)
        .extracting(FaultStep::trigger)
        .containsExactly(Trigger.ACK);
  }

  @Test
  void fixOfPatronisModeNamesTheSectionThatPatroniReads() {
    ServerObservation server =
        new ServerObservation(
            "database-1", "18", new TreeMap<>(Map.of("patroni.synchronous_mode", "false")));

    assertThat(PostgresqlLossCauses.listCauses(loadSettings("replication.mode=async"), server))
        .filteredOn(cause -> cause.overrides().contains("database.settings.synchronous_mode=true"))
        .singleElement()
        .satisfies(cause -> assertThat(cause.remedy()).contains("bootstrap.dcs", "edit-config"));
  }

  @Tag("extended")
  @Tag("postgresql")
  @Test
  void serverRefusesUnknownParameterBeforeTheTrial() {
    LocalConfiguration configuration = LocalConfiguration.load(null);
    assumeThatCode(() -> ServerPrograms.findProgram("postgresql", configuration, "postgres"))
        .doesNotThrowAnyException();
    adapter.checkMachine(loadSettings("database.settings.wal_buffers=1MB"), configuration);

    assertThatThrownBy(
            () ->
                adapter.checkMachine(
                    loadSettings("database.settings.wal_bufers=1MB"), configuration))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("\"wal_bufers\"");
  }

  @Test
  void namesTheMissingProgram(@TempDir Path emptyDirectory) {
    LocalConfiguration configuration =
        new LocalConfiguration(
            Map.of("postgresql", emptyDirectory.toString()),
            Map.of(),
            Map.of(),
            List.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            Map.of());

    assertThatThrownBy(() -> adapter.checkMachine(loadSettings("seed=1"), configuration))
        .isInstanceOf(UsageException.class)
        .hasMessageContainingAll("program postgres", "binary_directories.postgresql");
  }

  private static TrialSettings loadSettings(String override) {
    return SettingsLoader.load(null, List.of("database.type=postgresql", override), 2);
  }
}
