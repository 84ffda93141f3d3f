package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.settings.Signal;

class OrphanWatchdogTest {
  private static final int SIGTERM_EXIT_CODE = 143;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void doesNotKillProcessWithSamePidAndOtherStartTime(@TempDir Path directory) throws Exception {
    Process process = new ProcessBuilder("sleep", "300").start();
    try (OrphanWatchdog watchdog = new OrphanWatchdog(directory)) {
      watchdog.registerProcess(process.toHandle());
      Path registration = directory.toFile().listFiles(file -> !file.isHidden())[0].toPath();
      Files.move(registration, Path.of(registration + "0"));
    } finally {
      process.destroy();
    }

    assertThat(process.waitFor()).isEqualTo(SIGTERM_EXIT_CODE);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void closeContinuesAStoppedWatchdog(@TempDir Path directory) throws Exception {
    Process process = new ProcessBuilder("sleep", "300").start();
    OrphanWatchdog watchdog = new OrphanWatchdog(directory);
    watchdog.registerProcess(process.toHandle());
    ProcessHandle shell = awaitWatchdogShell(directory);
    try {
      OsProcesses.sendSignal(Signal.STOP, List.of(shell));

      assertTimeoutPreemptively(TIMEOUT, watchdog::close);

      assertThat(shell.isAlive()).isFalse();
      assertThat(process.onExit()).succeedsWithin(TIMEOUT);
    } finally {
      shell.destroyForcibly();
      process.destroyForcibly();
    }
  }

  /** A process has no arguments while it is in execve(2). */
  private static ProcessHandle awaitWatchdogShell(Path directory) {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                ProcessHandle.current()
                    .children()
                    .filter(
                        child ->
                            child
                                .info()
                                .commandLine()
                                .orElse("")
                                .endsWith("lossmeter-watchdog " + directory))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }
}
