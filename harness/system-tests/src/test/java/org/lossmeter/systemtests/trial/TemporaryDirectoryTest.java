package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

@Tag("extended")
class TemporaryDirectoryTest {
  @Test
  void lossIsCountedAlthoughNoTemporaryFileCanBeCreated(@TempDir Path directory) throws Exception {
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    Path processesFile = directory.resolve("out/processes.json");
    try (LossmeterProcess trial =
        new LossmeterProcess(
            directory,
            List.of(
                "trial",
                "--output=out",
                "--set=load={clients: 4, rate: 200, duration: 7s}",
                "--set=fault.at=5s",
                "--set=database.calibration_loss=10%"),
            List.of("JAVA_TOOL_OPTIONS=-Djava.io.tmpdir=" + temporaryDirectory))) {
      trial.waitUntil(
          () ->
              Files.exists(processesFile) && Files.readString(processesFile).contains("\"load\""));
      Files.move(temporaryDirectory, directory.resolve("moved"));

      trial.awaitExit(3);
    }

    assertThat(
            Json.getMapper()
                .readTree(directory.resolve("out/result.json").toFile())
                .at("/counts/lost")
                .asLong())
        .isPositive();
  }
}
