package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.AckPeriod;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/** The merged records of a trial's taps. Its replies are those that reached a client's socket. */
public final class WireHistory {
  final IdentitySet sent = new IdentitySet();
  final IdentitySet sentTwice = new IdentitySet();
  final IdentitySet acknowledged = new IdentitySet();
  final IdentitySet refused = new IdentitySet();
  final IdentitySet withoutReply = new IdentitySet();
  final Map<String, IdentitySet> acknowledgedByNode = new TreeMap<>();
  final Map<Integer, String> workersByClient = new HashMap<>();
  final List<ConnectionRecord> connections;
  private final List<ConnectionSummary> summaries;
  private @Nullable List<AckPeriod> ackPeriods;

  /** Spares each round a pass over all ranges. The times are those of the connection's sends. */
  private record ConnectionSummary(
      ConnectionRecord connection,
      long firstMillis,
      long lastMillis,
      List<WriteRange> mergedRanges) {}

  WireHistory(List<ConnectionRecord> connections) {
    this.connections = connections;
    connections.forEach(
        connection -> connection.ranges().forEach(range -> addWrites(connection, range)));
    summaries = connections.stream().map(WireHistory::summarizeConnection).toList();
  }

  /** Replaces each server's address with its name in {@code files}. */
  public static WireHistory readFiles(List<Path> tapFiles, TrialFiles files) throws IOException {
    Map<String, String> namesByAddress = new HashMap<>();
    files
        .listProcesses()
        .forEach(
            process ->
                namesByAddress.put(
                    process.path("address").asText(), process.required("name").asText()));
    List<ConnectionRecord> connections = new ArrayList<>();
    for (Path file : tapFiles) {
      try (MappingIterator<ConnectionRecord> records =
          OracleJson.MAPPER.readerFor(ConnectionRecord.class).readValues(file.toFile())) {
        records.forEachRemaining(
            record ->
                connections.add(
                    new ConnectionRecord(
                        namesByAddress.getOrDefault(record.node(), record.node()),
                        record.worker(),
                        record.ackPeriods(),
                        record.ranges())));
      }
    }
    return new WireHistory(connections);
  }

  Stream<WriteRange> streamRanges() {
    return connections.stream().flatMap(connection -> connection.ranges().stream());
  }

  long findLoadStartMillis() {
    return summaries.stream().mapToLong(ConnectionSummary::firstMillis).min().orElse(0);
  }

  /** Returns the ack periods of all connections, by their start. */
  List<AckPeriod> listAckPeriods() {
    if (ackPeriods == null) {
      ackPeriods =
          connections.stream()
              .flatMap(connection -> connection.ackPeriods().stream())
              .sorted(Comparator.comparingLong(AckPeriod::firstMillis))
              .toList();
    }
    return ackPeriods;
  }

  /** Returns the node of the last ack period that began by {@code timeMillis}. */
  Optional<String> findLastAckingNode(long timeMillis) {
    String node = null;
    long latestMillis = Long.MIN_VALUE;
    for (ConnectionRecord connection : connections) {
      for (AckPeriod period : connection.ackPeriods()) {
        if (latestMillis <= period.firstMillis() && period.firstMillis() <= timeMillis) {
          latestMillis = period.firstMillis();
          node = connection.node();
        }
      }
    }
    return Optional.ofNullable(node);
  }

  /** Returns the writes whose every attempt was certainly sent before {@code timeMillis}. */
  IdentitySet findSentBefore(long timeMillis) {
    IdentitySet later = new IdentitySet();
    long lastEarlierMillis = timeMillis - ConnectionRecord.TIME_RESOLUTION_MILLIS;
    summaries.stream()
        .filter(summary -> summary.lastMillis() > lastEarlierMillis)
        .flatMap(
            summary ->
                summary.firstMillis() > lastEarlierMillis
                    ? summary.mergedRanges().stream()
                    : summary.connection().ranges().stream()
                        .filter(range -> range.sentMillis() > lastEarlierMillis))
        .forEach(range -> addRange(later, range));
    return sent.subtractSet(later);
  }

