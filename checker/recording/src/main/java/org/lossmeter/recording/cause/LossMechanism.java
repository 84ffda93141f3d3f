package org.lossmeter.recording.cause;

import org.lossmeter.common.SnakeCaseLabeled;

/** A way to lose acknowledged writes. It explains a loss, and no rule reads it. */
public enum LossMechanism implements SnakeCaseLabeled {
  CALIBRATION("writes dropped on purpose"),
  REPLACED_DISK("primary restarted without its data"),
  RESTARTED_PRIMARY("restarted primary resumed its role"),
  CANCELLED_COMMIT("cancelled commit reported success"),
  DUPLICATE_KEY("retry met its own unreplicated row"),
  FORCED_SHUTDOWN("shutdown released waiting commits"),
  NO_REPLICA_WAIT("no wait without a connected replica"),
  FALLBACK("fallback to async replication"),
  ASYNC_REPLICATION("async replication"),
  TWO_PRIMARIES("two writable primaries"),
  RETURNED_PRIMARY("deposed primary took over again"),
  BACKLOG_DISCARDED("backlog discarded at promotion"),
  STALE_CANDIDATE("stale replica chosen over a newer one"),
  EMPTIED_REPLICA("replica promoted during a full copy"),
  NO_QUORUM("promotion without a quorum"),
  LOST_SITE("confirming replica lost with the primary's site"),
  BACKLOG_LOST_AT_RESTART("backlog dropped at a replica's restart"),
  UNSYNCED_REPLICA("replica confirmed before fsync"),
  UNSYNCED_COMMIT("unsynced commits lost in a crash"),
  CHANGED_SETTING("setting changed at run time"),
  /** Never a cause by itself: it extends {@link #CANCELLED_COMMIT} to other clients' commits. */
  CANCELLED_GROUP("cancel acknowledged a commit group"),
  /** Never a cause by itself: its overrides complete the fix of any other. */
  UNSAFE_SETTINGS("settings that permit loss");

  private final String title;

  LossMechanism(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }
}
