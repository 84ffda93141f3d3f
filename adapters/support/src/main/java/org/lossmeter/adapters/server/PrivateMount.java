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
 * A bind mount in a namespace of its own. A child process holds the namespace until its standard
 * input ends, so the kernel unmounts it even if the agent is killed.
 */
final class PrivateMount {
  private static final String READY_LINE = "mounted";
  private static final long EXIT_TIMEOUT_SECONDS = 120;
  private static final String HOLDER_SCRIPT =
      "mount --no-mtab --bind \"$1\" \"$2\" && echo " + READY_LINE + " && read -r _";

  private final Process holder;
  private final Path mountPoint;

  private PrivateMount(Process holder, Path mountPoint) {
    this.holder = holder;
    this.mountPoint = mountPoint;
  }

  static PrivateMount mountDirectory(Path source, Path mountPoint) throws IOException {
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
                source.toString(),
                mountPoint.toString()));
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
