package org.lossmeter.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.adapter.LaunchCommand;
import org.lossmeter.agent.process.JavaCommands;
import org.lossmeter.agent.process.JitMode;
import org.lossmeter.cli.Main;
import org.lossmeter.common.Numbers;
import org.lossmeter.load.stream.FragmentedRecordingMain;

/** Records and analyzes a trial in a heap that cannot hold an object per range. */
class RecordedManyRangesTest {
  private static final int HEAP_MIB = 48;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"1,400000", "15000,4"})
  void countsSeparateLossesInSmallHeap(int clientCount, long lostPerClient) throws Exception {
    long lostCount = clientCount * lostPerClient;
    runMain(
        0,
        FragmentedRecordingMain.class,
        RecordedTrialTest.FIXTURE.resolve("recording").toString(),
        "trial",
        Integer.toString(clientCount),
        Long.toString(lostPerClient));

    assertThat(runMain(3, Main.class, "analyze", "trial"))
        .content()
        .contains(
            "Lost " + Numbers.formatCount(lostCount) + " of " + Numbers.formatCount(2 * lostCount));
    assertThat(runMain(0, Main.class, "verify", "trial")).content().startsWith("Verified");
    try (Stream<String> lines = Files.lines(runMain(0, Main.class, "writes", "trial"))) {
      assertThat(lines.count()).isEqualTo(1 + lostCount);
    }
    assertThat(Files.size(directory.resolve("trial/result.json")))
        .isLessThan(7_000_000L + 1_000L * clientCount);
  }

  /** Returns a file with the standard output and error. */
  private Path runMain(int expectedExitCode, Class<?> mainClass, String... arguments)
      throws Exception {
    List<String> command =
        new ArrayList<>(
            JavaCommands.buildCommand(
                new LaunchCommand.JavaMain(mainClass.getName(), HEAP_MIB, HEAP_MIB),
                JitMode.QUICK));
    int classPathIndex = command.indexOf("-cp") + 1;
    command.set(classPathIndex, ProcessClassPath.appendTestClasses(command.get(classPathIndex)));
    // A list that names a class from a directory would make the archive's dump fail.
    command.removeIf(option -> option.startsWith("-XX:DumpLoadedClassList"));
    command.addAll(List.of(arguments));
    Path output = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(LossmeterProcess.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    } finally {
      process.destroyForcibly();
    }
    try (Stream<String> lines = Files.lines(output)) {
      assertThat(process.exitValue())
          .as("%s", lines.limit(10).toList())
          .isEqualTo(expectedExitCode);
    }
    return output;
  }
}
