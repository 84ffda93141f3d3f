package org.lossmeter.settings;

import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;

/**
 * How the servers replicate: the {@code replication.*} settings, or what the user's server
 * configuration makes of them.
 *
 * @param fallbackTimeout null means never
 * @param waitCount the replicas that must confirm a semi-sync write, if more than one
 * @param requested the stated and default values, if the servers do something else
 */
public record ReplicationSettings(
    ReplicationMode mode,
    @Nullable Duration fallbackTimeout,
    AckPoint ackPoint,
    Duration fsyncInterval,
    @Nullable Integer waitCount,
    @Nullable ReplicationSettings requested) {

  public ReplicationSettings(
      ReplicationMode mode,
      @Nullable Duration fallbackTimeout,
      AckPoint ackPoint,
      Duration fsyncInterval) {
    this(mode, fallbackTimeout, ackPoint, fsyncInterval, null, null);
  }

  /** Returns the values that configure a server where no file or server setting applies. */
  public ReplicationSettings resolveRequested() {
    return requested == null ? this : requested;
  }

  /** Returns the number of replicas that must confirm a write while all nodes are up. */
  public int countAwaitedReplicas(int nodeCount) {
    return waitCount == null ? mode.countAwaitedReplicas(nodeCount) : waitCount;
  }

  /** Returns the settings of servers whose commits wait for {@code awaitedCount} replicas. */
  public ReplicationSettings withObserved(
      int nodeCount,
      int awaitedCount,
      @Nullable Duration observedFallback,
      AckPoint observedAckPoint) {
    ReplicationSettings base = resolveRequested();
    // With two nodes, semi-sync and sync wait for the same replica.
    ReplicationMode observedMode =
        Stream.concat(Stream.of(base.mode), Stream.of(ReplicationMode.values()))
            .filter(candidate -> candidate.countAwaitedReplicas(nodeCount) == awaitedCount)
            .findFirst()
            .orElse(ReplicationMode.SEMI_SYNC);
    Integer count =
        observedMode.countAwaitedReplicas(nodeCount) == awaitedCount ? null : awaitedCount;
    ReplicationSettings observed =
        new ReplicationSettings(
            observedMode, observedFallback, observedAckPoint, fsyncInterval, count, null);
    return observed.equals(base) ? base : observed.withRequested(base);
  }

  public ReplicationSettings withRequested(ReplicationSettings newRequested) {
    return new ReplicationSettings(
        mode, fallbackTimeout, ackPoint, fsyncInterval, waitCount, newRequested);
  }

  public String formatFallbackTimeout() {
    return fallbackTimeout == null ? "never" : Durations.format(fallbackTimeout);
  }
}
