package org.lossmeter.controller.agents;

/**
 * Limits the restarts of one operation or deadline, because recurring outages would otherwise hide
 * a failure of the database until it ends. Restarts during one outage count once.
 */
public final class RestartLimit {
  private static final int MAX_RESTART_COUNT = 2;

  private int restartCount;
  private long lastOutageMillis = Long.MIN_VALUE;

  /** Returns whether the outage that {@code outageMillis} identifies may cause a restart. */
  public boolean tryRestart(long outageMillis) {
    if (restartCount == 0 || outageMillis != lastOutageMillis) {
      lastOutageMillis = outageMillis;
      restartCount++;
    }
    return restartCount <= MAX_RESTART_COUNT;
  }
}
