package org.lossmeter.adapter;

import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Collectors;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.AttachedCluster;
import org.lossmeter.settings.LocalConfiguration;
import org.lossmeter.settings.ManagerKind;
import org.lossmeter.settings.TrialSettings;

/** The adapters on the class path. */
public final class Adapters {
  private static final List<DatabaseAdapter> ADAPTERS =
      ServiceLoader.load(DatabaseAdapter.class).stream().map(ServiceLoader.Provider::get).toList();

  private Adapters() {}

  /**
   * Throws a {@link UsageException} that names a setting which the trial's adapter cannot apply.
   */
  public static void validateSettings(TrialSettings settings) {
    DatabaseAdapter adapter = find(settings.database().type());
    if (settings.database().cluster() != null) {
      requireCapability(adapter, Capability.ATTACHED_CLUSTER, "database.cluster");
    }
    if (settings.failover().manager() == ManagerKind.SENTINEL) {
      requireCapability(adapter, Capability.SENTINEL, "failover.manager: sentinel");
    }
    adapter.validate(settings);
  }

  /**
   * Throws a {@link UsageException} if this machine lacks a program, privilege or password file.
   */
  public static void checkMachine(TrialSettings settings, LocalConfiguration configuration) {
    configuration
        .findCluster(settings)
        .ifPresentOrElse(
            AttachedCluster::readPassword,
            () -> find(settings.database().type()).checkMachine(settings, configuration));
  }

  private static void requireCapability(
      DatabaseAdapter adapter, Capability capability, String setting) {
    if (!adapter.getCapabilities().contains(capability)) {
      throw new UsageException(
          setting + " is not supported for database.type " + adapter.getType());
    }
  }

  public static DatabaseAdapter find(String type) {
    return ADAPTERS.stream()
        .filter(adapter -> adapter.getType().equals(type))
        .findFirst()
        .orElseThrow(
            () ->
                new UsageException(
                    "database.type is \""
                        + type
                        + "\"; expected one of "
                        + ADAPTERS.stream()
                            .map(DatabaseAdapter::getType)
                            .sorted()
                            .collect(Collectors.joining(", "))));
  }
}
