package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.systemtests.LossmeterProcess;

/** A small trial on real processes, observed through its documented files. */
final class RunningTrial implements AutoCloseable {
  final LossmeterProcess process;
  final Path outputDirectory;

  /** Each argument is an option or a {@code KEY=VALUE} setting. */
  RunningTrial(Path directory, String... arguments) throws IOException {
    outputDirectory = directory.resolve("out");
    List<String> command =
        new ArrayList<>(List.of("trial", "--output", outputDirectory.toString()));
    Stream.concat(
            Stream.of(
                "seed=1",
                "load.clients=20",
                "load.rate=1000",
                "load.duration=7s",
                "fault.at=5s",
                "load.keys=500"),
            Stream.of(arguments))
        .forEach(
            argument -> command.add(argument.startsWith("--") ? argument : "--set=" + argument));
    process = new LossmeterProcess(directory, command);
  }

  JsonNode readJson(String name) throws IOException {
    return Json.getMapper().readTree(outputDirectory.resolve(name).toFile());
  }

  JsonNode awaitResult(int expectedExitCode) throws IOException {
    process.awaitExit(expectedExitCode);
    return readJson("result.json");
  }

  /** Waits for the load and returns the trial's processes by name. */
  Map<String, ProcessHandle> awaitLoad() throws Exception {
    process.waitUntil(
        () ->
            Files.exists(outputDirectory.resolve("processes.json"))
                && readJson("processes.json").get("phase").asText().equals("load"));
    return readJson("processes.json")
        .get("processes")
        .valueStream()
        .collect(
            Collectors.toMap(
                entry -> entry.get("name").asText(),
                entry -> ProcessHandle.of(entry.get("pid").asLong()).orElseThrow()));
  }

  /** Checks the console output and every output file except {@code database.token}. */
  void assertSecretAbsent(String secret) throws IOException {
    assertThat(process.readStdout() + process.readStderr()).doesNotContain(secret);
    try (Stream<Path> paths = Files.walk(outputDirectory)) {
      assertThat(
              paths.filter(path -> Files.isRegularFile(path) && !path.endsWith("database.token")))
          .allSatisfy(
              path -> assertThat(path).content(StandardCharsets.ISO_8859_1).doesNotContain(secret));
    }
  }

  @Override
  public void close() {
    process.close();
  }
}
