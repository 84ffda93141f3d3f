package org.lossmeter.load;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The counters of one worker process, all taken at one instant.
 *
 * @param elapsedMillis the position in the load's schedule; 0 before the start
 * @param scheduledSlots this worker's slots since the load started, also before this process did
 * @param offeredSlots the slots that were sent or skipped
 * @param sent includes the extra writes that saturate the primary, which have no slot
 * @param skipped slots that passed while their client had no usable connection
 * @param ledgerStallMillis how long some client could not send because its reservation was
 *     uncommitted
 * @param ackToCommit per ledger entry, the time from its oldest outcome to its commit
 * @param writeLatency of the acks since the last rate change
 * @param inFlight the writes that await a reply, except those that {@code conditions} stall
 * @param setupFailure why a load connection failed, if no retry can cure it
 * @param limitRefusalCount the connections that failed with a {@code ConnectionLimitException}
 */
public record WorkerStatus(
    int incarnation,
    State state,
    long elapsedMillis,
    long scheduledSlots,
    long offeredSlots,
    long sent,
    long acknowledged,
    long unanswered,
    long rejected,
    long skipped,
    Map<String, Long> acknowledgedByNode,
    long ledgerStallMillis,
    long ledgerBacklogBytes,
    @Nullable LatencySummary ackToCommit,
    @Nullable LatencySummary writeLatency,
    SlotCounters slots,
    long inFlight,
    RateSchedule rateSchedule,
    @Nullable String setupFailure,
    long limitRefusalCount) {
  public enum State {
    CONNECTING,
    READY,
    RUNNING,
    STOPPED
  }
}
