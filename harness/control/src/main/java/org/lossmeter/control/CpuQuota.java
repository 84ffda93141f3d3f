package org.lossmeter.control;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The lowest CPU quota of the agent's cgroup and its ancestors, and the cumulative use of that
 * cgroup.
 *
 * @param clockMicros the monotonic time of the measurement
 */
public record CpuQuota(double cores, long usedMicros, long clockMicros) {
  /** Returns null if there is no quota, or if the kernel does not provide the figures. */
  static @Nullable CpuQuota measure() {
    try {
      return read(
          Files.readAllLines(Path.of("/proc/self/cgroup")),
          Path.of("/sys/fs/cgroup"),
          TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      return null;
    }
  }

  /** A container may mount only its own cgroup, so the directories below a mount can be missing. */
  static @Nullable CpuQuota read(List<String> memberships, Path mount, long clockMicros)
      throws IOException {
    CpuQuota lowest = null;
    for (String membership : memberships) {
      String[] fields = membership.split(":", 3);
      boolean version2 = fields[1].isEmpty();
      if (!version2 && !Arrays.asList(fields[1].split(",", -1)).contains("cpu")) {
        continue;
      }
      for (Path group = Path.of(fields[2]); group != null; group = group.getParent()) {
        String name = group.toString().substring(1);
        CpuQuota quota =
            version2
                ? readVersion2(mount.resolve(name), clockMicros)
                : readVersion1(mount, name, clockMicros);
        if (quota != null && (lowest == null || quota.cores < lowest.cores)) {
          lowest = quota;
        }
      }
    }
    return lowest;
  }

  /** Returns the share of the quota that was used since {@code previous}. */
  public double computeUsedShare(CpuQuota previous) {
    long elapsedMicros = clockMicros - previous.clockMicros;
    return elapsedMicros <= 0
        ? 0
        : (double) (usedMicros - previous.usedMicros) / ((double) elapsedMicros * cores);
  }

  private static @Nullable CpuQuota readVersion2(Path directory, long clockMicros)
      throws IOException {
    Path file = directory.resolve("cpu.max");
    String[] limit = (Files.exists(file) ? Files.readString(file) : "max").strip().split(" ", -1);
    if (limit[0].equals("max")) {
      return null;
    }
    String usage =
        MachineUsage.getValue(Files.readAllLines(directory.resolve("cpu.stat")), "usage_usec");
    return new CpuQuota(
        Double.parseDouble(limit[0]) / Double.parseDouble(limit[1]),
        Long.parseLong(usage),
        clockMicros);
  }

  private static @Nullable CpuQuota readVersion1(Path mount, String name, long clockMicros)
      throws IOException {
    Path quotaFile = mount.resolve("cpu").resolve(name).resolve("cpu.cfs_quota_us");
    long quotaMicros = Files.exists(quotaFile) ? readNumber(quotaFile) : -1;
    if (quotaMicros <= 0) {
      return null;
    }
    return new CpuQuota(
        (double) quotaMicros / (double) readNumber(quotaFile.resolveSibling("cpu.cfs_period_us")),
        TimeUnit.NANOSECONDS.toMicros(
            readNumber(mount.resolve("cpuacct").resolve(name).resolve("cpuacct.usage"))),
        clockMicros);
  }

  private static long readNumber(Path file) throws IOException {
    return Long.parseLong(Files.readString(file).strip());
  }
}
