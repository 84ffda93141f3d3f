package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.lossmeter.adapters.testkit.ServerCluster.NODE_1;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.adapters.testkit.ServerCluster;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** The lower end of each version range. Every other test runs the servers on PATH. */
class ServerVersionTest {
  @RegisterExtension final ServerCluster cluster = new ServerCluster();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mysql | mysqld | mysqld  Ver 8.0.21 for Linux | MySQL 8.0.21; expected 8.0.22",
        "mariadb | mariadbd | mariadbd  Ver 10.5.27-MariaDB | MariaDB 10.5.27; expected 10.6",
        "postgresql | postgres | 13.23 | PostgreSQL 13.23; expected 14",
        "redis | redis-server | Redis server v=6.0.20 sha=0 | Redis 6.0.20; expected 6.2"
      })
  void olderVersionIsRefused(String type, String program, String output, String expectedMessage)
      throws IOException {
    for (String name : List.of(program, "mariadb-install-db")) {
      Files.setPosixFilePermissions(
          Files.writeString(directory.resolve(name), "#!/bin/sh\necho '" + output + "'\n"),
          PosixFilePermissions.fromString("rwx------"));
    }
    LocalConfiguration machine =
        LocalConfiguration.load(
            writeLocalFile("binary_directories: {%s: '%s'}".formatted(type, directory)));
    TrialSettings settings = SettingsLoader.load(null, List.of("database.type=" + type), 2);

    assertThatThrownBy(() -> Adapters.checkMachine(settings, machine))
        .hasMessageContaining(expectedMessage);
  }

  /** The restore between the rounds rewinds or repairs the former primary. */
  @Tag("extended")
  @ParameterizedTest
  @CsvSource({
    "mysql, 8.0.22, semi-sync, kill-9, 0",
    "postgresql, 14., async, replica-lag, 3",
    "redis, 6.2., semi-sync, damaged-log-tail, 0"
  })
  void oldestVersionRunsTwoRounds(
      String type, String expectedVersion, String mode, String fault, int expectedExitCode)
      throws IOException {
    try (RunningTrial trial =
        new RunningTrial(
            directory,
            "--local-config=" + selectOldestVersion(type),
            "database.type=" + type,
            "replication.mode=" + mode,
            "replication.ack_point=receive",
            "load.clients=8",
            "load.rate=40",
            "load.duration=14s",
            "fault.type=" + fault,
            "fault.count=2",
            "fault.varied=false")) {
      JsonNode result = trial.awaitResult(expectedExitCode);

      assertThat(result.get("rounds"))
          .extracting(round -> round.get("verdict"))
          .containsExactly(result.get("verdict"), result.get("verdict"));
      JsonNode observations = trial.readJson("recording/trial.json").get("observations");
      assertThat(observations.at("/servers/0/version").asText()).startsWith(expectedVersion);
      assertThat(observations.at("/rounds/0/restore").findValuesAsText("detail"))
          .noneMatch(detail -> detail.contains("unrecognized option"));
    }
  }

  @Tag("extended")
  @ParameterizedTest
  @CsvSource({"mysql, false", "mariadb, false", "postgresql, false", "redis, false", "redis, true"})
  void wipedServerHasNoRows(String type, boolean oldest) throws IOException {
    cluster.startConfiguredCluster(directory, oldest ? selectOldestVersion(type) : null, type);
    assertThat(ServerCluster.awaitReply(cluster.sendWrite(NODE_1, "row")))
        .isEqualTo("ACKNOWLEDGED");

    cluster.wipeNode(NODE_1);
    cluster.startNode(NODE_1);

    // The first read fails on a pooled connection to the killed process.
    assertThat(
            await()
                .atMost(ServerCluster.TIMEOUT)
                .ignoreException(IOException.class)
                .until(() -> cluster.readValues(NODE_1), values -> true))
        .isEmpty();
  }

  private Path selectOldestVersion(String type) throws IOException {
    return writeLocalFile(OldestServers.formatLocalConfiguration(type));
  }

  private Path writeLocalFile(String content) throws IOException {
    return Files.writeString(directory.resolve("local.yaml"), content);
  }
}
