package org.lossmeter.agent.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Kills registered processes when the agent dies. It covers what the parent-death signal does not:
 * the children of a child, and a server that changes its user ID.
 *
 * <p>The watchdog is a shell that blocks on a pipe from the agent. Registrations are files, so the
 * next agent finishes the job if the watchdog was killed too. Thread-safe.
 */
public final class OrphanWatchdog implements AutoCloseable {
  private final Path directory;
  private final String bootId;
  private final Map<ProcessHandle, Path> registrations = new HashMap<>();
  private @Nullable Process watchdog;

  /** Kills the processes that an earlier agent registered in {@code directory}. */
  public OrphanWatchdog(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
    if (!PathUtils.isEmptyDirectory(directory)) {
      triggerWatchdog(startWatchdog());
    }
  }

  synchronized void registerProcess(ProcessHandle handle) throws IOException {
    if (watchdog == null || !watchdog.isAlive()) {
      watchdog = startWatchdog();
    }
    Optional<ProcessStat> stat = ProcessStat.readProcess(handle);
    if (stat.isPresent()) {
      Path file = directory.resolve(bootId + "." + handle.pid() + "." + stat.get().startTicks());
      registrations.put(handle, Files.write(file, new byte[0]));
    }
  }

  synchronized void unregisterProcess(ProcessHandle handle) throws IOException {
    Path file = registrations.remove(handle);
    if (file != null) {
      Files.deleteIfExists(file);
    }
  }

  /** Kills the processes that are still registered. */
  @Override
  public synchronized void close() throws IOException {
    if (watchdog != null) {
      triggerWatchdog(watchdog);
    }
  }

  private Process startWatchdog() throws IOException {
    String script =
        IOUtils.resourceToString(
            "/org/lossmeter/agent/process/kill-orphans.sh", StandardCharsets.UTF_8);
    // The environment keeps the script's text out of process listings.
    ProcessBuilder builder =
        new ProcessBuilder(
            "setsid", "sh", "-c", "eval \"$SCRIPT\"", "lossmeter-watchdog", directory.toString());
    builder.environment().put("SCRIPT", script);
    return builder.redirectOutput(Redirect.DISCARD).redirectError(Redirect.DISCARD).start();
  }

  private static void triggerWatchdog(Process process) throws IOException {
    process.getOutputStream().close();
    process.onExit().join();
  }
}
