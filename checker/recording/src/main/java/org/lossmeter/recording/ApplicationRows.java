package org.lossmeter.recording;

import java.util.TreeSet;
import org.lossmeter.recording.scan.StripedIdentitySet;

/**
 * Collects the rows that the {@code read} query of {@code load.application} returns. A row that
 * names no write of the application is corrupt, so it can never stand in for a probe. Not
 * thread-safe.
 */
public final class ApplicationRows {
  private final ClientSlots slots;
  private final StripedIdentitySet identities = new StripedIdentitySet();
  private final StripedIdentitySet.Inserter inserter = identities.createInserter();
  private final TreeSet<CorruptRow> corruptRows = new TreeSet<>();
  private long corruptRowCount;

  public ApplicationRows(ClientSlots slots) {
    this.slots = slots;
  }

  public void addRow(long clientId, long sequence) {
    if (clientId == (int) clientId
        && slots.isApplicationClient((int) clientId)
        && sequence > 0
        && sequence <= RangeSet.MAX_VALUE) {
      inserter.add((int) clientId, sequence);
    } else {
      corruptRowCount++;
      corruptRows.add(new CorruptRow((int) clientId, sequence, ""));
      if (corruptRows.size() > RowScan.MAX_LISTED_CORRUPT_ROWS) {
        corruptRows.pollLast();
      }
    }
  }

  /** Returns the rows of {@code probes} together with those that were added. Call it once. */
  public RowScan finishWith(RowScan probes) {
    long rowCount = inserter.flush() + corruptRowCount;
    corruptRows.addAll(probes.corruptRows());
    return new RowScan(
        probes.valid().union(identities.getIdentities()),
        probes.duplicates().union(identities.getDuplicates()),
        corruptRows.stream().limit(RowScan.MAX_LISTED_CORRUPT_ROWS).toList(),
        probes.corruptRowCount() + corruptRowCount,
        probes.rowCount() + rowCount);
  }
}
