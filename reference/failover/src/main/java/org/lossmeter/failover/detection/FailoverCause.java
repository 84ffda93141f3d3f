package org.lossmeter.failover.detection;

/** Why the manager replaces the primary. */
public enum FailoverCause {
  UNREACHABLE,
  FSYNC_STALLED,
  RESTARTED,
  NO_PRIMARY,
  SWITCHOVER
}
