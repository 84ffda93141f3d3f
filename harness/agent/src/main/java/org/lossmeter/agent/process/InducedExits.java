package org.lossmeter.agent.process;

import java.util.Set;

/**
 * Recognizes the exits that a database node performs itself because of a fault step or a restore.
 * An exit by a signal from another process is never one of them. Thread-safe.
 */
final class InducedExits {
  /** An exit by a signal has this code plus the signal's number. */
  private static final int SIGNAL_EXIT_BASE = 128;

  /** SIGILL, SIGABRT, SIGBUS, SIGFPE and SIGSEGV, with which a server ends on damaged files. */
  private static final Set<Integer> CRASH_SIGNALS = Set.of(4, 6, 7, 8, 11);

  private static final int NO_INCARNATION = Integer.MAX_VALUE;

  private int incarnationAfterWipe = NO_INCARNATION;
  private int firstRestoreIncarnation = NO_INCARNATION;
  private int lastRestoreExit = NO_INCARNATION;
  private boolean lastRestoreExitWasReady;

  /** Whether a wipe or a repeated failure explains the failed starts since the last restore. */
  private boolean damageKnown;

  private boolean startFailed;
  private long seenCrashCount;
  private long unplannedCrashCount;

  /** {@code nextIncarnation} may refuse to start on the wiped disk. */
  synchronized void recordWipe(int nextIncarnation) {
    incarnationAfterWipe = nextIncarnation;
    damageKnown = true;
  }

  /**
   * Returns whether a failed start in a restore shows damaged files. A single one does not, because
   * a server also exits by itself after SIGTERM or the kill of a child.
   */
  synchronized boolean recordFailedStart() {
    damageKnown |= startFailed;
    startFailed = true;
    return damageKnown;
  }

  /** Returns whether a start failed on intact files before the restore succeeded. */
  synchronized boolean recordRestoreSuccess() {
    boolean unexplained = startFailed && !damageKnown;
    startFailed = false;
    damageKnown = false;
    return unexplained;
  }

  /** Until {@link #endRestore}, the restore handles the exits from {@code nextIncarnation} on. */
  synchronized void beginRestore(int nextIncarnation) {
    firstRestoreIncarnation = nextIncarnation;
    lastRestoreExit = NO_INCARNATION;
  }

  /**
   * Returns whether {@code lastIncarnation} started and then crashed during the restore. The
   * restore did not replace it, so that exit is unplanned after all.
   */
  synchronized boolean endRestore(int lastIncarnation) {
    firstRestoreIncarnation = NO_INCARNATION;
    return lastRestoreExit == lastIncarnation && lastRestoreExitWasReady;
  }

  /**
   * Returns whether the exit of {@code incarnation} was induced.
   *
   * @param diskRefused whether a step has just made one of its disk operations fail
   */
  synchronized boolean recordExit(int incarnation, boolean wasReady, boolean diskRefused) {
    if (diskRefused || (incarnation == incarnationAfterWipe && !wasReady)) {
      return true;
    }
    if (incarnation >= firstRestoreIncarnation) {
      lastRestoreExit = incarnation;
      lastRestoreExitWasReady = wasReady;
      return true;
    }
    return false;
  }

  /**
   * Returns how many of a supervised server's {@code crashCount} crashes no step has induced. Those
   * since the last call were induced if {@code diskRefused}.
   */
  synchronized long countUnplannedCrashes(long crashCount, boolean diskRefused) {
    if (crashCount > seenCrashCount) {
      unplannedCrashCount += diskRefused ? 0 : crashCount - seenCrashCount;
      seenCrashCount = crashCount;
    }
    return unplannedCrashCount;
  }

  /** Returns false if another process ended this one with a signal. */
  static boolean isOwnExit(int exitCode) {
    return exitCode <= SIGNAL_EXIT_BASE || CRASH_SIGNALS.contains(exitCode - SIGNAL_EXIT_BASE);
  }
}
