package org.lossmeter.agent.process;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The fields of {@code /proc/PID/stat} that the agent uses; see proc_pid_stat(5).
 *
 * @param exiting whether the task has begun its exit, and so never returns to user space
 * @param childCpuNanos the CPU time of the children that have exited and were waited for
 * @param startTicks the start time since boot, which does not depend on the wall clock
 */
record ProcessStat(
    char state, boolean exiting, long cpuNanos, long childCpuNanos, long startTicks) {
  /** False on a kernel without CONFIG_PROC_CHILDREN. */
  static final boolean HAS_CHILD_LISTS = Files.exists(Path.of("/proc/thread-self/children"));

  /** USER_HZ is 100. */
  private static final long NANOS_PER_TICK = 10_000_000;

  private static final long PF_EXITING = 0x4;

  // Indexes among the fields that follow the command name.
  private static final int STATE_INDEX = 0;
  private static final int FLAGS_INDEX = 6;
  private static final int USER_TIME_INDEX = 11;
  private static final int CHILD_USER_TIME_INDEX = 13;
  private static final int START_TIME_INDEX = 19;

  /** Returns empty if the process is gone, even if another one has its PID now. */
  static Optional<ProcessStat> readProcess(ProcessHandle handle) {
    return readDirectory(getDirectory(handle)).filter(stat -> handle.isAlive());
  }

  static List<ProcessStat> readThreads(ProcessHandle handle) {
    return listThreadDirectories(handle).stream()
        .flatMap(thread -> readDirectory(thread).stream())
        .toList();
  }

  static List<Path> listThreadDirectories(ProcessHandle handle) {
    File[] threads = getDirectory(handle).resolve("task").toFile().listFiles();
    if (threads == null || !handle.isAlive()) {
      return List.of();
    }
    return Arrays.stream(threads).map(File::toPath).toList();
  }

  /** Empty without {@link #HAS_CHILD_LISTS}. The parent is compared because a PID can be reused. */
  static List<ProcessHandle> listChildren(ProcessHandle parent) {
    return listThreadDirectories(parent).stream()
        .flatMap(thread -> readFile(thread.resolve("children")).stream())
        .flatMap(pids -> Arrays.stream(pids.split(" ", -1)))
        .filter(pid -> !pid.isBlank())
        .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
        .filter(child -> child.parent().equals(Optional.of(parent)))
        .toList();
  }

  static Path getDirectory(ProcessHandle handle) {
    return Path.of("/proc", Long.toString(handle.pid()));
  }

  static ProcessStat parseLine(String line) {
    // The command name may contain spaces and parentheses.
    String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
    return new ProcessStat(
        fields[STATE_INDEX].charAt(0),
        (Long.parseLong(fields[FLAGS_INDEX]) & PF_EXITING) != 0,
        sumUserAndSystemNanos(fields, USER_TIME_INDEX),
        sumUserAndSystemNanos(fields, CHILD_USER_TIME_INDEX),
        Long.parseLong(fields[START_TIME_INDEX]));
  }

  boolean isStopped() {
    return state == 'T';
  }

  boolean hasExited() {
    return state == 'Z' || state == 'X';
  }

  /**
   * After SIGSTOP, a thread that waits for the disk stops before it returns to user space. A FUSE
   * volume parks such a thread in state t. An exiting thread gets no signal, and can sleep for as
   * long as its disk has no power.
   */
  boolean isSuspended() {
    return isStopped() || exiting || hasExited() || state == 'D' || state == 't';
  }

  private static long sumUserAndSystemNanos(String[] fields, int userIndex) {
    return NANOS_PER_TICK
        * (Long.parseLong(fields[userIndex]) + Long.parseLong(fields[userIndex + 1]));
  }

  static Optional<ProcessStat> readDirectory(Path directory) {
    return readFile(directory.resolve("stat")).map(ProcessStat::parseLine);
  }

  static Optional<String> readFile(Path file) {
    try {
      return Optional.of(Files.readString(file, StandardCharsets.ISO_8859_1));
    } catch (IOException e) {
      return Optional.empty();
    }
  }
}
