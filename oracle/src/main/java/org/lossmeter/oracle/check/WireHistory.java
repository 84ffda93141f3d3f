package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.oracle.OracleJson;
import org.lossmeter.oracle.tap.ConnectionRecord;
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
  long lateAckCount;

  WireHistory(List<ConnectionRecord> connections) {
    this.connections = connections;
    connections.forEach(
        connection -> connection.ranges().forEach(range -> addWrites(connection, range)));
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
                        record.ranges(),
                        record.unconfirmedAcks())));
      }
    }
    WireHistory wire = new WireHistory(connections);
    return files.hasFile("recording/SHA256SUMS")
        ? wire.withoutLateAcks(new RecordedOutcomes(files).getOutcome("unanswered"))
        : wire;
  }

  /** Returns this history without its {@link LateAcks} among {@code unanswered}. */
  WireHistory withoutLateAcks(IdentitySet unanswered) {
    IdentitySet lateAcks = LateAcks.findLateAcks(this, unanswered);
    if (lateAcks.isEmpty()) {
      return this;
    }
    WireHistory history =
        new WireHistory(
            connections.stream()
                .map(connection -> LateAcks.removeAcks(connection, lateAcks))
                .toList());
    history.lateAckCount = lateAcks.countIdentities();
    return history;
  }

  Stream<WriteRange> streamRanges() {
    return connections.stream().flatMap(connection -> connection.ranges().stream());
  }

  /** Returns the writes whose every attempt was certainly sent before {@code timeMillis}. */
  IdentitySet findSentBefore(long timeMillis) {
    IdentitySet later = new IdentitySet();
    streamRanges()
        .filter(range -> range.sentMillis() + ConnectionRecord.TIME_RESOLUTION_MILLIS > timeMillis)
        .forEach(range -> addRange(later, range));
    return sent.subtractSet(later);
  }

  /**
   * Returns the acks of {@code node} on the connections whose acks ended before {@code timeMillis}.
   */
  IdentitySet findAcknowledgedBefore(String node, long timeMillis) {
    return new WireHistory(
            connections.stream()
                .filter(connection -> connection.node().equals(node))
                .filter(
                    connection ->
                        connection.ackPeriods().stream()
                            .allMatch(period -> period.lastMillis() < timeMillis))
                .toList())
        .acknowledged;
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
