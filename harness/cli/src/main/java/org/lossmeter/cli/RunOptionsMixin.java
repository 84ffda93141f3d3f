package org.lossmeter.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.fleet.FleetOptions;
import org.lossmeter.settings.Inventory;
import org.lossmeter.settings.InventoryLoader;
import org.lossmeter.settings.LocalConfiguration;
import picocli.CommandLine.Option;

/** The options that {@code trial} and {@code campaign} share. */
final class RunOptionsMixin {
  private static final int INVENTORY_SIZING_CORES = 2;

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

  @Option(
      names = "--local-config",
      paramLabel = "FILE",
      description = "This machine's database binaries, adapter jars, hooks and attached clusters.")
  @Nullable Path localConfigurationFile;

  @Option(names = "--keep-data", description = "Keep all database and ledger files.")
  boolean keepData;

  @Option(
      names = "--data-budget",
      paramLabel = "GB",
      description = "Limit on the files that are kept after an unexpected loss or an anomaly.")
  double dataBudgetGigabytes = 10;

  /** Call it before resolving any settings, which depend on the adapters. */
  void loadAdapterJars() {
    AdapterJars.loadJars(LocalConfiguration.load(localConfigurationFile).adapterJars());
  }

  /**
   * Returns the cores that default loads are sized for. With an inventory they must not depend on
   * this machine, because a coordinator on another one must resolve the same settings.
   */
  int getSizingCores() {
    return inventoryFile == null
        ? Runtime.getRuntime().availableProcessors()
        : INVENTORY_SIZING_CORES;
  }

  RunOptions createOptions(Path outputDirectory, Cancellation cancellation, PrintWriter log)
      throws IOException {
    if (Double.isNaN(dataBudgetGigabytes) || dataBudgetGigabytes < 0) {
      throw new UsageException("--data-budget is " + dataBudgetGigabytes + "; expected 0 or more");
    }
    return new RunOptions(
        outputDirectory,
        createFleetOptions(),
        keepData,
        (long) (dataBudgetGigabytes * 1e9),
        cancellation,
        log::println);
  }

  private FleetOptions createFleetOptions() throws IOException {
    if (inventoryFile == null) {
      if (credentialsDirectory != null) {
        throw new UsageException("--credentials requires --inventory");
      }
      return new FleetOptions(List.of(), null, localConfigurationFile);
    }
    LocalConfiguration configuration = LocalConfiguration.load(localConfigurationFile);
    if (localConfigurationFile != null
        && configuration.clusters().isEmpty()
        && configuration.adapterJars().isEmpty()) {
      throw new UsageException(
          "with --inventory, pass hooks and binary_directories in each agent's --local-config instead");
    }
    Inventory inventory = InventoryLoader.load(inventoryFile);
    return new FleetOptions(
        inventory.agents(), inventory.network(), credentialsDirectory, localConfigurationFile);
  }
}
