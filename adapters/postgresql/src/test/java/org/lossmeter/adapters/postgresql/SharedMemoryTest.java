package org.lossmeter.adapters.postgresql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.adapters.server.ServerPrograms;
import org.lossmeter.common.KnownIssue;

class SharedMemoryTest {
  /** ipcmk stands for a server that dies before its lock file names the segment. */
  @Test
  void segmentEndsWithAServerThatDiesDuringItsStart(@TempDir Path directory) throws IOException {
    String output =
        ServerPrograms.runProgram(
            SharedMemory.wrapServerCommand(
                directory.resolve("postmaster.pid").toString(), List.of("ipcmk", "--shmem", "56")));
    String segmentId = output.replaceAll("\\D", "");

    boolean leaked =
        Files.readAllLines(Path.of("/proc/sysvipc/shm")).stream()
            .anyMatch(line -> line.matches(" *\\S+ +" + segmentId + " .*"));
    if (leaked) {
      ServerPrograms.runProgram(List.of("ipcrm", "--shmem-id", segmentId));
    }
    KnownIssue.expectFailure("early-kill-leaks-segment", () -> assertThat(leaked).isFalse());
  }
}
