package org.lossmeter.adapters.server;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.common.IoFutures;

/**
 * A mount in a namespace of its own. A child process holds the namespace until its standard input
 * ends, so the kernel unmounts it even if the agent is killed. It has its own session, so that it
 * survives a kill of the agent's process group.
 */
final class PrivateMount {
  private static final String READY_LINE = "mounted";
  private static final long EXIT_TIMEOUT_SECONDS = 120;

  /**
   * The working directory keeps an image reachable after its nested filesystem has covered it. A
   * frozen image is thawed at the end, because its blocked writers cannot exit.
   */
  private static final String HOLDER_SCRIPT =
      """
      trap '' HUP INT TERM PIPE
      mount --no-mtab -o "$1${4:+,barrier=0}" "$2" "$3" && cd "$3" || exit
      [ -z "$4" ] || mount --no-mtab -o "$1" $4 "$3" || exit
      echo %s
      read -r _
      [ "$1" = bind ] || fsfreeze --unfreeze .
      """
          .formatted(READY_LINE);

  private final Process holder;
  private final Path mountPoint;

  private PrivateMount(Process holder, Path mountPoint) {
    this.holder = holder;
    this.mountPoint = mountPoint;
  }

  static PrivateMount mountDirectory(Path directory, Path mountPoint) throws IOException {
    return startHolder("bind", directory, mountPoint, "");
  }

  /**
   * The image below a nested filesystem sends no flush to the host's disk, which would double the
   * time of an fsync. The host's cache survives an emulated power cut, and a real one ends the
   * attempt.
   */
  static PrivateMount mountImage(DiskImage image, Path mountPoint) throws IOException {
    return startHolder(
        "loop,nosuid,nodev,noinit_itable,errors=continue",
        image.file(),
        mountPoint,
        image.nested() ? DiskImage.DEVICE_FILE_GLOB : "");
  }

  private static PrivateMount startHolder(
      String options, Path source, Path mountPoint, String nestedFileGlob) throws IOException {
    Process holder =
        ServerPrograms.startProgram(
            List.of(
                "setsid",
                "unshare",
                "--mount",
                "--propagation=private",
                "sh",
                "-c",
                HOLDER_SCRIPT,
                "lossmeter-mount",
                options,
                source.toString(),
                mountPoint.toString(),
                nestedFileGlob));
    BufferedReader output = holder.inputReader(StandardCharsets.UTF_8);
    List<String> errorLines = new ArrayList<>();
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.equals(READY_LINE)) {
        return new PrivateMount(holder, mountPoint);
      }
      errorLines.add(line);
    }
    throw new IOException(
        "cannot mount " + source + " on " + mountPoint + ": " + String.join(" ", errorLines));
  }

  /** Returns the path by which this process reaches the mounted directory. */
  Path getLocalPath() throws IOException {
    return Path.of(getHolderDirectory(), "root", mountPoint.toString());
  }

  /** Like {@link #getLocalPath}, for the image below a nested filesystem. */
  Path getImagePath() throws IOException {
    return Path.of(getHolderDirectory(), "cwd");
  }

  /** Returns a command that runs {@code command} in the namespace, with the same PID. */
  List<String> wrapCommand(List<String> command) throws IOException {
    return Stream.concat(
            Stream.of("nsenter", "--mount=" + getHolderDirectory() + "/ns/mnt", "--"),
            command.stream())
        .toList();
  }

  /** Ends the holder. The mount ends with the last process in the namespace. Idempotent. */
  void releaseMount() throws IOException {
    holder.getOutputStream().close();
    IoFutures.awaitResult(holder.onExit().orTimeout(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS));
  }

  private String getHolderDirectory() throws IOException {
    if (!holder.isAlive()) {
      throw new IOException("the process that held the mount on " + mountPoint + " has exited");
    }
    return "/proc/" + holder.pid();
  }
}
