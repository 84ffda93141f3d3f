package org.lossmeter.database.state;

import java.util.Arrays;
import org.lossmeter.database.format.ByteSlices;
import org.lossmeter.database.format.IntColumn;

/**
 * The rows applied since the last segment, in log order. An append writes only sequential memory;
 * rows are grouped by key when they are flushed or read. Confined to the node's thread, except that
 * any thread may call {@link #getValues} and {@link #sortRows} once appends have ended.
 */
final class Memtable {
  /**
   * Row indexes ordered by key ID and then by list index.
   *
   * @param keyEnds for each key ID, the index in {@code rows} after its last row
   */
  record SortedRows(IntColumn rows, IntColumn keyEnds) {}

  /** A row's key ID and value offset. */
  private static final int ROW_OVERHEAD_BYTES = 2 * Integer.BYTES;

  private final IntColumn keyIds = new IntColumn();
  private final ByteSlices values = new ByteSlices();

  /** A backward linked list per key, extended by reads. A link is a row index plus 1, or 0. */
  private final IntColumn previousLinks = new IntColumn();

  private int[] lastLinks = new int[0];
  private final int maxBytes;
  private boolean reserved;

  /** The first append allocates the usual size, so that the arrays do not grow by copying. */
  Memtable(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  boolean isFull(int keyCount) {
    return values.getCount() >= StateStore.computeMaxMemtableRows(keyCount)
        || values.getByteCount() + ROW_OVERHEAD_BYTES * values.getCount() >= maxBytes;
  }

  /** Returns the values by row index. */
  ByteSlices getValues() {
    return values;
  }

  /** Appends each of {@code newValues} under the key ID at the same index. */
  void appendRows(int[] newKeyIds, ByteSlices newValues) {
    if (!reserved && newValues.getCount() > 0) {
      reserveRows(newValues.getByteCount() / newValues.getCount());
    }
    int firstRow = values.getCount();
    values.addSlices(newValues);
    System.arraycopy(
        newKeyIds, 0, keyIds.resize(values.getCount()), firstRow, newValues.getCount());
  }

  /** Runs a counting sort. Every key ID must be below {@code keyCount}. */
  SortedRows sortRows(int keyCount) {
    SortedRows sorted = new SortedRows(new IntColumn(), new IntColumn());
    int rowCount = keyIds.getCount();
    int[] rows = sorted.rows().resize(rowCount);
    int[] cursors = sorted.keyEnds().resize(keyCount);
    Arrays.fill(cursors, 0);
    for (int row = 0; row < rowCount; row++) {
      cursors[keyIds.getInt(row)]++;
    }
    int start = 0;
    for (int keyId = 0; keyId < keyCount; keyId++) {
      int keyRowCount = cursors[keyId];
      cursors[keyId] = start;
      start += keyRowCount;
    }
    for (int row = 0; row < rowCount; row++) {
      rows[cursors[keyIds.getInt(row)]++] = row;
    }
    return sorted;
  }

  /** Passes the values of {@code keyId} to {@code range}, from the last to the first it needs. */
  void readRange(int keyId, ListRange range) {
    linkNewRows();
    int link = keyId < lastLinks.length ? lastLinks[keyId] : 0;
    for (; link > 0 && !range.isComplete(); link = previousLinks.getInt(link - 1)) {
      range.prependValues(values, link - 1, 1);
    }
  }

  Memtable copyRows() {
    Memtable copy = new Memtable(0);
    copy.appendRows(keyIds.resize(keyIds.getCount()), values);
    return copy;
  }

  void clear() {
    keyIds.resize(0);
    values.clear();
    previousLinks.resize(0);
    Arrays.fill(lastLinks, 0);
  }

  private void reserveRows(int valueBytes) {
    // The last batch ends after the expected size.
    int rowCount =
        (int)
            Math.min(
                StateStore.computeMaxMemtableRows(0), maxBytes / (valueBytes + ROW_OVERHEAD_BYTES));
    rowCount += rowCount / 32;
    reserved = true;
    values.ensureCapacity(rowCount, rowCount * valueBytes);
    keyIds.resize(rowCount);
  }

  private void linkNewRows() {
    for (int row = previousLinks.getCount(); row < keyIds.getCount(); row++) {
      int keyId = keyIds.getInt(row);
      if (keyId >= lastLinks.length) {
        lastLinks = Arrays.copyOf(lastLinks, 2 * keyId + 1);
      }
      previousLinks.addInt(lastLinks[keyId]);
      lastLinks[keyId] = row + 1;
    }
  }
}
