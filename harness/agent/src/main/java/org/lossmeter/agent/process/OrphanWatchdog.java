package org.lossmeter.agent.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Polling;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.Signal;

/**
 * Kills registered processes when the agent dies. It covers what the parent-death signal does not:
 * the children of a child, and a server that changes its user ID.
 *
 * <p>The watchdog is a shell that blocks on a pipe from the agent. Registrations are files, so the
 * next agent finishes the job if the watchdog was killed too. Thread-safe.
 */
public final class OrphanWatchdog implements AutoCloseable {
  /** Starts the name of the file that identifies the agent. The script skips hidden files. */
  private static final String OWNER_PREFIX = ".owner.";

  /** A killed agent releases the lock of its data directory just before it has exited. */
  private static final Duration OWNER_EXIT_TIMEOUT = Duration.ofSeconds(2);

  private final Path directory;
  private final String bootId;
  private final Map<ProcessHandle, Path> registrations = new HashMap<>();
  private @Nullable Process watchdog;

  /**
   * Kills the processes that an earlier agent registered in {@code directory}.
   *
   * @throws UsageException if that agent still runs, so that {@code directory} is a copy
   */
  public OrphanWatchdog(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    bootId = Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id")).get(0);
    if (!PathUtils.isEmptyDirectory(directory)) {
      for (Path ownerFile : listOwnerFiles()) {
        requireOwnerExited(ownerFile);
        Files.delete(ownerFile);
      }
      triggerWatchdog(startWatchdog());
    }
  }

  /** Registers every process that has or will inherit {@code tag}. */
  synchronized void registerTag(TreeTag tag) throws IOException {
    ensureWatchdog();
    Files.write(resolveTag(tag), new byte[0]);
  }

  synchronized void unregisterTag(TreeTag tag) throws IOException {
    Files.deleteIfExists(resolveTag(tag));
  }

  synchronized void registerProcess(ProcessHandle handle) throws IOException {
    ensureWatchdog();
    Optional<String> identity = findIdentity(handle);
    if (identity.isPresent()) {
      registrations.put(handle, Files.write(directory.resolve(identity.get()), new byte[0]));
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
      for (Path ownerFile : listOwnerFiles()) {
        Files.delete(ownerFile);
      }
    }
  }

  private Path resolveTag(TreeTag tag) {
    return directory.resolve("tag-" + tag.value());
  }

  private void ensureWatchdog() throws IOException {
    if (watchdog == null || !watchdog.isAlive()) {
      String owner = findIdentity(ProcessHandle.current()).orElseThrow();
      Files.write(directory.resolve(OWNER_PREFIX + owner), new byte[0]);
      watchdog = startWatchdog();
    }
  }

  /** Returns the boot ID, PID and start time of a process that has not exited. */
  private Optional<String> findIdentity(ProcessHandle handle) {
    return ProcessStat.readProcess(handle)
        .filter(stat -> !stat.hasExited())
        .map(stat -> bootId + "." + handle.pid() + "." + stat.startTicks());
  }

  private List<Path> listOwnerFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith(OWNER_PREFIX)).toList();
    } catch (NoSuchFileException deleted) {
      return List.of();
    }
  }

  private void requireOwnerExited(Path ownerFile) throws IOException {
    String identity = ownerFile.getFileName().toString().substring(OWNER_PREFIX.length());
    long pid = Long.parseLong(identity.split("\\.", -1)[1]);
    if (!Polling.waitUntil(
        OWNER_EXIT_TIMEOUT,
        () -> !ProcessHandle.of(pid).flatMap(this::findIdentity).equals(Optional.of(identity)))) {
      throw new UsageException(
          "%s is a copy from the agent with PID %d, which still runs. Use the original, or wait until that agent has exited."
              .formatted(directory, pid));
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
    // A stopped shell would never read the end of its input.
    if (OsProcesses.isStopped(process.toHandle())) {
      OsProcesses.sendSignal(Signal.CONT, List.of(process.toHandle()));
    }
    process.onExit().join();
  }
}
