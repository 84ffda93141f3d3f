package org.lossmeter.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CaptureDirectoryTest {
  /** Prints the path of a new file, and runs until its standard input ends. */
  static final class OwnerMain {
    private OwnerMain() {}

    public static void main(String[] arguments) throws IOException {
      System.out.println(Files.createFile(CaptureDirectory.createSubdirectory().resolve("file")));
      System.in.readAllBytes();
    }
  }

  @Test
  void directoryIsDeletedOnlyOnceItsProcessIsDead() throws Exception {
    Path ownDirectory = CaptureDirectory.createSubdirectory();
    ownDirectory.toFile().deleteOnExit();
    CaptureDirectory.deleteAbandonedDirectories();
    Process owner =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                "-cp",
                System.getProperty("java.class.path"),
                OwnerMain.class.getName())
            .start();
    Path file;
    try {
      file = Path.of(owner.inputReader().readLine());
      CaptureDirectory.deleteAbandonedDirectories();
      assertThat(file).exists();
    } finally {
      owner.destroyForcibly().waitFor();
    }

    // Another process may hold the lock while it deletes the directory.
    await()
        .untilAsserted(
            () -> {
              CaptureDirectory.deleteAbandonedDirectories();
              assertThat(file.resolveSibling("..").normalize()).doesNotExist();
            });
    assertThat(ownDirectory).exists();
  }
}
