package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.lossmeter.process.Libc;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.volume.Volume;

/** Needs root, and is skipped without it. */
class ServerDirectoryTest {
  @TempDir Path privateParent;
  private final List<ServerDirectory> directories = new ArrayList<>();

  @BeforeEach
  void requireMountPrivilege() {
    TrialSettings settings = SettingsLoader.load(null, List.of("fault.type=power-cut"), 2);
    assumeThat(Libc.geteuid()).isZero();
    assumeThatCode(() -> ServerFaults.checkMachine(settings)).doesNotThrowAnyException();
  }

  @AfterEach
  void detachDirectories() throws IOException {
    for (ServerDirectory directory : directories) {
      directory.detachDirectory();
    }
  }

  @Test
  void runsProgramsUnprivilegedBelowPrivateParent() throws IOException {
    ServerDirectory directory = attachDirectory("with space", false);
    directory.writeFile("input", "content");

    assertThat(directory.runProgram(List.of("id", "-u"))).isEqualTo("65534");
    assertThat(directory.runProgram(List.of("setpriv", "--dump")))
        .contains("Parent death signal: KILL");
    directory.runProgram(List.of("cp", directory.resolveServerPath("input"), "output"));
    assertThat(privateParent.resolve("with space/output")).hasContent("content");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(privateParent)))
        .isEqualTo("rwx------");
  }

  @Test
  void powerCutBelowAPrivateParentKeepsExactlyTheSyncedBytes() throws IOException {
    ServerDirectory directory = attachDirectory("with space", true);
    directory.writeFile("log", "synced");
    directory.runProgram(
        List.of("sh", "-c", "echo unsynced >>\"$0\"", directory.resolveServerPath("log")));

    directory.discardUnsyncedWrites(OptionalLong.empty());

    assertThat(directory.runProgram(List.of("cat", "log"))).isEqualTo("synced");
    directory.detachDirectory();
    assertThat(privateParent.resolve("with space/log")).hasContent("synced");
  }

  /** ipcmk stands for a server that dies before its lock file names the segment. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void segmentEndsWithAServerThatDiesDuringItsStart(boolean onVolume) throws IOException {
    List<String> server =
        attachDirectory("server", onVolume).wrapCommand(List.of("ipcmk", "--shmem", "56"));
    Process process = new ProcessBuilder(server).start();
    String segmentId = process.inputReader().readLine().replaceAll("\\D", "");
    assertThat(process.onExit().join().exitValue()).isZero();

    boolean leaked =
        Files.readAllLines(Path.of("/proc/sysvipc/shm")).stream()
            .anyMatch(
                line ->
                    line.matches(
                        " *\\S+ +%s +\\d+ +56 +%s .*".formatted(segmentId, process.pid())));
    if (leaked) {
      ServerPrograms.runProgram(List.of("ipcrm", "--shmem-id", segmentId));
    }
    assertThat(leaked).isFalse();
  }

  private ServerDirectory attachDirectory(String name, boolean onVolume) throws IOException {
    ServerDirectory directory =
        new ServerDirectory(privateParent.resolve(name), onVolume ? this::mountVolume : null);
    directories.add(directory);
    directory.attachDirectory();
    return directory;
  }

  private Volume mountVolume(Path backingDirectory, Path mountPoint) throws IOException {
    return Volume.mountDirectory(
        backingDirectory,
        mountPoint,
        new Volume.Controls(privateParent, privateParent, 1),
        UnaryOperator.identity());
  }
}
