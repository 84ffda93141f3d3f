package org.lossmeter.adapter;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.Topology;

/** What promotes a replica: one value of {@code failover.manager}. */
public interface FailoverTool {
  /** lossmeter's own failover manager. It needs the adapter's {@link ClusterAdmin}. */
  static FailoverTool createBuiltin() {
    return new BuiltinFailoverTool();
  }

  /** The user's own tool or hook, which lossmeter neither starts nor queries. */
  static FailoverTool createExternal() {
    return () -> ManagerType.EXTERNAL;
  }

  ManagerType getType();

  /** Throws a {@code UsageException} that names any fault or setting that this tool excludes. */
  default void validate(TrialSettings settings) {}

  /** Throws a {@code UsageException} if this machine cannot run the tool with {@code settings}. */
  default void checkMachine(TrialSettings settings, LocalConfiguration localConfiguration) {}

  /** Adds the tool's processes, ports and client endpoints to the database servers. */
  default Topology extendTopology(Topology servers, TrialSettings settings) {
    return servers;
  }

  /** Prepares a start of a process that {@link #extendTopology} added. */
  default LaunchCommand prepareLaunch(ProcessConfiguration process, NodeLauncher nodeLauncher)
      throws IOException {
    return nodeLauncher.prepareLaunch(process);
  }

  /** The client may run its connections on {@code group}. */
  default ManagerClient createClient(AdapterContext context, EventLoopGroup group) {
    return new ManagerClient() {};
  }

  /**
   * Returns whether the tool runs the {@code failover_tool} files of {@code
   * database.configuration}.
   */
  default boolean readsConfigurationFile() {
    return false;
  }
}
