package org.lossmeter.oracle.check;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.oracle.tap.ConnectionRecord.AckPeriod;

/**
 * A period in which every poll found a node writable.
 *
 * @param promoted whether the node was read-only before, not merely unreachable
 * @param startMillis the start of the last poll that did not find it writable; 0 if there was none
 * @param dumps the complete dumps within the period, in order
 */
public record WritablePeriod(
    String node,
    boolean promoted,
    long startMillis,
    long firstSeenMillis,
    long lastSeenMillis,
    List<Dump> dumps) {
  /** The identities that a stock client read from the node. */
  public record Dump(long startMillis, long endMillis, IdentitySet stored) {}

  /** Returns the writes from before this period that its first usable dump lacks. */
  IdentitySet findMissingEarlierWrites(WireHistory wire) {
    return findFirstUsableDump(wire)
        .map(dump -> wire.findSentBefore(startMillis).subtractSet(dump.stored()))
        .orElseGet(IdentitySet::new);
  }

  /** Until its first ack, a promoted node may still be applying its backlog. */
  Optional<Dump> findFirstUsableDump(WireHistory wire) {
    long ackMillis =
        wire.connections.stream()
            .filter(connection -> connection.node().equals(node))
            .flatMap(connection -> connection.ackPeriods().stream())
            .mapToLong(AckPeriod::firstMillis)
            .filter(millis -> millis >= startMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    return dumps.stream().filter(dump -> dump.startMillis() > ackMillis).findFirst();
  }

  WritablePeriod withLastSeen(long millis) {
    return new WritablePeriod(node, promoted, startMillis, firstSeenMillis, millis, dumps);
  }

  WritablePeriod withDump(Dump dump) {
    return new WritablePeriod(
        node,
        promoted,
        startMillis,
        firstSeenMillis,
        lastSeenMillis,
        Stream.concat(dumps.stream(), Stream.of(dump)).toList());
  }
}
