package org.lossmeter.control;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lossmeter.common.BuildInfo;

/** A machine's capacity, and the highest coordinator generation that has claimed it. */
public record MachineInfo(
    int cores, long memoryBytes, long freeDiskBytes, String version, long generation) {
  /** Measures this machine and the file system of {@code directory}. */
  public static MachineInfo measure(Path directory) throws IOException {
    return new MachineInfo(
        Runtime.getRuntime().availableProcessors(),
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize(),
        Files.getFileStore(directory).getUsableSpace(),
        BuildInfo.getVersion(),
        0);
  }
}
