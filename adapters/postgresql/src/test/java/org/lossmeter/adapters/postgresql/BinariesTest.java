package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
    for (String version : List.of("12", "13")) {
      Path program = Files.createDirectory(directory.resolve(version)).resolve("postgres");
      Files.writeString(program, "#!/bin/sh\necho " + version + ".1\n");
      assertThat(program.toFile().setExecutable(true)).isTrue();
    }
    localFile =
        Files.writeString(
            directory.resolve("local.yaml"), "binary_directories: {postgresql: '12', next: '13'}");
  }

  @Test
  void checksTheVersionOfTheSelectedProgram() {
    assertThatThrownBy(
            () -> Adapters.checkMachine(loadSettings("next"), LocalConfiguration.load(localFile)))
        .hasMessageContaining("13.1");
  }

  @Test
  void launchesTheSelectedProgram() throws IOException {
    ProcessConfiguration node =
        new ProcessConfiguration(
            LoopbackPlans.createPlan(loadSettings("next")),
            "database-2",
            1,
            "127.0.0.1",
            "",
            "",
            null,
            localFile.toString());

    assertThat(ServerPrograms.findProgram(node, "postgres"))
        .isEqualTo(directory.resolve("13/postgres"));
  }

  @Test
  void refusesAnUndefinedName() {
    assertThatThrownBy(
            () -> Adapters.checkMachine(loadSettings("last"), LocalConfiguration.load(localFile)))
        .hasMessageContaining("the binary_directories in --local-config are [next, postgresql]");
  }

  private static TrialSettings loadSettings(String binaries) {
    return SettingsLoader.load(
        null, List.of("database.type=postgresql", "database.binaries=" + binaries), 2);
  }
}
