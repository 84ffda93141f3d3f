package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;

/** Drives a trial from outside, through its files and the {@code confirm} command. */
@Tag("extended")
class OperatorTrialTest {
  private static final String SETTINGS =
      """
      load: {clients: 8, workers: 2, rate: 500, duration: 5s}
      fault:
        type: manual-kill
        steps:
          - {name: fault, action: external, target: primary, duration: 2m}
      """;

  @TempDir Path directory;

  @Test
  void measuresExternalFaultAndHoldsClusterUntilSigterm() throws Exception {
    Files.writeString(directory.resolve("trial.yaml"), SETTINGS);
    try (LossmeterProcess trial =
        new LossmeterProcess(
            directory, "trial", "trial.yaml", "--output=out", "--hold", "--keep-data")) {
      trial.awaitStderr("Apply external step 'fault'");
      findProcess("database-1").destroyForcibly();
      new LossmeterProcess(directory, "confirm", "out", "another-step").awaitExit(2);
      new LossmeterProcess(directory, "confirm", "out").awaitExit(0);

      trial.awaitStderr("Holding the cluster");
      assertThat(readJson("result.json").get("verdict").asText())
          .as(trial.readStdout())
          .isEqualTo("zero_loss");
      assertThat(Files.getPosixFilePermissions(directory.resolve("out/database.token")))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
      ProcessHandle survivor = findProcess("database-2");

      trial.getHandle().destroy();
      trial.awaitExit(0);
      assertThat(survivor.isAlive()).isFalse();
    }
    assertThat(Path.of(findEntry("database-2").get("data_directory").asText()))
        .isNotEmptyDirectory();
    JsonNode metrics = readJson("metrics.json");
    assertThat(metrics.get("teardown_millis")).isNotNull();
    assertThat(metrics.get("total_downtime_millis"))
        .hasSize(1)
        .isEqualTo(readJson("result.json").at("/diagnosis/total_downtime_millis"));
    assertThat(metrics.get("roles"))
        .hasSize(6)
        .allMatch(role -> role.get("cpu_micros_per_write").asDouble() > 0);
  }

  private ProcessHandle findProcess(String name) throws IOException {
    return ProcessHandle.of(findEntry(name).get("pid").asLong()).orElseThrow();
  }

  private JsonNode findEntry(String name) throws IOException {
    return readJson("processes.json")
        .get("processes")
        .valueStream()
        .filter(entry -> entry.get("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private JsonNode readJson(String fileName) throws IOException {
    return Json.getMapper().readTree(directory.resolve("out").resolve(fileName).toFile());
  }
}
