package org.lossmeter.control;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;

/**
 * A machine's capacity, and the highest coordinator generation that has claimed it.
 *
 * @param machineId equal for the agents of one machine, whatever their addresses; null if unknown
 * @param openFileLimit that of the agent's process
 * @param agentId differs between agents, whatever their addresses, and changes at a restart; null
 *     if unknown
 */
public record MachineInfo(
    int cores,
    long memoryBytes,
    long freeDiskBytes,
    String version,
    long generation,
    @Nullable String machineId,
    @Nullable MachineUsage usage,
    long openFileLimit,
    @Nullable String agentId) {
  public MachineInfo(
      int cores, long memoryBytes, long freeDiskBytes, String version, long generation) {
    this(cores, memoryBytes, freeDiskBytes, version, generation, null, null, Long.MAX_VALUE, null);
  }

  /** Measures this machine and the file system of {@code directory}. */
  public static MachineInfo measure(Path directory) throws IOException {
    return new MachineInfo(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Files.getFileStore(directory).getUsableSpace(),
        BuildInfo.getVersion(),
        0,
        readMachineId(),
        MachineUsage.measure(),
        readOpenFileLimit(),
        null);
  }

  /** Returns the open file limit of this process, which its children inherit. */
  public static long readOpenFileLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  /** Virtual machines that were restored from one snapshot share the boot ID. */
  public static @Nullable String readMachineId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip()
          + "/"
          + Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      return null;
    }
  }
}
