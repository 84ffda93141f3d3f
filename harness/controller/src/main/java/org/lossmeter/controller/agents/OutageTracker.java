package org.lossmeter.controller.agents;

/** Groups the times at which machines were silent into outages. */
public final class OutageTracker {
  /** Probes fail once a second during an outage, so a longer interval separates two outages. */
  private static final long MAX_INTERVAL_MILLIS = 3_000;

  /** One silent machine is lost sooner, so a longer silence consists of several outages. */
  private static final long MAX_OUTAGE_MILLIS = 120_000;

  private long startMillis = Long.MIN_VALUE;
  private long endMillis = Long.MIN_VALUE;

  /** Returns the start of the latest outage, or {@link Long#MIN_VALUE}. */
  public long getStartMillis() {
    return startMillis;
  }

  /** Returns the last time at which a machine was known to be silent, or {@link Long#MIN_VALUE}. */
  public long getEndMillis() {
    return endMillis;
  }

  void recordSilence(long millis) {
    if (endMillis < millis - MAX_INTERVAL_MILLIS || startMillis < millis - MAX_OUTAGE_MILLIS) {
      startMillis = millis;
    }
    endMillis = millis;
  }
}
