package org.lossmeter.recording.history;

import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One worker's counters at one time. A slot is one scheduled write.
 *
 * @param millis the time since the start of the load
 * @param scheduled the slots that were due since the start of the load
 * @param skipped slots not sent because the database was unreachable or accepted no more
 * @param stalled slots, sent or skipped, that {@code conditions} left without an ack on purpose
 * @param outstandingByNode the writes that awaited a reply at {@code millis}
 */
public record LoadSample(
    String worker,
    long millis,
    long scheduled,
    long sent,
    long skipped,
    long stalled,
    long ledgerStallMillis,
    Map<String, Long> acknowledgedByNode,
    Map<String, Long> outstandingByNode) {
  public LoadSample {
    Objects.requireNonNull(worker, "worker");
    acknowledgedByNode = Collections.unmodifiableMap(new TreeMap<>(acknowledgedByNode));
    outstandingByNode = Collections.unmodifiableMap(new TreeMap<>(outstandingByNode));
  }
}
