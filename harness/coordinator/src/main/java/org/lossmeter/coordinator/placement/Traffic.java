package org.lossmeter.coordinator.placement;

/** A rate of network traffic, sent plus received. */
public record Traffic(long packetsPerSecond, long bytesPerSecond) {
  public static final Traffic NONE = new Traffic(0, 0);

  Traffic plus(Traffic other) {
    return new Traffic(
        packetsPerSecond + other.packetsPerSecond, bytesPerSecond + other.bytesPerSecond);
  }

  public Traffic times(double factor) {
    return new Traffic(Math.round(packetsPerSecond * factor), Math.round(bytesPerSecond * factor));
  }

  /** Returns the larger of the shares of the packets and of the bytes of {@code capacity}. */
  double computeShare(Traffic capacity) {
    return Math.max(
        (double) packetsPerSecond / Math.max(1, capacity.packetsPerSecond),
        (double) bytesPerSecond / Math.max(1, capacity.bytesPerSecond));
  }
}
