package org.lossmeter.agent.process;

import java.time.Duration;

/** Decides from a process's unplanned exits whether another restart is futile. Not thread-safe. */
final class CrashLoopDetector {
  private static final int MAX_CRASH_COUNT = 3;

  /** A signal may come from the kernel's OOM killer, but also from an operator's test. */
  private static final int MAX_EXIT_COUNT = 20;

  /** Failures that end within this time, such as a port that is still bound, are transient. */
  private static final Duration MIN_LOOP_DURATION = Duration.ofSeconds(5);

  /** An exit that follows the previous one by more than this starts a new series. */
  private static final Duration MAX_EXIT_INTERVAL = Duration.ofMinutes(5);

  private int crashCount;
  private int exitCount;
  private long firstExitNanos;
  private long lastExitNanos;

  /**
   * Returns whether the process is now in a crash loop.
   *
   * @param killed whether SIGKILL or SIGTERM ended the process, and not an error of its own
   */
  boolean recordExit(boolean killed, long nowNanos) {
    if (exitCount == 0 || nowNanos - lastExitNanos > MAX_EXIT_INTERVAL.toNanos()) {
      crashCount = 0;
      exitCount = 0;
      firstExitNanos = nowNanos;
    }
    lastExitNanos = nowNanos;
    exitCount++;
    crashCount += killed ? 0 : 1;
    return (crashCount >= MAX_CRASH_COUNT || exitCount >= MAX_EXIT_COUNT)
        && nowNanos - firstExitNanos >= MIN_LOOP_DURATION.toNanos();
  }

  int getExitCount() {
    return exitCount;
  }
}
