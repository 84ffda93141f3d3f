package org.lossmeter.oracle.check;

import java.util.List;
import org.lossmeter.oracle.tap.ConnectionRecord;
import org.lossmeter.oracle.tap.ConnectionRecord.Reply;

/**
 * The last complete dump of a promoted node while it was writable.
 *
 * @param readOnlyMillis when the node was last asked and found read-only before the promotion
 */
public record PromotionDump(
    String node, long readOnlyMillis, long dumpStartMillis, IdentitySet stored) {
  /** Returns the acknowledged writes that any of {@code dumps} should hold and does not. */
  public static IdentitySet findLoss(List<PromotionDump> dumps, WireHistory wire) {
    return dumps.stream()
        .filter(dump -> dump.followsOwnAck(wire))
        .map(dump -> dump.findAbsentAcks(wire))
        .reduce(new IdentitySet(), IdentitySet::unionWith);
  }

  /** Before its first ack, a promoted node may still be applying its backlog. */
  private boolean followsOwnAck(WireHistory wire) {
    return wire.connections.stream()
        .filter(connection -> connection.node().equals(node))
        .anyMatch(
            connection -> {
              Long ackMillis = connection.firstAckMillis();
              return ackMillis != null
                  && readOnlyMillis <= ackMillis
                  && ackMillis < dumpStartMillis;
            });
  }

  private IdentitySet findAbsentAcks(WireHistory wire) {
    IdentitySet earlierAcks = new IdentitySet();
    wire.streamRanges()
        .filter(
            range ->
                range.reply() == Reply.ACK
                    && range.sentMillis() + ConnectionRecord.TIME_RESOLUTION_MILLIS
                        <= readOnlyMillis)
        .forEach(range -> WireHistory.addRange(earlierAcks, range));
    return earlierAcks.subtractSet(stored);
  }
}
