package org.lossmeter.oracle.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Reprocesses a copy of a recording, first intact and then damaged. */
public final class ReprocessingCheck {
  static final int INVALID_EXIT_CODE = 4;
  private static final Map<String, Integer> EXIT_CODES =
      Map.of("zero_loss", 0, "loss", 3, "invalid", INVALID_EXIT_CODE, "inconclusive", 5);

  private ReprocessingCheck() {}

  /** Creates the copy in the new directory {@code copyDirectory}. */
  public static void checkRecording(
      TrialFiles files, Launcher launcher, Path copyDirectory, CheckReport report)
      throws IOException, InterruptedException {
    Path recording = Files.createDirectories(copyDirectory.resolve("recording"));
    try (Stream<Path> paths = Files.list(files.directory().resolve("recording"))) {
      for (Path file : paths.toList()) {
        Files.copy(file, recording.resolve(file.getFileName()));
      }
    }
    Path output = copyDirectory.resolve("intact.json");
    int exitCode = analyzeRecording(launcher, recording, output);
    report.expectTrue(
        Promise.REPROCESSING,
        Files.mismatch(output, files.directory().resolve("result.json")) < 0,
        "analyze differs from result.json");
    report.expectTrue(
        Promise.REPROCESSING,
        Objects.equals(EXIT_CODES.get(report.verdict()), exitCode),
        "analyze exited with code " + exitCode + " for " + report.verdict());

    Files.writeString(
        recording.resolve("state.csv"), "2000000000,1,1\n", StandardOpenOption.APPEND);
    exitCode = analyzeRecording(launcher, recording, copyDirectory.resolve("damaged.json"));
    report.expectTrue(
        Promise.REPROCESSING,
        exitCode == INVALID_EXIT_CODE,
        "analyze exited with code " + exitCode + " for a damaged recording");
    report.figures().put("reprocessed", 1L);
  }

  private static int analyzeRecording(Launcher launcher, Path recording, Path output)
      throws IOException, InterruptedException {
    ProcessBuilder command =
        launcher.createCommand("analyze", recording.toString(), "--format", "json");
    command
        .environment()
        .put(
            "JAVA_TOOL_OPTIONS",
            "-Duser.language=tr -Duser.country=TR -Duser.timezone=Asia/Kathmandu");
    return command
        .redirectOutput(output.toFile())
        .redirectError(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
  }
}
