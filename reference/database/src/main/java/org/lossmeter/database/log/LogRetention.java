package org.lossmeter.database.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.RoundSchedule;
import org.lossmeter.settings.TrialSettings;

/** Sizes the part of its log that a node keeps. The size is fixed for the whole trial. */
public final class LogRetention {
  private static final String FILE_NAME = "log-retention-bytes";
  private static final long MIN_BYTES = 32 << 20;
  private static final Duration MIN_LOAD_TIME = Duration.ofMinutes(2);
  private static final int ROUND_COUNT = 4;

  /** A row's size in the log without its payload, rounded up. */
  private static final int ROW_OVERHEAD_BYTES = 8;

  private static final int BATCH_OVERHEAD_BYTES = 64;

  private LogRetention() {}

  /**
   * Returns {@link #computeBytes}, which only a node's first process computes, because it draws
   * every round of the trial.
   */
  public static long loadBytes(TrialSettings settings, Path runtimeDirectory) throws IOException {
    Path file = runtimeDirectory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      DurableFiles.replace(file, Long.toString(computeBytes(settings)).getBytes(UTF_8));
    }
    return Long.parseLong(Files.readString(file));
  }

  /**
   * Returns {@code database.log_retention_bytes}. The default holds two minutes of the load and
   * four of its rounds, so a trial with fewer rounds keeps the whole log.
   */
  public static long computeBytes(TrialSettings settings) {
    Long stated = settings.database().logRetentionBytes();
    if (stated != null) {
      return stated;
    }
    LoadSettings load = settings.load();
    double roundMillis =
        (double) new RoundSchedule(settings).estimateLoadDuration().toMillis()
            / settings.fault().count();
    double batchesPerSecond =
        Math.min(
            (double) load.getPeakRate(),
            1e9 / (double) Math.max(1, settings.database().groupCommitInterval().toNanos()));
    double bytesPerSecond =
        (double) load.getPeakRate() * (ROW_OVERHEAD_BYTES + load.computeMeanPayloadBytes())
            + batchesPerSecond * BATCH_OVERHEAD_BYTES;
    double millis = Math.max((double) MIN_LOAD_TIME.toMillis(), ROUND_COUNT * roundMillis);
    return Math.max(MIN_BYTES, (long) (bytesPerSecond * millis / 1000));
  }
}
