package org.lossmeter.settings;

/** What the network of each machine carries, sent plus received. */
public record NetworkCapacity(int packetsPerSecond, int megabitsPerSecond) {
  /** A small virtual machine behind a software tunnel; see journal/placement.md. */
  public static final NetworkCapacity DEFAULT = new NetworkCapacity(250_000, 1_000);
}
