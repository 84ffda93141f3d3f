package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanWatchdogTest {
  private static final int SIGTERM_EXIT_CODE = 143;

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
}
