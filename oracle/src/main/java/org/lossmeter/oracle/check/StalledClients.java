package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * The clients that {@code conditions.timeout_share} may have stalled in each of the tap's
 * intervals. Their queued and skipped writes never reach the wire, so the load check leaves them
 * out.
 */
final class StalledClients {
  /** The documented limits of a cancel and of the reconnect that counts as part of a stall. */
  private static final long RECONNECT_MILLIS = 2000 + 1000;

  private final Map<Long, Set<Integer>> clientsByInterval = new HashMap<>();
  private final JsonNode load;

  StalledClients(JsonNode settings, WireHistory wire) {
    load = settings.required("load");
    if (settings.at("/conditions/timeout_share").asDouble() == 0) {
      return;
    }
    Map<Integer, TreeSet<Long>> ackTimes = new HashMap<>();
    wire.streamRanges()
        .filter(range -> range.reply() == Reply.ACK)
        .forEach(
            range ->
                ackTimes
                    .computeIfAbsent(range.clientId(), unused -> new TreeSet<>())
                    .add(range.sentMillis()));
    for (ConnectionRecord connection : wire.connections) {
      OptionalLong startMillis =
          connection.ranges().stream()
              .filter(range -> range.reply() == Reply.NONE)
              .mapToLong(WriteRange::sentMillis)
              .min();
      if (startMillis.isPresent()) {
        connection.ranges().stream()
            .map(WriteRange::clientId)
            .distinct()
            .forEach(
                clientId ->
                    addStall(
                        clientId,
                        startMillis.getAsLong(),
                        ackTimes
                            .getOrDefault(clientId, new TreeSet<>())
                            .higher(startMillis.getAsLong())));
      }
    }
  }

  boolean isStalled(WriteRange range) {
    return getClients(range.sentMillis()).contains(range.clientId());
  }

  /** Returns the other clients' share of the rate, taking the stalled ones to be the busiest. */
  double computeUnstalledShare(long intervalMillis) {
    int stalledCount = getClients(intervalMillis).size();
    return stalledCount == 0 ? 1 : sumZipfWeights(stalledCount + 1) / sumZipfWeights(1);
  }

  private double sumZipfWeights(int firstRank) {
    return IntStream.rangeClosed(firstRank, load.required("clients").asInt())
        .mapToDouble(rank -> Math.pow(rank, -load.path("client_skew").asDouble()))
        .sum();
  }

  private Set<Integer> getClients(long intervalMillis) {
    return clientsByInterval.getOrDefault(intervalMillis, Set.of());
  }

  private void addStall(int clientId, long startMillis, @Nullable Long nextAckMillis) {
    long endMillis =
        Math.min(
            startMillis + Durations.parseMillis(load.required("timeout")) + RECONNECT_MILLIS,
            Objects.requireNonNullElse(nextAckMillis, Long.MAX_VALUE));
    for (long timeMillis = startMillis;
        timeMillis <= endMillis;
        timeMillis += ConnectionRecord.TIME_RESOLUTION_MILLIS) {
      clientsByInterval.computeIfAbsent(timeMillis, unused -> new HashSet<>()).add(clientId);
    }
  }
}
