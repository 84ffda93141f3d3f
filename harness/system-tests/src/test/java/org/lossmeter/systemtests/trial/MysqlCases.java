package org.lossmeter.systemtests.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

/** Runs the trial files in the test resources' directory {@code mysql}. */
final class MysqlCases {
  static final Path FILES = Path.of("src/test/resources/mysql").toAbsolutePath();

  private MysqlCases() {}

  /** Returns result.json. The trial's output is in the subdirectory {@code out}. */
  static JsonNode runCase(
      Path directory, String type, String name, int expectedExitCode, String... options)
      throws IOException {
    AdapterContractTest.assumeInstalled(type);
    Path output = directory.resolve("out");
    List<String> command =
        new ArrayList<>(
            List.of(
                "trial",
                FILES.resolve(name + ".yaml").toString(),
                "--output=" + output,
                "--set=seed=1",
                "--set=database.type=" + type));
    command.addAll(List.of(options));
    try (LossmeterProcess process = new LossmeterProcess(directory, command)) {
      process.awaitExit(expectedExitCode);
    }
    return Json.getMapper().readTree(output.resolve("result.json").toFile());
  }
}
