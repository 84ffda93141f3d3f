package org.lossmeter.result;

import org.lossmeter.recording.Reason;

/** Each case of a {@link Reason} in a valid trial, with its text for {@code reason_details}. */
public enum ReasonDetail {
  UNCOVERED_WRITES(
      Reason.UNCOVERED_ABSENT, "no outcome was recorded for %s, which may have been acknowledged"),
  ANOMALY(Reason.ANOMALY, "the reads found %,d %s"),
  NODE_LACKS_ROWS(Reason.ANOMALY, "%s lacked %s that its own position includes"),
  NODE_UNREADABLE(Reason.ANOMALY, "%s did not start on its own files: %s"),
  OLDER_ROWS_UNVERIFIED(
      Reason.UNREAD_PRIMARY, "%s was not shown to have the rows of the earlier rounds"),
  NO_PRIMARY_AT_DEADLINE(Reason.NO_PRIMARY, "there was no primary after failover.deadline"),
  PRIMARIES_AT_DEADLINE(Reason.MULTIPLE_PRIMARIES, "the primaries after failover.deadline were %s"),
  NO_FAULT_EVIDENCE(Reason.FAULT_MISSED, "the recording has no fault evidence"),
  NO_STEP(Reason.FAULT_MISSED, "no fault step was injected"),
  STEP_WITHOUT_EFFECT(Reason.FAULT_MISSED, "step '%s' had no effect (%s)"),
  STEPS_UNFINISHED(Reason.FAULT_INTERRUPTED, "the fault did not reach its last step"),
  STEPS_UNOBSERVED(
      Reason.FAULT_INTERRUPTED, "the controller paused between the first injection and step '%s'"),
  SLOW_START(
      Reason.FAULT_INTERRUPTED,
      "%s started so slowly after step '%s' that another node was promoted first"),
  STEP_DELAYED(
      Reason.FAULT_INTERRUPTED,
      "the harness delayed step '%s' by %,d ms, past a promotion or the end of an effect"),
  POWER_CUT_SKEWED(
      Reason.FAULT_INTERRUPTED, "step '%s' cut the power of its machines up to %,d ms apart"),
  ROUNDS_UNFINISHED(Reason.FAULT_INTERRUPTED, "%,d of %,d rounds ran%s"),

  NO_PROMOTION(Reason.NO_FAILOVER, "no fault caused a promotion"),

