package org.lossmeter.agent;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.UsageException;
import org.lossmeter.process.Commands;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TrialSettings;

/** Checks the operating system features that every trial needs, whatever its database. */
public final class MachineRequirements {
  /**
   * A database node holds about 130 descriptors for jars, data files, selectors, links and reads.
   */
  private static final int NODE_DESCRIPTOR_COUNT = 192;

  /** An agent holds up to 200 descriptors for jars, selectors, reads and the links of 7 nodes. */
  private static final int AGENT_DESCRIPTOR_COUNT = 320;

  /** An agent's pipes and sockets for each process that it starts. */
  private static final int DESCRIPTORS_PER_PROCESS = 8;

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
   * Throws a {@link UsageException} unless this process's open file limit, which its children
   * inherit, suffices for a database node and for the agent of one trial.
   */
  public static void checkOpenFileLimit(TrialSettings settings) {
    LoadSettings load = settings.load();
    long nodeCount =
        (load.clients() - 1L) / load.clientsPerConnection() + 1 + NODE_DESCRIPTOR_COUNT;
    int processCount = settings.listProcesses().size();
    long agentCount = AGENT_DESCRIPTOR_COUNT + (long) DESCRIPTORS_PER_PROCESS * processCount;
    long requiredCount = Math.max(nodeCount, agentCount);
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() < requiredCount) {
      throw new UsageException(
          "the open file limit is "
              + system.getMaxFileDescriptorCount()
              + "; expected at least "
              + requiredCount
              + (nodeCount >= agentCount
                  ? " for load.clients="
                      + load.clients()
                      + ". Raise ulimit -n or load.clients_per_connection"
                  : " for " + processCount + " processes. Raise ulimit -n"));
    }
  }
}
