package org.lossmeter.agent.process;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Polling;
import org.lossmeter.process.Commands;
import org.lossmeter.process.Libc;
import org.lossmeter.settings.Signal;

/**
 * Signals and measures Linux processes. A handle carries the start time, which is compared before
 * each use of its PID.
 */
public final class OsProcesses {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);

  /** A process that has not stopped after this long gets a signal for each thread. */
  private static final Duration THREAD_SIGNAL_DELAY = Duration.ofMillis(20);

  private static final long STOPPING_SIGNALS = 1L << (Libc.SIGSTOP - 1) | 1L << (Libc.SIGKILL - 1);

  private OsProcesses() {}

  /**
   * Sends {@code signal} to the live ones among {@code handles}. For SIGSTOP, waits until none of
   * their threads can execute another instruction.
   */
  public static void sendSignal(Signal signal, List<ProcessHandle> handles) throws IOException {
    switch (signal) {
      case KILL -> handles.forEach(ProcessHandle::destroyForcibly);
      case TERM -> handles.forEach(ProcessHandle::destroy);
      case CONT -> runKillCommand(signal.name(), handles);
      case STOP -> {
        runKillCommand(signal.name(), handles);
        if (!waitForThreads(handles, ProcessStat::isSuspended, THREAD_SIGNAL_DELAY)
            && !stopEachThread(handles)) {
          throw new IOException(
              "the processes "
                  + handles
                  + " did not stop within "
                  + Durations.format(STOP_TIMEOUT));
        }
      }
    }
  }

  /**
   * The kernel may give a process's SIGSTOP to a thread that waits for its disk, and the other
   * threads then go on running. Returns whether all have stopped.
   */
  private static boolean stopEachThread(List<ProcessHandle> handles) throws IOException {
    for (ProcessHandle handle : handles) {
      if (!ProcessStat.readThreads(handle).stream().allMatch(ProcessStat::isSuspended)) {
        signalThreads(handle);
      }
    }
    if (waitForThreads(handles, ProcessStat::isSuspended, STOP_TIMEOUT)) {
      return true;
    }
    handles.forEach(OsProcesses::signalThreads);
    return handles.stream()
        .flatMap(handle -> ProcessStat.listThreadDirectories(handle).stream())
        .filter(
            thread -> ProcessStat.readDirectory(thread).filter(ProcessStat::isSuspended).isEmpty())
        .map(OsProcesses::readStatus)
        .noneMatch(OsProcesses::mayRunInUserSpace);
  }

  private static void signalThreads(ProcessHandle handle) {
    for (Path thread : ProcessStat.listThreadDirectories(handle)) {
      Libc.signalThread(
          handle.pid(), Long.parseLong(thread.getFileName().toString()), Libc.SIGSTOP);
    }
  }

  /**
   * A thread that waits for a core, or that the kernel throttles for its dirty pages, is runnable.
   * With a SIGSTOP or SIGKILL of its own pending, it still stops before its next instruction.
   */
  static boolean mayRunInUserSpace(String threadStatus) {
    long pendingSignals = Long.parseUnsignedLong(findField(threadStatus, "SigPnd").orElse("0"), 16);
    return findField(threadStatus, "State").orElse("").matches("[RS] .*")
        && (pendingSignals & STOPPING_SIGNALS) == 0;
  }

  static void sendInterrupt(List<ProcessHandle> handles) throws IOException {
    runKillCommand("INT", handles);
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

  /** Returns the main thread's context switch count, which changes with each new stop. */
  static String readSwitchCount(ProcessHandle handle) {
    return findSwitchCount(readStatus(ProcessStat.getDirectory(handle)));
  }

  private static String findSwitchCount(String status) {
    return findField(status, "voluntary_ctxt_switches").orElse("");
  }

  public static boolean isStopped(ProcessHandle handle) {
    return ProcessStat.readProcess(handle).filter(ProcessStat::isStopped).isPresent();
  }

  /** Returns whether the process has PID 1 in its own PID namespace. */
  static boolean isNamespaceInit(ProcessHandle handle) {
    return findField(readStatus(ProcessStat.getDirectory(handle)), "NSpid")
        .orElse("")
        .matches("(.*\\s)?1");
  }

  /** Excludes the process's children. Returns 0 for a process that is gone. */
  public static long readCpuNanos(ProcessHandle handle) {
    return ProcessStat.readProcess(handle).map(ProcessStat::cpuNanos).orElse(0L);
  }

  /** Returns 0 for a process that is gone. */
  public static long readPeakResidentBytes(ProcessHandle handle) {
    return findField(readStatus(ProcessStat.getDirectory(handle)), "VmHWM")
        .map(value -> 1024 * Long.parseLong(value.replace(" kB", "")))
        .orElse(0L);
  }

  /** Returns the PID of {@code handle} in its innermost PID namespace; empty if it has exited. */
  static Optional<String> findNamespacePid(ProcessHandle handle) {
    return findField(readStatus(ProcessStat.getDirectory(handle)), "NSpid")
        .map(pids -> pids.substring(pids.lastIndexOf('\t') + 1));
  }

  /** Returns the text of proc_pid_status(5); empty if the task is gone. */
  private static String readStatus(Path directory) {
    return ProcessStat.readFile(directory.resolve("status")).orElse("");
  }

  private static Optional<String> findField(String status, String name) {
    int index = status.indexOf("\n" + name + ":");
    return index < 0
        ? Optional.empty()
        : Optional.of(
            status
                .substring(status.indexOf(':', index) + 1, status.indexOf('\n', index + 1))
                .strip());
  }

  /** Java has no API for SIGSTOP and SIGCONT. A process may exit meanwhile, which is no error. */
  private static void runKillCommand(String signalName, List<ProcessHandle> handles)
      throws IOException {
    List<String> pids =
        handles.stream()
            .filter(ProcessHandle::isAlive)
            .map(handle -> Long.toString(handle.pid()))
            .toList();
    if (!pids.isEmpty()) {
      List<String> command =
          new ArrayList<>(List.of("sh", "-c", "kill -s \"$@\" || true", "sh", signalName));
      command.addAll(pids);
      Commands.runCommand(command, Map.of());
    }
  }
}
