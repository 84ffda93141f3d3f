package org.lossmeter.ledger.protocol;

import java.util.concurrent.TimeUnit;

/**
 * The fixed parameters of one ledger.
 *
 * @param quorumTimeoutNanos the longest tolerated interval without contact among a majority
 */
public record Membership(int nodeCount, long quorumTimeoutNanos) {
  private static final long MAX_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  public int getMajoritySize() {
    return Quorum.computeMajoritySize(nodeCount);
  }

  public long getHeartbeatIntervalNanos() {
    return Math.min(MAX_HEARTBEAT_INTERVAL_NANOS, quorumTimeoutNanos / 10);
  }
}
