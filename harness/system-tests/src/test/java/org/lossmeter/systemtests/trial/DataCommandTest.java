package org.lossmeter.systemtests.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.systemtests.LossmeterProcess;

/** A command on a trial's data directory changes only what it is asked to. */
@Tag("extended")
class DataCommandTest {
  @TempDir Path directory;

  @Test
  void commandsOnACopyLeaveTheOriginalsProcessesRunning() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s", "fault.at=190s")) {
      Collection<ProcessHandle> processes = trial.awaitLoad().values();
      Path copy = Files.createDirectories(directory.resolve("copy/data"));
      Files.createFile(copy.resolve("agent.lock"));
      PathUtils.copyDirectory(
          trial.outputDirectory.resolve("data/processes"), copy.resolve("processes"));

      runCommand(0, "data", "copy");
      runCommand(0, "data", "copy", "--prune-all");
      assertThat(processes).allMatch(ProcessHandle::isAlive);

      assertThat(
              runCommand(
                      2,
                      "agent",
                      "--data-directory=copy/data",
                      "--listen=127.0.0.1:0",
                      "--credentials=" + trial.outputDirectory.resolve("data/credentials"))
                  .readStderr())
          .contains("is a copy");
      assertThat(processes).allMatch(ProcessHandle::isAlive);
    }
  }

  @Test
  void onlyPruningDeletesTheDataOfACrashedTrial() throws Exception {
    try (RunningTrial trial = new RunningTrial(directory, "load.duration=200s", "fault.at=190s")) {
      ProcessHandle agent = trial.awaitLoad().get("controller").parent().orElseThrow();
      ProcessFailureTest.sendSignal("STOP", trial.process.getHandle().pid());
      agent.destroyForcibly();
    }
    Path attempt = directory.resolve("out/data/attempts").toFile().listFiles()[0].toPath();
    String attemptId = attempt.getFileName().toString();

    assertThat(runCommand(0, "data", "out").readStdout()).contains(attemptId);
    assertThat(runCommand(2, "data", "out", "--attempt=", "--prune-all").readStderr())
        .contains("--attempt is empty");
    assertThat(attempt.resolve("data/database-1")).isNotEmptyDirectory();

    runCommand(0, "data", "out", "--prune");
    assertThat(attempt.resolve("data")).isEmptyDirectory();
    assertThat(attempt.resolve("runtime")).isNotEmptyDirectory();

    runCommand(0, "data", "out", "--attempt=" + attemptId, "--prune-all");
    assertThat(attempt).doesNotExist();
  }

  private LossmeterProcess runCommand(int expectedExitCode, String... arguments)
      throws IOException {
    return new LossmeterProcess(directory, arguments).awaitExit(expectedExitCode);
  }
}
