package org.lossmeter.common;

/** The values of {@link Event#kind()}, each with the keys of its details. */
public final class EventKinds {
  public static final String FAULT_STEP = "fault_step";
  public static final String FALLBACK_TO_ASYNC = "fallback_to_async";
  public static final String SEMI_SYNC_RESUMED = "semi_sync_resumed";
  public static final String FAILURE_DETECTED = "failure_detected";

  /** Details: term, received, applied, and unit (records, bytes or transactions). */
  public static final String CANDIDATE_POSITION = "candidate_position";

  /** Details: term. */
  public static final String CANDIDATE_UNREACHABLE = "candidate_unreachable";

  /** Details: term, policy. */
  public static final String PROMOTION = "promotion";

  /** Details: records. */
  public static final String BACKLOG_DISCARDED = "backlog_discarded";

  /** Details: records. */
  public static final String LOG_TRUNCATED = "log_truncated";

  public static final String RESUMED_AS_PRIMARY = "resumed_as_primary";

  /** Details: discarded_bytes. */
  public static final String POWER_CUT = "power_cut";

  /** Details: planned. */
  public static final String PROCESS_EXIT = "process_exit";

  public static final String PROCESS_RESTART = "process_restart";
  public static final String CONTROLLER_TAKEOVER = "controller_takeover";

  private EventKinds() {}
}
