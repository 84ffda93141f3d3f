package org.lossmeter.coordinator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.FleetOptions;

/**
 * What a single trial and a campaign have in common.
 *
 * @param keepData whether database and ledger files are kept whatever the verdict
 * @param dataBudgetBytes the limit on data that is kept after unexpected losses and anomalies
 * @param log receives progress and warnings, from any thread
 */
public record RunOptions(
    Path outputDirectory,
    FleetOptions fleet,
    boolean keepData,
    long dataBudgetBytes,
    Cancellation cancellation,
    Consumer<String> log) {
  public static final String DATA_DIRECTORY_NAME = "data";

  /** Returns the data directory of the agent that a run without an inventory starts. */
  public static Path resolveDataDirectory(Path outputDirectory) {
    return outputDirectory.toAbsolutePath().normalize().resolve(DATA_DIRECTORY_NAME);
  }

  public Fleet openFleet() throws IOException {
    return openFleet(/* singleBuiltinTrial= */ false);
  }

  Fleet openFleet(boolean singleBuiltinTrial) throws IOException {
    Fleet opened =
        Fleet.open(fleet, resolveDataDirectory(outputDirectory), log, singleBuiltinTrial);
    cancellation.addListener(opened::prepareShutdown);
    return opened;
  }
}
