package org.lossmeter.adapter;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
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
 * @param probesAfterFault the round's probes that were sent after the fault's marker
 * @param faultedNode the primary at that marker, or the empty string
 */
public record ExpectedRows(
    IdentitySet required,
    IdentitySet witnesses,
    IdentitySet abandoned,
    IdentitySet recent,
    IdentitySet probesAfterFault,
    String faultedNode) {
  public static ExpectedRows createEmpty() {
    return new ExpectedRows(
        new IdentitySet(),
        new IdentitySet(),
        new IdentitySet(),
        new IdentitySet(),
        new IdentitySet(),
        "");
  }

  /**
   * Returns the required rows that {@code node}, which has {@code stored}, lacks although it is
   * past them.
   *
   * @param ordered whether each client's acknowledged probes were committed in sequence
   */
  public IdentitySet findMissingRows(
      String node, IdentitySet stored, ClientSlots slots, boolean ordered) {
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
    IdentitySet gaps = absent.intersect(passed);
    // A replica can stop after the last required probe, between two reordered commits.
    boolean pastMarker = node.equals(faultedNode) || !probesAfterFault.intersect(stored).isEmpty();
    return pastMarker ? gaps : gaps.subtract(slots.selectApplicationWrites(recent));
  }

  public byte[] encodeRows() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream output = new DataOutputStream(new GZIPOutputStream(bytes))) {
      for (IdentitySet rows : List.of(required, witnesses, abandoned, recent, probesAfterFault)) {
        RowScan.of(rows).writeTo(output);
      }
      output.writeUTF(faultedNode);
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
          RowScan.readFrom(input).valid(),
          input.readUTF());
    }
  }
}
