package org.lossmeter.adapter;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How the agent starts a database node. */
public sealed interface LaunchCommand {
  /** A role process on the storage layer, through which the agent applies its disk faults. */
  record JavaMain(String mainClass, int heapMiB, int directMiB) implements LaunchCommand {}

  /**
   * Any other program. It is ready once its port accepts, and signals reach its whole process tree.
   *
   * @param supervisorPatterns null unless the program is the supervisor of a server
   * @param shutsDownOnInterrupt whether the ready program alone gets SIGINT in place of SIGTERM
   */
  record Native(
      List<String> arguments,
      Map<String, String> environment,
      @Nullable SupervisorPatterns supervisorPatterns,
      boolean shutsDownOnInterrupt)
      implements LaunchCommand {
    public Native(List<String> arguments, Map<String, String> environment) {
      this(arguments, environment, null, false);
    }
  }
}
