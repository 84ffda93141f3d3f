package org.lossmeter.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all programs on a machine use. The ticks are cumulative, and cover the cores on which the
 * agent may run.
 *
 * @param busyTicks includes the time that a hypervisor withheld
 * @param quota null if the agent has none
 */
public record MachineUsage(
    long busyTicks, long idleTicks, long availableMemoryBytes, @Nullable CpuQuota quota) {
  /** The columns of /proc/stat after these repeat time that the earlier ones include. */
  private static final int TIME_COLUMN_COUNT = 8;

  private static final int IDLE_COLUMN = 3;
  private static final int IO_WAIT_COLUMN = 4;

  /** Returns null if the kernel does not provide the figures. */
  static @Nullable MachineUsage measure() {
    try {
      return parse(
          readLines("self/status"), readLines("stat"), readLines("meminfo"), CpuQuota.measure());
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  /** Parses the lines of /proc/self/status, /proc/stat and /proc/meminfo. */
  static MachineUsage parse(
      List<String> status, List<String> stat, List<String> meminfo, @Nullable CpuQuota quota) {
    BitSet cores = parseCoreList(getValue(status, "Cpus_allowed_list:"));
    long busyTicks = 0;
    long idleTicks = 0;
    for (String line : stat) {
      if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
        continue;
      }
      long[] numbers =
          Arrays.stream(line.substring("cpu".length()).split(" "))
              .mapToLong(Long::parseLong)
              .toArray();
      if (cores.get((int) numbers[0])) {
        long[] times = Arrays.copyOfRange(numbers, 1, 1 + TIME_COLUMN_COUNT);
        long coreIdleTicks = times[IDLE_COLUMN] + times[IO_WAIT_COLUMN];
        idleTicks += coreIdleTicks;
        busyTicks += Arrays.stream(times).sum() - coreIdleTicks;
      }
    }
    long availableKibibytes = Long.parseLong(getValue(meminfo, "MemAvailable:").replace(" kB", ""));
    return new MachineUsage(busyTicks, idleTicks, availableKibibytes << 10, quota);
  }

  /** Parses a list such as {@code 0-3,8}. */
  private static BitSet parseCoreList(String text) {
    BitSet cores = new BitSet();
    for (String range : text.split(",", -1)) {
      String[] bounds = range.split("-", -1);
      cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
    }
    return cores;
  }

  static String getValue(List<String> lines, String key) {
    return lines.stream()
        .filter(line -> line.startsWith(key))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no line starts with " + key))
        .substring(key.length())
        .strip();
  }

  private static List<String> readLines(String name) throws IOException {
    return Files.readAllLines(Path.of("/proc", name));
  }
}
