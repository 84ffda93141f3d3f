package org.lossmeter.settings.topology;

import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import org.lossmeter.settings.TrialSettings;

/** Resolves settings in a process that lacks their adapter. No trial starts with such settings. */
final class UnregisteredType implements DatabaseType {
  static final Optional<DatabaseType.Registry> REGISTRY =
      ServiceLoader.load(DatabaseType.Registry.class, DatabaseType.class.getClassLoader())
          .findFirst();

  @Override
  public List<ManagerType> listManagerTypes() {
    return List.of(ManagerType.BUILTIN, ManagerType.EXTERNAL);
  }

  @Override
  public Topology describeTopology(TrialSettings settings) {
    Topology servers = Topology.ofServers(settings.database().nodes());
    return settings.failover().hasExternalManager() ? servers : servers.addSingleManager();
  }

  @Override
  public boolean sustainsDefaultRate() {
    return true;
  }

  @Override
  public boolean withholdsVoteAfterRestart() {
    return true;
  }
}