  /**
   * Returns the acks of {@code node} on the connections whose acks ended before {@code timeMillis}.
   */
  IdentitySet findAcknowledgedBefore(String node, long timeMillis) {
    IdentitySet acks = new IdentitySet();
    summaries.stream()
        .filter(summary -> summary.connection().node().equals(node))
        .filter(
            summary ->
                summary.connection().ackPeriods().stream()
                    .allMatch(period -> period.lastMillis() < timeMillis))
        .flatMap(summary -> summary.mergedRanges().stream())
        .filter(range -> range.reply() == Reply.ACK)
        .forEach(range -> addRange(acks, range));
    return acks;
  }

  /**
   * Returns the time of the first ack on the newest connection on which {@code node} acknowledged
   * one of {@code writes} at its first send, or 0 if there is none.
   */
  long findLastConnectionMillis(String node, IdentitySet writes) {
    IdentitySet sentOnce = writes.subtractSet(sentTwice);
    return connections.stream()
        .filter(connection -> connection.node().equals(node))
        .filter(
            connection ->
                connection.ranges().stream()
                    .anyMatch(
                        range ->
                            range.reply() == Reply.ACK
                                && sentOnce.intersectsRange(
                                    range.clientId(), range.firstSequence(), range.lastSequence())))
        .flatMap(connection -> connection.ackPeriods().stream().limit(1))
        .mapToLong(ConnectionRecord.AckPeriod::firstMillis)
        .max()
        .orElse(0);
  }

  /** Returns a time before the last write under {@code markers} was sent, or 0 if there is none. */
  long findMarkerMillis(Map<Integer, Marker> markers) {
    return streamRanges()
        .filter(range -> Marker.coversWrite(markers, range))
        .mapToLong(WriteRange::sentMillis)
        .max()
        .orElse(0);
  }

  /** Returns the writes that {@code node} acknowledged. */
  Stream<WriteRange> streamAcks(String node) {
    return connections.stream()
        .filter(connection -> connection.node().equals(node))
        .flatMap(connection -> connection.ranges().stream())
        .filter(range -> range.reply() == Reply.ACK);
  }

  /** Merges the adjacent ranges that have the same reply. */
  private static ConnectionSummary summarizeConnection(ConnectionRecord connection) {
    Deque<WriteRange> merged = new ArrayDeque<>();
    for (WriteRange range : connection.ranges()) {
      WriteRange previous = merged.peekLast();
      boolean extendsPrevious =
          previous != null
              && previous.clientId() == range.clientId()
              && previous.lastSequence() + 1 == range.firstSequence()
              && previous.reply() == range.reply();
      merged.add(
          new WriteRange(
              range.clientId(),
              extendsPrevious ? merged.removeLast().firstSequence() : range.firstSequence(),
              range.lastSequence(),
              range.sentMillis(),
              range.reply(),
              range.replyAgeMillis()));
    }
    LongSummaryStatistics times =
        connection.ranges().stream().mapToLong(WriteRange::sentMillis).summaryStatistics();
    return new ConnectionSummary(connection, times.getMin(), times.getMax(), List.copyOf(merged));
  }

  private void addWrites(ConnectionRecord connection, WriteRange range) {
    workersByClient.put(range.clientId(), connection.worker());
    if (!addRange(sent, range)) {
      addRange(sentTwice, range);
    }
    if (range.reply() == Reply.NONE) {
      addRange(withoutReply, range);
    } else if (range.reply() == Reply.ERROR) {
      addRange(refused, range);
    } else if (range.reply() == Reply.ACK) {
      addRange(acknowledged, range);
      addRange(
          acknowledgedByNode.computeIfAbsent(connection.node(), unused -> new IdentitySet()),
          range);
    }
  }

  static boolean addRange(IdentitySet identities, WriteRange range) {
    return identities.addRange(range.clientId(), range.firstSequence(), range.lastSequence());
  }
}
