package org.lossmeter.settings.reader;

import java.util.stream.Stream;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.Role;
import org.lossmeter.settings.TrialSettings;

/**
 * Decides when {@code load.workers} defaults to 1. A second worker repeats the first one's JIT
 * compilation, ticks and ledger entries; see journal/single-worker.md.
 */
final class SingleWorker {
  /** The built-in database's client needs about 0.4 cores for this rate. */
  private static final long MAX_RATE = 60_000;

  /** Up to this size, a write costs the worker little more than its system calls. */
  private static final int MAX_PAYLOAD_BYTES = 1_024;

  /** A shorter trial may inject its fault before one worker's code is compiled. */
  private static final long MIN_WRITE_COUNT = 10_000_000;

  private SingleWorker() {}

  static boolean isSufficient(TrialSettings settings) {
    LoadSettings load = settings.load();
    return settings.database().type().equals(DatabaseSettings.DEFAULT_TYPE)
        && load.getPeakRate() <= MAX_RATE
        && load.computeWriteCount() >= MIN_WRITE_COUNT
        && load.computeMaxPayloadBytes() <= MAX_PAYLOAD_BYTES
        && load.application() == null
        && settings.conditions().sites().isEmpty()
        && Stream.concat(
                settings.fault().steps().stream(),
                settings.harnessFaults().stream().flatMap(fault -> fault.steps().stream()))
            .noneMatch(SingleWorker::distinguishesWorkers);
  }

  /** Matches {@code worker-N}, {@code odd-workers} and {@code even-workers}. */
  private static boolean distinguishesWorkers(FaultStep step) {
    return Stream.concat(step.targets().stream(), step.peers().stream())
        .anyMatch(selector -> selector.contains(Role.WORKER.getLabel()));
  }
}
