package org.lossmeter.recording.observation;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * The sums of all workers' counters since the start of the load. A slot is one scheduled write.
 *
 * @param scheduled the slots that were due, including those of a stopped or dead worker
 * @param skipped slots not sent because the database was unreachable or accepted no more
 * @param stalled slots, sent or skipped, that {@code conditions} left without an ack on purpose
 */
public record LoadObservation(
    long millis,
    long scheduled,
    long sent,
    long skipped,
    long stalled,
    long ledgerStallMillis,
    Map<String, Long> acknowledgedByNode) {
  public static final LoadObservation ZERO = new LoadObservation(0, 0, 0, 0, 0, 0, Map.of());

  public LoadObservation {
    acknowledgedByNode = Collections.unmodifiableMap(new TreeMap<>(acknowledgedByNode));
  }

  /** Returns the slots for which the harness was ready. */
  public long countOffered() {
    return sent + skipped;
  }

  /** Returns the slots that the harness missed because a worker was late, stalled or dead. */
  public long countDropped() {
    return Math.max(0, scheduled - countOffered());
  }

  public long countAcknowledged() {
    return acknowledgedByNode.values().stream().mapToLong(Long::longValue).sum();
  }

  public long countAcknowledgedBy(String node) {
    return acknowledgedByNode.getOrDefault(node, 0L);
  }
}
