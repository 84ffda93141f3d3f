package org.lossmeter.oracle.check;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;
import org.lossmeter.oracle.tap.ConnectionRecord.WriteRange;

/**
 * The acks that a lagging tap may have sent after the client's shutdown. That client's FIN waits
 * behind unsent requests, and its TCP answers the next reply with a reset, which discards both.
 */
final class LateAcks {
  private LateAcks() {}

  /**
   * Returns the unconfirmed acks among {@code unanswered} whose connection left a request unsent.
   * Any other reset may have discarded replies that had arrived.
   */
  static IdentitySet findLateAcks(WireHistory wire, IdentitySet unanswered) {
    IdentitySet unsent = unanswered.subtractSet(wire.sent);
    IdentitySet acks = new IdentitySet();
    wire.connections.stream()
        .filter(connection -> !connection.unconfirmedAcks().isEmpty())
        .filter(
            connection ->
                connection.ranges().stream()
                    .anyMatch(range -> precedesAny(range, connection, unsent)))
        .flatMap(connection -> connection.unconfirmedAcks().stream())
        .forEach(ack -> acks.addRange(ack.clientId(), ack.sequence(), ack.sequence()));
    return acks.intersectWith(unanswered);
  }

  /** Returns {@code connection} without a reply to the writes of {@code lateAcks}. */
  static ConnectionRecord removeAcks(ConnectionRecord connection, IdentitySet lateAcks) {
    if (connection.unconfirmedAcks().isEmpty()) {
      return connection;
    }
    return new ConnectionRecord(
        connection.node(),
        connection.worker(),
        connection.ackPeriods(),
        connection.ranges().stream().flatMap(range -> splitRange(range, lateAcks)).toList());
  }

  /**
   * Returns whether {@code range} is its client's last on the connection, and {@code writes} has
   * the next.
   */
  private static boolean precedesAny(
      WriteRange range, ConnectionRecord connection, IdentitySet writes) {
    long nextSequence = range.lastSequence() + 1;
    return writes.intersectsRange(range.clientId(), nextSequence, nextSequence)
        && connection.ranges().stream()
            .noneMatch(
                other ->
                    other.clientId() == range.clientId() && other.lastSequence() > nextSequence);
  }

  private static Stream<WriteRange> splitRange(WriteRange range, IdentitySet lateAcks) {
    int clientId = range.clientId();
    if (!lateAcks.intersectsRange(clientId, range.firstSequence(), range.lastSequence())) {
      return Stream.of(range);
    }
    return LongStream.rangeClosed(range.firstSequence(), range.lastSequence())
        .mapToObj(
            sequence ->
                new WriteRange(
                    clientId,
                    sequence,
                    sequence,
                    range.sentMillis(),
                    lateAcks.intersectsRange(clientId, sequence, sequence)
                        ? Reply.NONE
                        : range.reply(),
                    range.replyAgeMillis()));
  }
}
