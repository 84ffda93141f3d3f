package org.lossmeter.adapters.testkit;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.history.ProbeReply;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * What every adapter must do, checked with trials on real processes. A failed check throws an
 * {@link AssertionError}. It needs no test framework.
 *
 * @param launcher the command that starts lossmeter
 * @param trialOptions further arguments of each trial, such as {@code --local-config}
 */
public record AdapterContract(List<String> launcher, String type, List<String> trialOptions) {
  private static final long TIMEOUT_MINUTES = 5;
  private static final int ZERO_LOSS_EXIT_CODE = 0;
  private static final int USAGE_EXIT_CODE = 2;
  private static final int LOSS_EXIT_CODE = 3;
  private static final String TOKEN_FILE = "database.token";
  private static final List<String> SETTINGS =
      List.of(
          "seed=1",
          "load.clients=20",
          "load.rate=400",
          "load.duration=7s",
          "load.keys=500",
          "fault.at=5s",
          "fault.type=replica-lag");

  /**
   * Arguments: the launcher, the database type, an output directory, and options for each trial.
   */
  public static void main(String[] arguments) throws IOException {
    AdapterContract contract =
        new AdapterContract(
            List.of(arguments[0]), arguments[1], List.of(arguments).subList(3, arguments.length));
    Path directory = Path.of(arguments[2]);
    try {
      contract.checkSemiSyncLosesNothing(directory.resolve("semi-sync"));
      contract.checkAsyncLosesWrites(directory.resolve("async"));
      contract.checkUnknownSettingIsRefused(directory.resolve("unknown-setting"));
    } catch (AssertionError e) {
      System.err.println(e.getMessage());
      System.exit(1);
    }
    System.out.println("database.type " + contract.type() + " passed the adapter contract.");
  }

  public void checkSemiSyncLosesNothing(Path directory) throws IOException {
    JsonNode counts = runFailover(directory, "semi-sync", ZERO_LOSS_EXIT_CODE);
    checkEqual(directory, "lost", counts.required("lost").asLong(), 0L);
    checkEqual(
        directory,
        "admitted probes while commits wait for the delayed replicas",
        Objects.requireNonNull(
                RecordingReader.read(directory.resolve("trial/recording")).trial().observations())
            .getRound(1)
            .samples()
            .probeSamples()
            .stream()
            .anyMatch(probe -> probe.reply() == ProbeReply.ADMITTED),
        true);
    checkEqual(
        directory,
        "unanswered_absent > 0",
        counts.required("unanswered_absent").asLong() > 0,
        true);
  }

  public void checkAsyncLosesWrites(Path directory) throws IOException {
    JsonNode counts = runFailover(directory, "async", LOSS_EXIT_CODE);
    checkEqual(directory, "lost > 0", counts.required("lost").asLong() > 0, true);
  }

  public void checkUnknownSettingIsRefused(Path directory) throws IOException {
    String output = runTrial(directory, "database.settings.undefined_name=1", USAGE_EXIT_CODE);
    checkEqual(directory, "the refusal names the setting", output.contains("undefined_name"), true);
  }

  /** Checks what holds for every failover, and returns the counts. */
  private JsonNode runFailover(Path directory, String mode, int expectedExitCode)
      throws IOException {
    runTrial(directory, "replication.mode=" + mode, expectedExitCode);
    JsonNode result = Json.getMapper().readTree(directory.resolve("trial/result.json").toFile());
    JsonNode failover = result.requiredAt("/trial/failover");
    checkEqual(
        directory,
        "new_primary = old_primary",
        failover.required("new_primary").equals(failover.required("old_primary")),
        false);
    checkEqual(
        directory,
        "new_primary_acknowledged",
        failover.required("new_primary_acknowledged").asBoolean(),
        true);

    JsonNode counts = result.required("counts");
    for (String name : List.of("uncovered_absent", "rejected_present")) {
      checkEqual(directory, name, counts.required(name).asLong(), 0L);
    }
    long presentCount = counts.required("present").asLong();
    Recording recording = RecordingReader.read(directory.resolve("trial/recording"));
    checkEqual(
        directory, "rows in the state", recording.state().valid().getCardinality(), presentCount);
    checkEqual(
        directory,
        "rows in the log",
        recording.log().valid().getCardinality(),
        recording.trial().logReadable() ? presentCount : 0L);
    checkEqual(
        directory,
        "duplicate or corrupt rows",
        Files.readAllLines(directory.resolve("trial/recording/anomalies.csv")).size() - 1,
        0);
    checkOrigins(directory, recording);
    checkPasswordAbsent(directory);
    return counts;
  }

  /** Returns the console output. */
  private String runTrial(Path directory, String setting, int expectedExitCode) throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(List.of("trial", "--output", directory.resolve("trial").toString()));
    Stream.concat(SETTINGS.stream(), Stream.of("database.type=" + type, setting))
        .forEach(override -> command.add("--set=" + override));
    command.addAll(trialOptions);
    Path logFile = Files.createDirectories(directory).resolve("console.log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    process.onExit().completeOnTimeout(process, TIMEOUT_MINUTES, TimeUnit.MINUTES).join();
    int exitCode = process.destroyForcibly().onExit().join().exitValue();
    String output = Files.readString(logFile);
    if (exitCode != expectedExitCode) {
      throw new AssertionError(
          "%s: the exit code is %d; expected %d%n%s"
              .formatted(directory, exitCode, expectedExitCode, output));
    }
    return output;
  }

  /** A connection that names its server's process and term must agree with that node's status. */
  private static void checkOrigins(Path directory, Recording recording) {
    List<RoleObservation> roles = Objects.requireNonNull(recording.trial().observations()).roles();
    for (AckOrigin origin : recording.outcomes().getAcksByOrigin().keySet()) {
      checkEqual(
          directory,
          "a status matches " + origin,
          origin.processIdentity().isEmpty()
              || roles.stream().anyMatch(role -> role.isPrimaryOf(origin)),
          true);
    }
  }

  private static void checkPasswordAbsent(Path directory) throws IOException {
    String password = Files.readString(directory.resolve("trial").resolve(TOKEN_FILE)).strip();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file :
          paths.filter(path -> Files.isRegularFile(path) && !path.endsWith(TOKEN_FILE)).toList()) {
        checkEqual(
            file,
            "contains the password",
            Files.readString(file, StandardCharsets.ISO_8859_1).contains(password),
            false);
      }
    }
  }

  private static <T> void checkEqual(Path source, String description, T actual, T expected) {
    if (!actual.equals(expected)) {
      throw new AssertionError(
          "%s: \"%s\" is %s; expected %s".formatted(source, description, actual, expected));
    }
  }
}
