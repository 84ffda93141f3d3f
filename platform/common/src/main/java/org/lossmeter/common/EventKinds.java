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

  /** A fence or promotion of the built-in manager failed. Details: error. */
  public static final String COMMAND_FAILED = "command_failed";

  /** Details: term, policy. */
  public static final String PROMOTION = "promotion";

  /** Details: records. */
  public static final String BACKLOG_DISCARDED = "backlog_discarded";

  /** Details: records. */
  public static final String LOG_TRUNCATED = "log_truncated";

  public static final String RESUMED_AS_PRIMARY = "resumed_as_primary";

  /** Details: discarded_bytes, torn_writes and the intervals that docs/disks.md lists. */
  public static final String POWER_CUT = "power_cut";

  /** Details: planned, exit_code. */
  public static final String PROCESS_EXIT = "process_exit";

  public static final String PROCESS_RESTART = "process_restart";
  public static final String CONTROLLER_TAKEOVER = "controller_takeover";

  /**
   * The worker that is the source received its first ack from the node, or the first after a gap.
   */
  public static final String ACKS_STARTED = "acks_started";

  /** The agent saw that a signal has stopped the worker that is the node. */
  public static final String WORKER_STOPPED = "worker_stopped";

  /** The end of a {@link #WORKER_STOPPED}. It can also be the start of the worker's exit. */
  public static final String WORKER_CONTINUED = "worker_continued";

  /** The agent of the node did not run for the preceding {@link #PAUSE_MILLIS}. */
  public static final String AGENT_PAUSED = "agent_paused";

  public static final String PAUSE_MILLIS = "pause_millis";

  /** When an {@link #AGENT_PAUSED} began, on the load's clock. The controller adds it. */
  public static final String PAUSE_START_MILLIS = "pause_start_millis";

  /**
   * The agent of a worker or the built-in manager did not return its events after this time, or any
   * if there is no time.
   */
  public static final String EVENTS_MISSING = "events_missing";

  /** The last ack before a gap. Details: after_cancel, the acks that followed a cancel request. */
  public static final String ACKS_STOPPED = "acks_stopped";

  /** A worker's write latency in the window before a fault. Details: p50_micros, p99_micros. */
  public static final String STEADY_LATENCY = "steady_latency";

  /** The node's log has a message that its adapter knows. Details: mechanism, text. */
  public static final String SERVER_LOG = "server_log";

  /** The detail of a {@link #SERVER_LOG} event that says why the node is not promoted. */
  public static final String PROMOTION_OBSTACLE = "promotion_obstacle";

  /**
   * A way in which the node can lose writes under its reported settings. Details: mechanism,
   * observed, inferred, remedy, overrides.
   */
  public static final String POSSIBLE_CAUSE = "possible_cause";

  /** The node's machine takes programs or adapter jars from its local configuration. */
  public static final String LOCAL_PROGRAMS = "local_programs";

  /** A read after the first round returned every row, so it took longer. Details: read. */
  public static final String COMPLETE_READ = "complete_read";

  /** The rate was reduced, because a round's read and restore overran. Details: round. */
  public static final String RATE_REDUCED = "rate_reduced";

  /** The controller had waited {@code failover.deadline} for a round's cluster to settle. */
  public static final String DEADLINE_EXPIRED = "deadline_expired";

  /**
   * The ledger's entry for the finding of a proposed segment. No recording has it. Details: key,
   * entry.
   */
  public static final String DECISION_PROPOSED = "decision_proposed";

  /** The program of {@code load.application} failed or broke its protocol. Details: message. */
  public static final String APPLICATION_PROBLEM = "application_problem";

  /** An {@link #APPLICATION_PROBLEM} has this detail if an ack followed another recorded answer. */
  public static final String RETRACTION = "retraction";

  /** An {@link #APPLICATION_PROBLEM} has this detail if it cannot make a write uncovered. */
  public static final String OUTCOMES_UNAFFECTED = "outcomes_unaffected";

  /**
   * Like {@link #ACKS_STARTED} or {@link #ACKS_STOPPED}, for the application's acks without a node.
   */
  public static final String APPLICATION_ACKS = "application_acks";

  private EventKinds() {}
}
