package org.lossmeter.controller.round;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.NodeStatus;
import org.lossmeter.adapter.Position;

/**
 * Finds until when a primary still reached all of its replicas, from the nodes' statuses alone. A
 * partition cannot have begun earlier, even if the load's acks had stopped.
 */
final class ReplicaContact {
  /** The last sample at which the primary had each position. */
  private final NavigableMap<Position, Long> millisByPosition = new TreeMap<>();

  private @Nullable Position replicated;
  private long lastMillis;

  /** The highest position of any replica. */
  private @Nullable Position maxReceived;

  /** The first sample at which the primary was ahead of that position. */
  private long undeliveredMillis = Long.MAX_VALUE;

  long getLastMillis() {
    return lastMillis;
  }

  /** Returns since when no replica has received the primary's log, or else the maximum value. */
  long getUndeliveredMillis() {
    return undeliveredMillis;
  }

  /** {@code statuses} were requested after {@code millis}. */
  void recordSample(long millis, List<NodeStatus> statuses) {
    List<NodeStatus> primaries = statuses.stream().filter(NodeStatus::primary).toList();
    List<Position> positions =
        statuses.stream().filter(status -> !status.primary()).map(NodeStatus::received).toList();
    if (primaries.size() != 1 || positions.isEmpty()) {
      return;
    }
    Position written = primaries.get(0).received();
    millisByPosition.put(written, millis);
    recordReceipt(millis, written, Collections.max(positions));
    // A heartbeat shows only the direction to the primary, so it does not count after a write that
    // no replica has received.
    Long silenceMillis = primaries.get(0).replicaSilenceMillis();
    Map.Entry<Position, Long> delivered = millisByPosition.floorEntry(Collections.max(positions));
    if (silenceMillis != null && delivered != null) {
      lastMillis = Math.max(lastMillis, Math.min(millis - silenceMillis, delivered.getValue()));
    }
    // A replica can be ahead, because it was asked later or has transactions of its own.
    Position common = Collections.min(List.of(written, Collections.min(positions)));
    Map.Entry<Position, Long> earlier = millisByPosition.lowerEntry(common);
    if (earlier != null && !Collections.min(positions).equals(replicated)) {
      lastMillis = Math.max(lastMillis, earlier.getValue());
    }
    replicated = Collections.min(positions);
  }

  private void recordReceipt(long millis, Position written, Position received) {
    if (!received.equals(maxReceived)) {
      maxReceived = received;
      undeliveredMillis = Long.MAX_VALUE;
    }
    if (written.compareTo(received) > 0) {
      undeliveredMillis = Math.min(undeliveredMillis, millis);
    }
  }
}
