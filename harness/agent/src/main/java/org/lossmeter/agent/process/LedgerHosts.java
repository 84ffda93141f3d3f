package org.lossmeter.agent.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.ledger.LedgerHostMain;
import org.lossmeter.process.RoleHost;
import org.lossmeter.settings.ProcessPlan;

/**
 * Runs the ledger nodes of an agent's attempts in shared JVMs, so that only the first node pays for
 * a JVM's start, compilation and memory. The nodes of one JVM have the same number, so its crash
 * costs each attempt only one node. See journal/ledger-hosts.md. Thread-safe.
 */
public final class LedgerHosts {
  private final OrphanWatchdog watchdog;
  private final Map<Key, List<HostProcess>> hostsByKey = new HashMap<>();

  private record Key(int nodeNumber, JitMode jitMode) {}

  public LedgerHosts(OrphanWatchdog watchdog) {
    this.watchdog = watchdog;
  }

  /**
   * Starts {@code node}, whose configuration is in {@code files}, and a JVM if none has room. With
   * {@code delayShutdown}, that JVM outlasts SIGTERM, as a local agent does.
   */
  synchronized ProcessSet startNode(
      ProcessPlan node, ProcessFiles files, JitMode jitMode, boolean delayShutdown)
      throws IOException {
    RoleHost.Launch launch =
        new RoleHost.Launch(files.getConfigurationFile().toString(), files.getLogFile().toString());
    List<HostProcess> hosts =
        hostsByKey.computeIfAbsent(new Key(node.number(), jitMode), key -> new ArrayList<>());
    hosts.removeIf(HostProcess::hasEnded);
    for (HostProcess host : hosts) {
      Optional<ProcessSet> instance = host.tryStartInstance(launch);
      if (instance.isPresent()) {
        return instance.get();
      }
    }
    // A JVM that cannot start reports that in its first node's log.
    ProcessBuilder builder =
        new ProcessBuilder(
                JavaCommands.buildRoleCommand(node.role(), RoleCommands.LEDGER_HOST, jitMode))
            .redirectError(Redirect.appendTo(files.getLogFile().toFile()));
    if (delayShutdown) {
      builder.command().add(LedgerHostMain.DELAY_SHUTDOWN_OPTION);
    }
    HostProcess host =
        new HostProcess(ProcessTree.startTree(builder, /* hasDescendants= */ false, watchdog));
    hosts.add(host);
    return host.startInstance(launch);
  }
}
