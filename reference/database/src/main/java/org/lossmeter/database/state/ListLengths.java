package org.lossmeter.database.state;

import java.util.Arrays;

/** The applied length of each list, by key ID. Not thread-safe. */
final class ListLengths {
  private long[] lengths;
  private long[] batchLengths = new long[0];

  ListLengths(ListIndex index) {
    lengths = new long[index.getKeyCount()];
    Arrays.setAll(lengths, index::getRowCount);
  }

  long sumLengths() {
    return Arrays.stream(lengths).sum();
  }

  long getLength(int keyId) {
    return lengths[keyId];
  }

  /**
   * Counts one row for each of the first {@code rowCount} key IDs, which are below {@code
   * keyCount}. Returns the list's length after each row, in an array valid until the next call.
   */
  long[] addRows(int[] keyIds, int rowCount, int keyCount) {
    if (keyCount > lengths.length) {
      lengths = Arrays.copyOf(lengths, keyCount + keyCount / 4);
    }
    if (rowCount > batchLengths.length) {
      batchLengths = new long[2 * rowCount];
    }
    for (int row = 0; row < rowCount; row++) {
      batchLengths[row] = ++lengths[keyIds[row]];
    }
    return batchLengths;
  }
}
