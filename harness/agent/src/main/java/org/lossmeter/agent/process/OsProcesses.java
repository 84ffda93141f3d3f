package org.lossmeter.agent.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Polling;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.Signal;

/**
 * Signals and measures Linux processes. A handle carries the start time, which is compared before
 * each use of its PID.
 */
public final class OsProcesses {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  /** Longer than one operation of a working disk. */
  private static final Duration MIN_BLOCKED_DURATION = Duration.ofMillis(50);

  private OsProcesses() {}

  /**
   * Sends {@code signal} to the live ones among {@code handles}. For SIGSTOP, waits until none of
   * their threads can execute another instruction.
   */
  public static void sendSignal(Signal signal, List<ProcessHandle> handles) throws IOException {
    switch (signal) {
      case KILL -> handles.forEach(ProcessHandle::destroyForcibly);
      case TERM -> handles.forEach(ProcessHandle::destroy);
      case CONT -> runKillCommand(signal, handles);
      case STOP -> {
        runKillCommand(signal, handles);
        if (!waitForThreads(handles, ProcessStat::isSuspended, STOP_TIMEOUT)) {
          throw new IOException(
              "the processes "
                  + handles
                  + " did not stop within "
                  + Durations.format(STOP_TIMEOUT));
        }
      }
    }
  }

  /** Returns whether all threads of {@code handles} met {@code condition} within the timeout. */
  static boolean waitForThreads(
      Collection<ProcessHandle> handles, Predicate<ProcessStat> condition, Duration timeout)
      throws IOException {
    return Polling.waitUntil(
        timeout,
        () ->
            handles.stream()
                .flatMap(handle -> ProcessStat.readThreads(handle).stream())
                .allMatch(condition));
  }

  /**
   * Returns how many threads of {@code handles} stay in one uninterruptible sleep for {@link
   * #MIN_BLOCKED_DURATION}.
   */
  static int countBlockedThreads(List<ProcessHandle> handles) throws IOException {
    Set<Map.Entry<Path, String>> blocked = readUninterruptibleThreads(handles).entrySet();
    Polling.waitUntil(
        MIN_BLOCKED_DURATION,
        () -> {
          blocked.retainAll(readUninterruptibleThreads(handles).entrySet());
          return blocked.isEmpty();
        });
    return blocked.size();
  }

  /** Returns the context switch count of each thread in state D. It changes if the thread runs. */
  private static Map<Path, String> readUninterruptibleThreads(List<ProcessHandle> handles) {
    Map<Path, String> switchCounts = new HashMap<>();
    for (ProcessHandle handle : handles) {
      for (Path thread : ProcessStat.listThreadDirectories(handle)) {
        Map<String, String> status = readStatus(thread);
        if (status.getOrDefault("State:", "").equals("D")) {
          switchCounts.put(thread, status.getOrDefault("voluntary_ctxt_switches:", ""));
        }
      }
    }
    return switchCounts;
  }

  public static boolean isStopped(ProcessHandle handle) {
    return ProcessStat.readProcess(handle).filter(ProcessStat::isStopped).isPresent();
  }

  /** Returns whether the process has PID 1 in its own PID namespace. */
  static boolean isNamespaceInit(ProcessHandle handle) {
    return readStatusLines(ProcessStat.getDirectory(handle)).stream()
        .anyMatch(line -> line.matches("NSpid:.*\\s1"));
  }

  /** Excludes the process's children. Returns 0 for a process that is gone. */
  public static long readCpuNanos(ProcessHandle handle) {
    return ProcessStat.readProcess(handle).map(ProcessStat::cpuNanos).orElse(0L);
  }

  /** Returns 0 for a process that is gone. */
  public static long readPeakResidentBytes(ProcessHandle handle) {
    return 1024
        * Long.parseLong(readStatus(ProcessStat.getDirectory(handle)).getOrDefault("VmHWM:", "0"));
  }

  /** Returns the first word of each field of proc_pid_status(5); empty if the task is gone. */
  private static Map<String, String> readStatus(Path directory) {
    return readStatusLines(directory).stream()
        .map(line -> line.split("\\s+", 3))
        .filter(words -> words.length > 1)
        .collect(Collectors.toMap(words -> words[0], words -> words[1], (first, last) -> last));
  }

  private static List<String> readStatusLines(Path directory) {
    try {
      return Files.readAllLines(directory.resolve("status"), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return List.of();
    }
  }

  /** Java has no API for SIGSTOP and SIGCONT. A process may exit meanwhile, which is no error. */
  private static void runKillCommand(Signal signal, List<ProcessHandle> handles)
      throws IOException {
    List<String> pids =
        handles.stream()
            .filter(ProcessHandle::isAlive)
            .map(handle -> Long.toString(handle.pid()))
            .toList();
    if (!pids.isEmpty()) {
      List<String> command =
          new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\" || true", "sh", signal.name()));
      command.addAll(pids);
      Commands.runCommand(command, Map.of());
    }
  }
}
