package org.lossmeter.agent;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.UsageException;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.LoadSettings;

/** Checks the operating system features that every trial needs, whatever its database. */
public final class MachineRequirements {
  /** A database node holds about 85 descriptors for jars, data files, selectors and peer links. */
  private static final int BASE_DESCRIPTOR_COUNT = 128;

  private MachineRequirements() {}

  /** Throws a {@link UsageException} unless the programs that launch child processes work. */
  public static void checkPrograms() {
    try {
      Commands.runCommand(
          List.of("setsid", "prlimit", "setpriv", "--pdeathsig", "KILL", "sh", "-c", ":"),
          Map.of());
    } catch (IOException e) {
      throw new UsageException(
          "running trials requires Linux with setsid, prlimit and setpriv from util-linux 2.33 or later on"
              + " PATH: "
              + e.getMessage(),
          e);
    }
  }

  /**
   * Throws a {@link UsageException} unless a child process, which inherits this process's open file
   * limit, can accept every client connection of {@code load}.
   */
  public static void checkOpenFileLimit(LoadSettings load) {
    long requiredCount =
        (load.clients() - 1L) / load.clientsPerConnection() + 1 + BASE_DESCRIPTOR_COUNT;
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() < requiredCount) {
      throw new UsageException(
          "the open file limit is "
              + system.getMaxFileDescriptorCount()
              + "; expected at least "
              + requiredCount
              + " for load.clients="
              + load.clients()
              + ". Raise ulimit -n or load.clients_per_connection");
    }
  }
}
