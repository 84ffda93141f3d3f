package org.lossmeter.volume;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import org.lossmeter.process.Libc;

/** Finds out whether volumes work on this machine, by mounting one. Thread-safe. */
public final class VolumeProbe {
  /** Null until a mount has succeeded. */
  private static @Nullable Boolean parksThreads;

  private VolumeProbe() {}

  /**
   * Throws with the missing requirement, as text that follows "needs".
   *
   * @param delaysSyncs whether the volume must also stall or delay syncs
   */
  public static synchronized void checkMachine(boolean delaysSyncs) throws IOException {
    if (parksThreads == null) {
      try {
        parksThreads = mountAndParkThread();
      } catch (IOException e) {
        throw new IOException(
            "FUSE: access to /dev/fuse, util-linux 2.35, and unprivileged user namespaces or"
                + " CAP_SYS_ADMIN ("
                + e.getMessage()
                + ")",
            e);
      }
    }
    if (delaysSyncs && !parksThreads) {
      throw new IOException(
          "ptrace(2) of the servers: kernel.yama.ptrace_scope below 3 and, as root, CAP_SYS_PTRACE");
    }
  }

  private static boolean mountAndParkThread() throws IOException {
    Path directory = Files.createTempDirectory("lossmeter-volume");
    Path backingDirectory = Files.createDirectory(directory.resolve("files"));
    try (Volume volume =
        Volume.mountDirectory(
            backingDirectory,
            backingDirectory,
            new Volume.Controls(directory, directory, 1),
            UnaryOperator.identity())) {
      Files.writeString(volume.getLocalPath().resolve("probe"), "probe");
      List<String> command = new ArrayList<>();
      if (Libc.geteuid() == 0) {
        // Like a server, the probe then belongs to another user.
        command.addAll(List.of("setpriv", "--reuid=65534"));
      }
      command.addAll(List.of("sh", "-c", "echo; read -r _"));
      Process probe = new ProcessBuilder(volume.wrapCommand(command)).start();
      try {
        if (probe.getInputStream().read() < 0) {
          throw new IOException("nsenter failed: " + probe.errorReader().readLine());
        }
        return volume.canParkThreads(probe);
      } finally {
        probe.destroyForcibly();
      }
    } finally {
      IoUtil.delete(directory.toFile(), /* ignoreFailures= */ true);
    }
  }
}
