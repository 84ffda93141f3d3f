package org.lossmeter.adapters.mysql;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Estimates the sizes that {@code innodb_dedicated_server} selects on this machine, and that {@code
 * --help} omits.
 */
final class DedicatedServerSizes {
  private DedicatedServerSizes() {}

  static long estimateBufferPoolBytes() {
    long memoryBytes = getMemoryBytes();
    return memoryBytes > 4L << 30 ? memoryBytes / 4 * 3 : memoryBytes / 2;
  }

  static long estimateRedoLogBytes(ServerVariables variables) {
    // Version 8.4 removed this variable, and began to derive the size from the processor count.
    return variables.hasVariable("default_authentication_plugin")
        ? Math.min(128L << 30, estimateBufferPoolBytes() / 4 * 3)
        : Math.min(16L, Math.max(1, Runtime.getRuntime().availableProcessors() / 2)) << 30;
  }

  /** Rounds up to whole GiB, so that the recorded settings do not vary between boots. */
  private static long getMemoryBytes() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return (((memoryBytes - 1) >> 30) + 1) << 30;
  }
}
