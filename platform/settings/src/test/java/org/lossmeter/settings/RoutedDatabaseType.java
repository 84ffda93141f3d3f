package org.lossmeter.settings;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.lossmeter.settings.topology.DatabaseType;
import org.lossmeter.settings.topology.ManagerType;
import org.lossmeter.settings.topology.ProcessSpec;
import org.lossmeter.settings.topology.Topology;

/** Registers {@code routed}: servers with a consensus store on each node, behind one router. */
public final class RoutedDatabaseType implements DatabaseType, DatabaseType.Registry {
  @Override
  public Optional<DatabaseType> findType(String name) {
    return name.equals("routed") ? Optional.of(this) : Optional.empty();
  }

  @Override
  public List<ManagerType> listManagerTypes() {
    return List.of(
        new ManagerType("lease", Duration.ofSeconds(20), false, Set.of("disk-stall")),
        ManagerType.COMMAND);
  }

  @Override
  public boolean hasTransactions() {
    return true;
  }

  @Override
  public Topology describeTopology(TrialSettings settings) {
    int nodeCount = settings.database().nodes();
    Topology topology = Topology.ofServers(nodeCount);
    for (int number = 1; number <= nodeCount; number++) {
      topology =
          topology.addProcess(
              ProcessSpec.of(Role.FAILOVER_MANAGER, number, "store-" + number)
                  .withNode(Role.DATABASE.formatName(number)));
    }
    return new Topology(
        topology
            .addProcess(ProcessSpec.of(Role.FAILOVER_MANAGER, nodeCount + 1, "router"))
            .processes(),
        List.of("router"));
  }
}
