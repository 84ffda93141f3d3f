package org.lossmeter.agent.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.lossmeter.settings.Signal;
import org.lossmeter.storage.PowerSupply;
import org.lossmeter.storage.StorageControl;
import org.lossmeter.volume.Volume;
import org.lossmeter.volume.VolumeProbe;

class OsProcessesTest {
  private static final String SERVER_SCRIPT =
      """
      import os, sys, threading, time
      threading.Thread(target=time.sleep, args=(300,)).start()
      os.write(os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY | os.O_DSYNC), b"record")
      """;

  /** Exits at the end of its input. The exit closes a file, which is a request to the volume. */
  private static final String EXITING_SCRIPT =
      """
      import os, sys
      os.open(sys.argv[1], os.O_CREAT | os.O_WRONLY)
      print("opened", flush=True)
      sys.stdin.readline()
      os._exit(0)
      """;

  @ParameterizedTest
  @CsvSource({
    "R (running), 0000000000040000, false",
    "R (running), 0000000000000100, false",
    "R (running), 0000000000000001, true",
    "S (sleeping), 0000000000000000, true",
    "T (stopped), 0000000000000000, false"
  })
  void runnableThreadWithAPendingStopCountsAsStopped(
      String state, String pendingSignals, boolean expected) {
    String status = "Name:\tserver\nState:\t" + state + "\nSigPnd:\t" + pendingSignals + "\n";

    assertThat(OsProcesses.mayRunInUserSpace(status)).isEqualTo(expected);
  }

  @Test
  void stopReachesEveryThreadWhileTheMainThreadWaitsForItsDisk(@TempDir Path directory)
      throws IOException {
    assumeThatCode(() -> VolumeProbe.checkMachine(false)).doesNotThrowAnyException();
    Path files = Files.createDirectory(directory.resolve("files"));
    StorageControl faults = new StorageControl(directory);
    faults.setStalled(true);
    try (Volume volume =
        Volume.mountDirectory(
            files, files, new Volume.Controls(directory, directory, 1), UnaryOperator.identity())) {
      List<String> command = List.of("python3", "-c", SERVER_SCRIPT, files + "/log");
      Process server = new ProcessBuilder(volume.wrapCommand(command)).start();
      try {
        await().forever().until(() -> faults.getAffectedCount() > 0 || !server.isAlive());

        OsProcesses.sendSignal(Signal.STOP, List.of(server.toHandle()));

        assertThat(ProcessStat.readThreads(server.toHandle()))
            .hasSize(2)
            .anyMatch(ProcessStat::isStopped);
      } finally {
        server.destroyForcibly();
      }
    }
  }

  /** The kernel drops every signal to such a process, and lists it as sleeping. */
  @Test
  void stopSucceedsWhileAnExitWaitsForADiskWithoutPower(@TempDir Path directory)
      throws IOException {
    assumeThatCode(() -> VolumeProbe.checkMachine(false)).doesNotThrowAnyException();
    Path files = Files.createDirectory(directory.resolve("files"));
    try (Volume volume =
        Volume.mountDirectory(
            files, files, new Volume.Controls(directory, directory, 1), UnaryOperator.identity())) {
      List<String> command = List.of("python3", "-c", EXITING_SCRIPT, files + "/log");
      Process server = new ProcessBuilder(volume.wrapCommand(command)).start();
      try {
        assertThat(server.inputReader(StandardCharsets.UTF_8).readLine()).isEqualTo("opened");
        new PowerSupply(directory).setPower(List.of(1), false);
        server.getOutputStream().close();
        Path commandLine = ProcessStat.getDirectory(server.toHandle()).resolve("cmdline");
        await().forever().until(() -> Files.readAllBytes(commandLine).length == 0);

        assertThatCode(() -> OsProcesses.sendSignal(Signal.STOP, List.of(server.toHandle())))
            .doesNotThrowAnyException();

        assertThat(server.isAlive()).as("the exit waits for the disk").isTrue();
      } finally {
        server.destroyForcibly();
      }
    }
  }
}
