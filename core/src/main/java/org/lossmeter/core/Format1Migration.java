package org.lossmeter.core;

/**
 * Relates the results that were published with a format 1 recording to its current result. Format 1
 * has the same files as format 2 but no observations, and its results counted a write that is only
 * in the log as present.
 */
public final class Format1Migration {
  public static final int FORMAT_VERSION = 1;

  private Format1Migration() {}

  public static boolean isFormat1(TrialRecord trial) {
    return trial.formatVersion() == FORMAT_VERSION;
  }

  /** Returns {@code counts} as format 1 published them: equal, unless a write is log-only. */
  public static Counts computePublishedCounts(Counts counts) {
    return new Counts(
        counts.issued(),
        counts.present() + counts.countLogOnly(),
        counts.lost(),
        counts.indeterminate() - counts.countLogOnly(),
        counts.acknowledgedPresent() + counts.acknowledgedLogOnly(),
        0,
        counts.unansweredPresent() + counts.unansweredLogOnly(),
        counts.unansweredAbsent() - counts.unansweredLogOnly(),
        0,
        counts.rejectedPresent() + counts.rejectedLogOnly(),
        counts.rejectedAbsent() - counts.rejectedLogOnly(),
        0,
        counts.uncoveredPresent() + counts.uncoveredLogOnly(),
        counts.uncoveredAbsent() - counts.uncoveredLogOnly(),
        0);
  }
}