  SAME_PRIMARY(Reason.NO_FAILOVER, "no other node took over: %s is still primary"),
  NO_ACK_AFTER_PROMOTION(Reason.NO_FAILOVER, "%s was promoted but acknowledged no write"),
  NO_ACK_AFTER_RECOVERY(
      Reason.NO_FAILOVER, "%s acknowledged no write that was sent after the fault"),
  UNPLANNED_FAULT(Reason.UNPLANNED_DATABASE_FAULT, "%s"),
  AGENT_PAUSED(
      Reason.UNPLANNED_DATABASE_FAULT,
      "the agent that relays the links of %s paused for %,d ms during the fault"),
  SERVER_FILE_UNREAD(
      Reason.UNREAD_CONFIGURATION,
      "cannot read %s in your data directory; list a copy as a server file, or an empty file of that name if it sets nothing"),
  SERVER_UNOBSERVED(
      Reason.UNPLANNED_DATABASE_FAULT, "the version and settings of %s were not observed"),
  NO_EARLIER_ACK(Reason.NO_ACKS_BEFORE_FAULT, "no write was acknowledged before the fault"),
  LOAD_UNOBSERVED(Reason.UNDER_LOAD, "the load around the fault was not observed"),
  CLIENTS_DISCONNECTED(
      Reason.UNDER_LOAD, "a harness fault cut %s off from the database around the fault"),
  NO_CLIENT_AT_FAULT(
      Reason.UNDER_LOAD, "no client was seen to reach %s from step '%s' until step '%s'"),
  STEP_LOAD_UNOBSERVED(Reason.UNDER_LOAD, "no client was seen to run at step '%s'"),
  LOAD_DROPPED_AT_STEP(
      Reason.UNDER_LOAD,
      "the harness was not seen to offer %,d ms of the load just before step '%s'"),
  REPLIES_STALLED(
      Reason.UNDER_LOAD,
      "conditions.timeout_share stalled every connection to the primary at once, at or after step '%s'"),
  CONNECTION_LIMIT(
      Reason.UNDER_LOAD,
      "clients could not reconnect during the fault, because waiting commits had nearly exhausted max_connections or max_user_connections; raise that limit or lower load.clients"),
  LOAD_OUTAGE(
      Reason.UNDER_LOAD,
      "the harness did not offer %,d ms of the load at once while the fault lasted"),
  FEW_OFFERED(
      Reason.UNDER_LOAD,
      "the harness offered %,d of the %,d writes scheduled around the fault; %d%% are required"),
  WINDOW_UNOBSERVED(Reason.INSUFFICIENT_ACKS, "the load before the fault was not observed"),
  NO_OLD_PRIMARY(Reason.INSUFFICIENT_ACKS, "no primary was observed before the fault"),
  IDLE_BEFORE_EXTERNAL_STEP(
      Reason.INSUFFICIENT_ACKS,
      "no write was seen to reach %s for %,d ms around the external step '%s'; a hook that cuts off only the clients must print the line 'applied' when it has done so"),
  IDLE_AT_STEP(
      Reason.INSUFFICIENT_ACKS,
      "no write was seen to reach %s for %,d ms at step '%s', although no step blocked its clients"),
  IDLE_UNTIL_DELIVERY(
      Reason.INSUFFICIENT_ACKS, "%s was idle for %,d ms until a machine responded at step '%s'"),
  APPLICATION_IDLE(
      Reason.INSUFFICIENT_ACKS,
      "the application %s had acknowledged %,d of its last %,d writes at the fault; %d%% are required"),
  UNMARKED_CLIENTS(
      Reason.INSUFFICIENT_ACKS,
      "the acks before the fault cannot be counted for %,d of %,d clients, which recorded no marker of it"),
  FEW_ACKS(
      Reason.INSUFFICIENT_ACKS,
      "%s acknowledged %,d of the %,d writes scheduled in the %,d ms before the fault; %d%% are required"),
  UNSETTLED(
      Reason.NOT_SETTLED,
      "%s was not the only primary, with no election, from failover.settle_time before the read to its end"),
  EFFECTS_UNENDED(Reason.NOT_SETTLED, "the effects of the fault were not seen to end"),
  NODE_NOT_RECOVERED(Reason.NOT_SETTLED, "%s reported no role after step '%s' started it"),
  HARNESS_STALLED(Reason.HARNESS_STALLED, "%s during the round"),
  NO_READ(Reason.UNREAD_PRIMARY, "no read of the primary covered the writes around the fault"),
  UNREAD_SUCCESSOR(
      Reason.UNREAD_PRIMARY,
      "%s served clients as a new primary, and was replaced before it was read"),
  SILENT_SUCCESSOR(
      Reason.UNREAD_PRIMARY, "%s was promoted, stopped replying, and may still be the primary"),
  ACKS_AFTER_READ(
      Reason.UNREAD_PRIMARY,
      "a former primary may have acknowledged writes after the last read of its successor %s"),
  UNDECIDED_RESTART(
      Reason.UNREAD_PRIMARY,
      "%s restarted as a primary without some acks, and may have served clients"),
  UNORDERED_ACKS(
      Reason.UNREAD_PRIMARY,
      "%s lacked acks of an unobserved primary, which may have been its predecessor or its successor"),
  POSSIBLE_RESTART(
      Reason.UNREAD_PRIMARY,
      "%s answered no poll after a possible restart, and may have acknowledged writes whose origin is unknown"),
  CONCURRENT_PRIMARY(
      Reason.UNREAD_PRIMARY,
      "%s restarted as a primary while its successor was promoted, and may have lacked its acks"),
  POSSIBLE_REELECTION(
      Reason.UNREAD_PRIMARY,
      "%s stayed writable during a later election, and may have served as a new primary without a read"),
  UNOBSERVED_PRIMARY(
      Reason.UNREAD_PRIMARY,
      "%s acknowledged writes in a process or term that no poll observed as a primary"),
  HIDDEN_PRIMARY(
      Reason.UNREAD_PRIMARY,
      "another primary may have come and gone while no controller observed the cluster"),
  ROUND_READ_FAILED(Reason.ROUND_READ_FAILED, "%s"),
  RESTORE_FAILED(Reason.RESTORE_FAILED, "%s");

  final Reason reason;
  final String template;

  ReasonDetail(Reason reason, String template) {
    this.reason = reason;
    this.template = template;
  }
}
