package org.lossmeter.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;
import org.lossmeter.process.Commands;
import org.lossmeter.storage.DiscardedWrites;
import org.lossmeter.storage.PowerSupply;
import org.lossmeter.storage.StorageControl;

/** A mounted volume, on which shell scripts act as servers. Skips the test without FUSE. */
@Timeout(60)
@SuppressWarnings("NullAway.Init") // mountVolume initializes the fields.
@ParameterizedClass
@EnumSource(Volume.WriteMode.class)
abstract class VolumeFixture {
  @Parameter Volume.WriteMode writeMode;
  @TempDir Path directory;
  Path backingDirectory;
  Volume volume;
  StorageControl faults;
  PowerSupply supply;
  private final List<Process> processes = new ArrayList<>();

  @BeforeEach
  void mountVolume() throws IOException {
    assumeThatCode(() -> VolumeProbe.checkMachine(true)).doesNotThrowAnyException();
    backingDirectory = Files.createDirectory(directory.resolve("with space"));
    faults = new StorageControl(directory);
    supply = new PowerSupply(directory);
    mountVolume(writeMode);
  }

  void mountVolume(Volume.WriteMode mode) throws IOException {
    if (volume != null) {
      volume.close();
    }
    volume =
        Volume.mountDirectory(
            backingDirectory,
            backingDirectory,
            new Volume.Controls(directory, directory, 1, mode, ""),
            UnaryOperator.identity());
  }

  @AfterEach
  void closeVolume() {
    processes.forEach(Process::destroyForcibly);
    if (volume != null) {
      volume.close();
    }
  }

  /** Returns the output of {@code script}, or throws with it. */
  String runScript(String script) throws IOException {
    return Commands.runProcess(createBuilder(script), script);
  }

  Process startScript(String script) throws IOException {
    Process process = createBuilder(script).redirectErrorStream(true).start();
    processes.add(process);
    return process;
  }

  /** Returns once a fault holds the sync with which {@code script} ends. */
  Process startHeldSync(String script) throws IOException {
    long countBefore = faults.getAffectedCount();
    Process process = startScript(script);
    await().until(() -> faults.getAffectedCount() > countBefore);
    assertThat(process.isAlive()).isTrue();
    return process;
  }

  String listOpenFiles() throws IOException {
    Path descriptors = Path.of("/proc/" + volume.getProcessId() + "/fd");
    return Commands.runProcess(
        new ProcessBuilder("sh", "-c", "ls -l \"$0\" || true", descriptors.toString()), "ls");
  }

  DiscardedWrites cutPower() throws IOException {
    processes.forEach(Process::destroyForcibly);
    return volume.discardUnsyncedWrites(OptionalLong.empty());
  }

  private ProcessBuilder createBuilder(String script) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
            volume.wrapCommand(
                List.of("sh", "-ec", "cd \"$0\"\n" + script, backingDirectory.toString())));
    builder.environment().put("LC_ALL", "C");
    return builder;
  }
}
