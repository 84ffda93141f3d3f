package org.lossmeter.adapter;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.RowScan;

/**
 * What the ledger and a round's read show of the history that the other nodes share with the
 * settled primary. A node's own rows then prove how far it has come, with no replication position.
 *
 * @param required the settled primary's rows that were committed before the round's failover
 * @param witnesses probes that follow all of {@code required} in any log that has them
 * @param abandoned the round's writes that the settled primary lacks
 * @param recent the writes of the round
 * @param commitOrders what else is known of the application's rows, which commit in any order
 * @param wholeRound holds only for a node with the same probes of the round as the settled primary,
 *     and no abandoned write
 */
public record ExpectedRows(
    IdentitySet required,
    IdentitySet witnesses,
    IdentitySet abandoned,
    IdentitySet recent,
    List<CommitOrder> commitOrders,
    CommitOrder wholeRound) {
  /**
   * A log that has any of {@code laterProbes} has all of {@code rows}.
   *
   * @param laterUnlessRetried further such probes, provided that no probe is sent twice
   */
  public record CommitOrder(
      IdentitySet rows, IdentitySet laterProbes, IdentitySet laterUnlessRetried) {
    public CommitOrder(IdentitySet rows, IdentitySet laterProbes) {
      this(rows, laterProbes, new IdentitySet());
    }

    IdentitySet findMissingRows(IdentitySet stored, boolean ordered) {
      IdentitySet later = ordered ? laterProbes.union(laterUnlessRetried) : laterProbes;
      return later.intersect(stored).isEmpty() ? new IdentitySet() : rows.subtract(stored);
    }
  }

  public ExpectedRows(
      IdentitySet required, IdentitySet witnesses, IdentitySet abandoned, IdentitySet recent) {
    this(
        required,
        witnesses,
        abandoned,
        recent,
        List.of(),
        new CommitOrder(new IdentitySet(), new IdentitySet()));
  }

  public static ExpectedRows createEmpty() {
    return new ExpectedRows(
        new IdentitySet(), new IdentitySet(), new IdentitySet(), new IdentitySet());
  }

  /** Returns every row that {@link #findMissingRows} can return. */
  public IdentitySet listCheckedRows() {
    return commitOrders.stream()
        .map(CommitOrder::rows)
        .reduce(required.union(wholeRound.rows()), IdentitySet::union);
  }

  /**
   * Returns the rows that a node with {@code stored} lacks although it is past them.
   *
   * @param ordered whether each client's acknowledged probes were committed in sequence
   */
  public IdentitySet findMissingRows(IdentitySet stored, ClientSlots slots, boolean ordered) {
    IdentitySet missing = findMissingRequiredRows(stored, slots, ordered);
    for (CommitOrder order : commitOrders) {
      missing = missing.union(order.findMissingRows(stored, ordered));
    }
    boolean followsPrimary =
        abandoned.intersect(stored).isEmpty()
            && slots.selectProbeWrites(recent).subtract(abandoned).subtract(stored).isEmpty();
    return followsPrimary ? missing.union(wholeRound.findMissingRows(stored, ordered)) : missing;
  }

  private IdentitySet findMissingRequiredRows(
      IdentitySet stored, ClientSlots slots, boolean ordered) {
    IdentitySet absent = required.subtract(stored);
    IdentitySet absentProbes = slots.selectProbeWrites(absent);
    // A node that lost the end of its log, and then took writes, also lacks required probes.
    boolean pastFork = absentProbes.isEmpty() && !abandoned.intersect(stored).isEmpty();
    if (pastFork || !witnesses.intersect(stored).isEmpty()) {
      return absent;
    }
    IdentitySet present = required.intersect(stored);
    IdentitySet passed = new IdentitySet();
    for (int clientId : present.getClientIds()) {
      // An application commits in any order, so only the probes show that the node has come so far.
      if (slots.isApplicationClient(clientId) ? absentProbes.isEmpty() : ordered) {
        passed.add(clientId, 1, present.getRanges(clientId).getMaximum());
      }
    }
    // A log can end after its last probe, between two reordered commits of this round.
    return absent.intersect(passed).subtract(slots.selectApplicationWrites(recent));
  }

  public byte[] encodeRows() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(new GZIPOutputStream(bytes))) {
      for (IdentitySet rows : List.of(required, witnesses, abandoned, recent)) {
        RowScan.of(rows).writeTo(output);
      }
      output.writeInt(commitOrders.size());
      for (CommitOrder order : commitOrders) {
        writeOrder(order, output);
      }
      writeOrder(wholeRound, output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** Reverses {@link #encodeRows}. */
  public static ExpectedRows decodeRows(byte[] bytes) throws IOException {
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(new GZIPInputStream(new ByteArrayInputStream(bytes))))) {
      return new ExpectedRows(
          RowScan.readFrom(input).valid(),
          RowScan.readFrom(input).valid(),
          RowScan.readFrom(input).valid(),
          RowScan.readFrom(input).valid(),
          readOrders(input),
          readOrder(input));
    }
  }

  private static void writeOrder(CommitOrder order, DataOutputStream output) throws IOException {
    RowScan.of(order.rows()).writeTo(output);
    RowScan.of(order.laterProbes()).writeTo(output);
    RowScan.of(order.laterUnlessRetried()).writeTo(output);
  }

  private static List<CommitOrder> readOrders(DataInputStream input) throws IOException {
    List<CommitOrder> orders = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      orders.add(readOrder(input));
    }
    return orders;
  }

  private static CommitOrder readOrder(DataInputStream input) throws IOException {
    return new CommitOrder(
        RowScan.readFrom(input).valid(),
        RowScan.readFrom(input).valid(),
        RowScan.readFrom(input).valid());
  }
}
