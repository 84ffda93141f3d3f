package org.lossmeter.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.fleet.FleetOptions;
import org.lossmeter.settings.Inventory;
import org.lossmeter.settings.InventoryLoader;
import org.lossmeter.settings.LocalConfiguration;
import picocli.CommandLine.Option;

/** The options that select remote agents. */
final class InventoryMixin {
  @Option(
      names = "--inventory",
      paramLabel = "FILE",
      description = "Run on the agents listed in this YAML file instead of on this machine.")
  @Nullable Path inventoryFile;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "TLS credentials for the inventory's agents, from 'lossmeter credentials'.")
  @Nullable Path credentialsDirectory;

  /** Whether the command itself may run hooks of the local configuration. */
  boolean runsLocalHooks;

  FleetOptions createFleetOptions(@Nullable Path localConfigurationFile) throws IOException {
    if (inventoryFile == null) {
      if (credentialsDirectory != null) {
        throw new UsageException("--credentials requires --inventory");
      }
      return new FleetOptions(List.of(), null, localConfigurationFile);
    }
    LocalConfiguration configuration = LocalConfiguration.load(localConfigurationFile);
    if (localConfigurationFile != null
        && !(runsLocalHooks && !configuration.hooks().isEmpty())
        && configuration.clusters().isEmpty()
        && configuration.adapterJars().isEmpty()) {
      throw new UsageException(
          "with --inventory, pass hooks and binary_directories in each agent's --local-config instead");
    }
    Inventory inventory = InventoryLoader.load(inventoryFile);
    return new FleetOptions(
        inventory.agents(),
        inventory.network(),
        inventoryFile,
        credentialsDirectory,
        localConfigurationFile);
  }
}
