package org.lossmeter.simulation.trial;

import java.util.EnumSet;
import java.util.List;

/**
 * A failure of the machine that first hosts {@code process}. It begins {@code delayMillis} after
 * the controller reaches {@code stage} in {@code round} or a later one.
 *
 * @param durationMillis the length of a pause, or the time until a restart
 */
record MachineFailure(
    Kind kind, String process, int round, Stage stage, long delayMillis, long durationMillis) {
  enum Kind {
    /** The machine loses power and never answers again. */
    LOST,
    /** The agent and its processes exit, and the machine refuses connections. */
    REFUSING,
    /** The agent and its processes exit, and the agent returns with its files. */
    RESTARTED,
    /** The machine is lost, and one with an empty disk takes its address. */
    REPLACED,
    DISK_FULL,
    /** The whole machine pauses. After more than the lease, its agent has stopped the attempt. */
    SILENT,
    /** Only the agent pauses. */
    SLOW_AGENT,
    /** Only {@code process} pauses, and its agent notices. */
    STOPPED_PROCESS,
    /** The machine is cut off from all others. Only its own controller can renew its lease. */
    PARTITIONED
  }

  /** The kinds that random scenarios draw. The simulated ledger has no partition of its nodes. */
  static final List<Kind> DRAWN_KINDS =
      List.copyOf(EnumSet.complementOf(EnumSet.of(Kind.PARTITIONED)));

  boolean leavesCallsUnanswered() {
    return EnumSet.of(Kind.LOST, Kind.REPLACED, Kind.SILENT, Kind.SLOW_AGENT, Kind.PARTITIONED)
        .contains(kind);
  }

  /** Returns whether the machine continues afterwards as if nothing had happened. */
  boolean isPause() {
    return kind == Kind.STOPPED_PROCESS
        || ((kind == Kind.SILENT || kind == Kind.SLOW_AGENT || kind == Kind.PARTITIONED)
            && durationMillis <= SimulatedMachine.LEASE_MILLIS);
  }
}
