package org.lossmeter.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.awaitility.Awaitility.await;

import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.storage.PowerSupply;
import org.lossmeter.storage.StorageControl;

@Timeout(60)
class AgentKillTest {
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void killDuringAStallLeavesNoProcessAndNoMount(
      boolean powered, boolean killsAllProcesses, @TempDir Path directory) throws IOException {
    assumeThatCode(() -> VolumeProbe.checkMachine(true)).doesNotThrowAnyException();
    StorageControl faults = new StorageControl(directory);
    faults.setStalled(true);
    Process agent =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                AgentKillTest.class.getName(),
                directory.toString())
            .start();
    List<ProcessHandle> processes = new ArrayList<>(List.of(agent.toHandle()));
    try {
      await().forever().until(() -> faults.getAffectedCount() == 2);
      processes.addAll(agent.descendants().toList());
      assertThat(processes).hasSize(4);
      await().until(() -> Files.exists(directory.resolve("files/own")));
      new PowerSupply(directory).setPower(List.of(1), powered);
    } finally {
      (killsAllProcesses ? processes : List.of(agent.toHandle()))
          .forEach(ProcessHandle::destroyForcibly);
    }

    await().until(() -> processes.stream().allMatch(AgentKillTest::hasExited));
    assertThat(Files.readString(Path.of("/proc/self/mounts"))).doesNotContain(directory.toString());
  }

  /** The agent: it mounts a volume, starts two servers that sync, and uses the volume itself. */
  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Path files = Files.createDirectory(directory.resolve("files"));
    Volume volume =
        Volume.mountDirectory(
            files, files, new Volume.Controls(directory, directory, 1), UnaryOperator.identity());
    Path ownFile = volume.getLocalPath().resolve("own");
    for (String option : List.of("conv=fsync", "oflag=dsync")) {
      String output = "of=" + files.resolve(option);
      new ProcessBuilder(
              volume.wrapCommand(List.of("dd", "if=/dev/zero", "count=1", output, option)))
          .start();
    }
    // The exit closes this file, and so waits for the writeback of its dirty page.
    FileOutputStream openFile = new FileOutputStream(ownFile + "-open");
    BlockingTasks.runAsync(
        () -> {
          while (true) {
            openFile.write(0);
          }
        });
    while (true) {
      Files.writeString(ownFile, "content");
    }
  }

  /** A container's first process may never reap an orphan. */
  private static boolean hasExited(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException e) {
      return true;
    }
  }
}
