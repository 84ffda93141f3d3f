package org.lossmeter.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.AdapterJars;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.fleet.FleetReplicationResolver;
import org.lossmeter.settings.LocalConfiguration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code trial}, {@code campaign} and {@code reproduce} share. */
final class RunOptionsMixin {
  private static final int INVENTORY_SIZING_CORES = 2;

  @Mixin InventoryMixin inventory;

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
    return inventory.inventoryFile == null
        ? Runtime.getRuntime().availableProcessors()
        : INVENTORY_SIZING_CORES;
  }

  FleetReplicationResolver createReplicationResolver() throws IOException {
    return new FleetReplicationResolver(inventory.createFleetOptions(localConfigurationFile));
  }

  RunOptions createOptions(Path outputDirectory, Cancellation cancellation, PrintWriter log)
      throws IOException {
    return new RunOptions(
        outputDirectory,
        inventory.createFleetOptions(localConfigurationFile),
        keepData,
        convertGigabytes("--data-budget", dataBudgetGigabytes),
        cancellation,
        log::println);
  }

  /** Returns the first {@code out/PREFIX-N} that does not exist. */
  static Path findUnusedDirectory(String prefix) {
    for (int number = 1; ; number++) {
      Path directory = Path.of("out", prefix + "-" + number);
      if (!Files.exists(directory)) {
        return directory;
      }
    }
  }

  static long convertGigabytes(String option, double gigabytes) {
    if (Double.isNaN(gigabytes) || gigabytes < 0) {
      throw new UsageException(option + " is " + gigabytes + "; expected 0 or more");
    }
    return (long) (gigabytes * 1e9);
  }
}
