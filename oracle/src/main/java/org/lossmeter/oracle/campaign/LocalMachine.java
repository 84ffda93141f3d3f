package org.lossmeter.oracle.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.Libc;
import org.lossmeter.oracle.check.Launcher;

/** An agent on loopback and its processes, which stand for one machine. Not thread-safe. */
final class LocalMachine implements AutoCloseable {
  private static final Pattern LISTEN_ADDRESS =
      Pattern.compile("listens on (127\\.0\\.0\\.1:\\d+)\\.");

  /** The processes keep writing while the file system shrinks. */
  private static final long SPARE_BYTES = 16 << 20;

  private final Launcher launcher;
  private final Path directory;
  private final Path dataDirectory;
  private String address = "127.0.0.1:0";
  private @Nullable LossmeterProcess agent;
  private boolean mounted;

  LocalMachine(Launcher launcher, Path directory) throws IOException {
    this.launcher = launcher;
    this.directory = directory;
    dataDirectory = Files.createDirectories(directory.resolve("data")).toAbsolutePath();
  }

  String getAddress() {
    return address;
  }

  boolean hostsProcess(ProcessHandle process) {
    return agent != null && agent.isAncestorOf(process);
  }

  /** Gives the machine a file system that {@link #fillDisk} can fill. Needs root. */
  void mountDisk() throws IOException {
    runScript("mount -t tmpfs -o size=4g tmpfs \"$0\"");
    mounted = true;
  }

  void fillDisk() throws IOException {
    var disk = Files.getFileStore(dataDirectory);
    long size = disk.getTotalSpace() - disk.getUsableSpace() + SPARE_BYTES;
    runScript("mount -o remount,size=" + size + " \"$0\" && ! head -c 1G /dev/zero >\"$0/filler\"");
  }

  /** A restarted agent keeps its address. */
  void startAgent() throws IOException, InterruptedException {
    LossmeterProcess started =
        new LossmeterProcess(
            launcher.createCommand(
                "agent", "--data-directory", dataDirectory.toString(), "--listen", address),
            directory,
            1);
    agent = started;
    started.waitUntil(
        "the agent's address",
        () -> {
          Matcher matcher = LISTEN_ADDRESS.matcher(started.readRecentOutput());
          boolean found = matcher.find();
          address = found ? matcher.group(1) : address;
          return found;
        });
  }

  void killProcesses() throws IOException, InterruptedException {
    sendSignal(Libc.SIGKILL);
    if (agent != null) {
      agent.awaitExitCode();
    }
  }

  /** Sends {@code signal} to the agent and all its processes. */
  void sendSignal(int signal) {
    if (agent != null) {
      OutsideFault.sendSignal(agent.listProcesses(), signal);
    }
  }

  @Override
  public void close() throws IOException {
    sendSignal(Libc.SIGKILL);
    if (mounted) {
      runScript("umount --lazy \"$0\"");
    }
  }

  /** {@code $0} in {@code script} is the data directory. */
  private void runScript(String script) throws IOException {
    Path log = directory.resolve("disk.log");
    Process shell =
        new ProcessBuilder("sh", "-c", script, dataDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (shell.onExit().join().exitValue() != 0) {
      throw new IOException(script + " failed: " + Files.readString(log));
    }
  }
}
