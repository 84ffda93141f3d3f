package org.lossmeter.adapters.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.lossmeter.common.KnownIssue;
import org.lossmeter.settings.SettingsLoader;
import org.lossmeter.settings.TrialSettings;

/** Needs the privilege to mount, and is skipped without it. */
class ServerDirectoryTest {
  @TempDir Path privateParent;
  private final List<ServerDirectory> directories = new ArrayList<>();

  @BeforeEach
  void requireMountPrivilege() {
    TrialSettings settings = SettingsLoader.load(null, List.of("fault.type=power-cut"), 2);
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
    ServerDirectory directory = attachDirectory("with space", null);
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
  void powerCutKeepsExactlyTheSyncedBytes() throws IOException {
    ServerDirectory directory = attachDirectory("server", createNestedImage("with space.ext4"));
    directory.writeFile("log", "synced");
    Files.writeString(directory.resolveLocalPath("log"), " unsynced", StandardOpenOption.APPEND);

    directory.cutPower();
    directory.attachDirectory();

    assertThat(directory.resolveLocalPath("log")).hasContent("synced");
  }

  /** A direct write leaves a block where a running fsync does: on the device, but not flushed. */
  @Test
  void powerCutDiscardsABlockThatTheDeviceHasNotFlushed() throws IOException {
    ServerDirectory directory = attachDirectory("server", createNestedImage("server.ext4"));
    String flushed = "f".repeat(4096);
    directory.writeFile("log", flushed);
    directory.runProgram(
        List.of(
            "dd", "if=/dev/zero", "of=log", "bs=4096", "count=1", "oflag=direct", "conv=notrunc"));

    directory.cutPower();
    directory.attachDirectory();

    assertThat(directory.resolveLocalPath("log")).hasContent(flushed);
  }

  @Test
  void powerCutDiscardsAWriteWhoseSyncIsStalled() throws Exception {
    ServerDirectory directory = attachDirectory("server", createNestedImage("server.ext4"));
    directory.writeFile("log", "synced");
    directory.setStalled(true);
    List<String> command = List.of("sh", "-c", "echo unsynced >>log && echo written && sync log");
    Process writer = new ProcessBuilder(directory.wrapCommand(command)).start();
    assertThat(writer.inputReader().readLine()).isEqualTo("written");
    assertThat(writer.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();

    directory.cutPower();
    directory.attachDirectory();

    assertThat(writer.waitFor()).isNotZero();
    assertThat(directory.resolveLocalPath("log")).hasContent("synced");
  }

  @Test
  void stallBlocksWritesUntilItEnds() throws Exception {
    ServerDirectory directory = attachDirectory("server", createImage("server.ext4"));
    directory.setStalled(true);
    Process writer = new ProcessBuilder(directory.wrapCommand(List.of("touch", "file"))).start();
    assertThat(writer.waitFor(500, TimeUnit.MILLISECONDS)).isFalse();

    directory.setStalled(false);

    assertThat(writer.waitFor()).isZero();
  }

  @Test
  void detachingStalledImageFreesItsLoopDevice() throws IOException {
    DiskImage image = createImage("server.ext4");
    List<String> listDevices = List.of("losetup", "--associated", image.file().toString());
    ServerDirectory directory = attachDirectory("server", image);
    directory.setStalled(true);
    assertThat(ServerPrograms.runProgram(listDevices)).contains("/dev/loop");

    directory.detachDirectory();

    await().until(() -> ServerPrograms.runProgram(listDevices).isEmpty());
  }

  /** Only the holder can thaw the image after a kill of the agent's process group. */
  @Test
  void mountHolderLeadsItsOwnProcessGroup() throws IOException {
    ServerDirectory directory = attachDirectory("server", createImage("server.ext4"));
    String holderPid = directory.resolveLocalPath("").getName(1).toString();

    assertThat(Files.readString(Path.of("/proc", holderPid, "status")))
        .containsPattern("NSpgid:\t" + holderPid + "\\s");
  }

  @Test
  void laterAgentThawsAnImageWhoseHolderWasKilled() throws IOException {
    DiskImage image = createNestedImage("server.ext4");
    ServerDirectory directory = attachDirectory("server", image);
    directory.writeFile("log", "synced");
    directory.setStalled(true);
    String holderPid = directory.resolveLocalPath("").getName(1).toString();
    ProcessHandle.of(Long.parseLong(holderPid)).orElseThrow().destroyForcibly();

    image.thawIfAttached();

    assertThat(attachDirectory("server", image).resolveLocalPath("log")).hasContent("synced");
  }

  @Test
  void killOfTheHolderDuringAStallFreesTheLoopDevice() throws IOException {
    DiskImage image = createImage("server.ext4");
    ServerDirectory directory = attachDirectory("server", image);
    directory.setStalled(true);
    String holderPid = directory.resolveLocalPath("").getName(1).toString();

    ProcessHandle.of(Long.parseLong(holderPid)).orElseThrow().destroyForcibly();
    directory.detachDirectory();

    boolean attached = image.isAttached();
    image.thawIfAttached();
    image.awaitDeviceRelease();
    KnownIssue.expectFailure("kill-leaves-image-frozen", () -> assertThat(attached).isFalse());
  }

  /** PostgreSQL's initdb creates System V segments, which would outlive its SIGKILL. */
  @Test
  void setupProgramHasItsOwnIpcNamespace() throws IOException {
    String link = "/proc/self/ns/ipc";

    assertThat(attachDirectory("server", null).runProgram(List.of("readlink", link)))
        .startsWith("ipc:")
        .isNotEqualTo(Files.readSymbolicLink(Path.of(link)).toString());
  }

  @Test
  void refusesToShutDownAnotherFilesystem() throws IOException {
    ServerDirectory otherDirectory = attachDirectory("other", createImage("other.ext4"));
    DiskImage image = createImage("server.ext4");

    assertThatThrownBy(() -> image.shutDownFilesystem(otherDirectory.resolveLocalPath("")))
        .hasMessageContaining("not backed by");
    assertThatThrownBy(() -> image.verifyDevice(privateParent))
        .hasMessageContaining("not backed by");
    otherDirectory.writeFile("file", "still writable");
  }

  private DiskImage createImage(String name) throws IOException {
    return formatImage(new DiskImage(privateParent.resolve(name), /* nested= */ false));
  }

  private DiskImage createNestedImage(String name) throws IOException {
    return formatImage(new DiskImage(privateParent.resolve(name), /* nested= */ true));
  }

  private static DiskImage formatImage(DiskImage image) throws IOException {
    image.createIfMissing(64 << 20);
    return image;
  }

  private ServerDirectory attachDirectory(String name, @Nullable DiskImage image)
      throws IOException {
    ServerDirectory directory = new ServerDirectory(privateParent.resolve(name), image);
    directories.add(directory);
    directory.attachDirectory();
    return directory;
  }
}
