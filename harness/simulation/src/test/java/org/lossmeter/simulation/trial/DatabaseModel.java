package org.lossmeter.simulation.trial;

import java.time.Duration;
import java.util.List;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.database.GtidServer;
import org.lossmeter.simulation.database.GtidServer.CrashDamage;
import org.lossmeter.simulation.database.InjectedBug;
import org.lossmeter.simulation.database.SimulatedCluster;
import org.lossmeter.simulation.database.SimulatedNode;
import org.lossmeter.simulation.kernel.SimulatedNetwork;
import org.lossmeter.simulation.kernel.Simulator;

/** The database under test: the production one, or a {@link GtidServer} with at most one defect. */
enum DatabaseModel {
  BUILTIN(CrashDamage.NONE),
  GTID(CrashDamage.NONE),
  GTID_DESTROYING_STATE(CrashDamage.STATE),
  GTID_DESTROYING_STATE_AND_LOG(CrashDamage.STATE_AND_LOG),
  /** At the start of a round, a server's oldest rows can vanish or return. */
  GTID_HIDING_OLD_ROWS(CrashDamage.NONE);

  private static final int MEMTABLE_BYTES = 1_000;
  static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(2);

  private final CrashDamage crashDamage;

  DatabaseModel(CrashDamage crashDamage) {
    this.crashDamage = crashDamage;
  }

  boolean hasDefect() {
    return this != BUILTIN && this != GTID;
  }

  /** The network's latency is drawn once for a whole trial. */
  static int drawMaxLatencyMillis(Simulator simulator) {
    return simulator.getRandom("network").drawElement(List.of(1, 5, 30));
  }

  SimulatedCluster<?> createCluster(Simulator simulator, TrialSettings settings) {
    int maxLatencyMillis = drawMaxLatencyMillis(simulator);
    SimulatedNetwork network =
        new SimulatedNetwork(simulator, random -> random.drawNanos(maxLatencyMillis));
    SimulatedCluster.Options options =
        new SimulatedCluster.Options(
            settings,
            settings.countProcesses(Role.DATABASE),
            MEMTABLE_BYTES,
            COMMAND_TIMEOUT,
            InjectedBug.NONE);
    return this == BUILTIN
        ? new SimulatedCluster<SimulatedNode>(SimulatedNode::new, simulator, network, options)
        : new SimulatedCluster<GtidServer>(
            (cluster, name) -> new GtidServer(cluster, name, crashDamage),
            simulator,
            network,
            options);
  }
}
