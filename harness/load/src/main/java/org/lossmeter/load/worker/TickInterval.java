package org.lossmeter.load.worker;

import java.time.Duration;
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TrialSettings;

/** How often a worker wakes up to read its replies and send the writes that are due. */
public final class TickInterval {
  private static final long MAX_TICK_MILLIS = 5;

  /** A wake-up costs as much as several writes, so a slow worker ticks less often. */
  private static final long WRITES_PER_TICK = 15;

  private static final long MIN_TICKS_PER_GROUP_COMMIT = 4;
  private static final long MIN_TICKS_PER_LEDGER_BATCH = 3;

  private TickInterval() {}

  /** Returns the shortest interval that any database gets with {@code settings}. */
  public static Duration computeInterval(TrialSettings settings) {
    return computeInterval(settings, Duration.ZERO);
  }

  /** {@code groupCommitInterval} is the write client's. */
  public static Duration computeInterval(TrialSettings settings, Duration groupCommitInterval) {
    LoadSettings load = settings.load();
    long tickMillis =
        Math.max(
            1000 * WRITES_PER_TICK * load.workers() / load.getPeakRate(),
            computePipelineMillis(settings, groupCommitInterval));
    return Duration.ofMillis(Math.max(1, Math.min(MAX_TICK_MILLIS, tickMillis)));
  }

  /**
   * Returns how long a shared connection may collect writes. A primary with a periodic group commit
   * holds them anyway, whereas another's replication could drain between two bursts.
   */
  private static long computePipelineMillis(TrialSettings settings, Duration groupCommitInterval) {
    if (settings.load().clientsPerConnection() == 1) {
      return 0;
    }
    return Math.min(
        groupCommitInterval.toMillis() / MIN_TICKS_PER_GROUP_COMMIT,
        settings.ledger().batchInterval().toMillis() / MIN_TICKS_PER_LEDGER_BATCH);
  }
}
