package org.lossmeter.load;

/**
 * What became of the slots that fell due since one worker process joined the schedule. Always
 * {@code scheduled = sent + skippedDisconnected + skippedBackpressure + droppedLate +
 * droppedUnreserved}. The database causes skipped slots, and the harness causes dropped ones.
 *
 * @param scheduled by the worker's clock, so it includes the time in which the worker was stopped
 * @param skippedDisconnected the client had no open connection to a primary
 * @param skippedBackpressure the client's connection accepted no more writes
 * @param droppedLate the worker reached the slot more than 250 ms late
 * @param droppedUnreserved the ledger had not committed the reservation, or its backlog was full
 * @param acknowledged the part of {@code sent} with an ack
 * @param stalled the sent or skipped slots that {@code conditions.timeout_share} left without an
 *     ack. It can decrease slightly, when a reply turns out to have preceded the stall
 */
public record SlotCounters(
    long scheduled,
    long sent,
    long skippedDisconnected,
    long skippedBackpressure,
    long droppedLate,
    long droppedUnreserved,
    long acknowledged,
    long stalled) {
  public static final SlotCounters ZERO = new SlotCounters(0, 0, 0, 0, 0, 0, 0, 0);

  public SlotCounters add(SlotCounters other) {
    return addMultiple(other, 1);
  }

  public SlotCounters subtract(SlotCounters other) {
    return addMultiple(other, -1);
  }

  private SlotCounters addMultiple(SlotCounters other, int factor) {
    return new SlotCounters(
        scheduled + factor * other.scheduled,
        sent + factor * other.sent,
        skippedDisconnected + factor * other.skippedDisconnected,
        skippedBackpressure + factor * other.skippedBackpressure,
        droppedLate + factor * other.droppedLate,
        droppedUnreserved + factor * other.droppedUnreserved,
        acknowledged + factor * other.acknowledged,
        stalled + factor * other.stalled);
  }
}
