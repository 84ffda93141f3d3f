package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.network.LoopbackPlans;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** {@code database.binaries} takes precedence over the directory of {@code database.type}. */
class BinariesTest {
  @TempDir Path directory;
  private Path localFile;

  @BeforeEach
  void createInstallations() throws IOException {
    for (String version : List.of("12.1", "13.1", "15.8", "15.9", "16.1")) {
      Path program = Files.createDirectory(directory.resolve(version)).resolve("postgres");
      Files.writeString(program, "#!/bin/sh\necho " + version + "\n");
      assertThat(program.toFile().setExecutable(true)).isTrue();
    }
    localFile =
        Files.writeString(
            directory.resolve("local.yaml"),
            "binary_directories: {postgresql: '12.1', next: '13.1', old: '15.8', new: '15.9', major: '16.1'}");
  }

  @Test
  void checksTheVersionOfTheSelectedProgram() {
    assertThatThrownBy(
            () -> Adapters.checkMachine(loadSettings("next"), LocalConfiguration.load(localFile)))
        .hasMessageContaining("13.1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          next            | kill-9          | database-2 | 1 | 13.1
          [old, new, old] | kill-9          | database-1 | 1 | 15.8
          [old, new, old] | kill-9          | database-2 | 1 | 15.9
          old             | rolling-upgrade | database-3 | 1 | 15.8
          old             | rolling-upgrade | database-3 | 2 | 15.9
          old             | rolling-restart | database-3 | 2 | 15.8
          """)
  void launchesTheSelectedProgram(
      String binaries, String fault, String name, int incarnation, String expectedVersion)
      throws IOException {
    TrialSettings settings =
        loadSettings(binaries, "database.upgrade_binaries=new", "fault.type=" + fault);
    ProcessConfiguration node =
        new ProcessConfiguration(
            LoopbackPlans.createPlan(settings),
            name,
            incarnation,
            "127.0.0.1",
            "",
            "",
            null,
            localFile.toString());

    assertThat(ServerPrograms.findProgram(node, "postgres"))
        .isEqualTo(directory.resolve(expectedVersion + "/postgres"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [old, old, next]  | seed=1                     | 13.1
          [old, old, major] | seed=1                     | postgresql 15 and 16, but these versions cannot replicate
          [old, new]        | seed=1                     | one for each of the 3 nodes
          [old, new, postgresql] | seed=1                | needs names other than database.type
          old               | fault.type=rolling-upgrade | needs database.upgrade_binaries
          old | database.upgrade_binaries=major fault.type=rolling-upgrade | cannot replicate
          old | database.upgrade_binaries=new fault.type=rolling-upgrade fault.count=2 | no restore downgrades a node
          """)
  void refusesVersionsThatCannotRunTogether(
      String binaries, String overrides, String expectedMessage) {
    assertThatThrownBy(
            () ->
                Adapters.checkMachine(
                    loadSettings(binaries, overrides.split(" ")),
                    LocalConfiguration.load(localFile)))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesAnUndefinedName() {
    assertThatThrownBy(
            () -> Adapters.checkMachine(loadSettings("last"), LocalConfiguration.load(localFile)))
        .hasMessageContaining(
            "the binary_directories in --local-config are [major, new, next, old, postgresql]");
  }

  private static TrialSettings loadSettings(String binaries, String... overrides) {
    List<String> settings =
        new ArrayList<>(List.of("database.type=postgresql", "database.binaries=" + binaries));
    settings.addAll(List.of(overrides));
    return SettingsLoader.load(null, settings, 2);
  }
}
