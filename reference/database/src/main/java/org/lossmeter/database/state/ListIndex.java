package org.lossmeter.database.state;

import java.util.Arrays;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/** The length of each list in the state file, by key ID. Not thread-safe. */
final class ListIndex {
  private final long[] rowCounts;

  ListIndex(int keyCount) {
    this(new long[keyCount]);
  }

  private ListIndex(long[] rowCounts) {
    this.rowCounts = rowCounts;
  }

  /** Returns a copy that covers exactly {@code keyCount} keys. */
  ListIndex copyWithKeyCount(int keyCount) {
    return new ListIndex(Arrays.copyOf(rowCounts, keyCount));
  }

  int getKeyCount() {
    return rowCounts.length;
  }

  long getRowCount(int keyId) {
    return keyId < rowCounts.length ? rowCounts[keyId] : 0;
  }

  void addRows(int keyId, int rowCount) {
    rowCounts[keyId] += rowCount;
  }

  /** Consumes {@code frames}, and adds the rows of their blocks times {@code sign}, 1 or -1. */
  void countBlocks(ByteReader frames, int sign) {
    Block block = new Block();
    while (frames.hasRemaining()) {
      SegmentFrame frame = SegmentFrame.readFrom(frames);
      if (frame.type() == SegmentFrame.Type.BLOCK) {
        block.readRuns(frame.body());
        for (int run = 0; run < block.getRunCount(); run++) {
          addRows(block.getKeyId(run), sign * block.getRowCount(run));
        }
      }
    }
  }

  void writeTo(ByteWriter output) {
    output.writeVarint(getKeyCount());
    for (long rowCount : rowCounts) {
      output.writeVarint(rowCount);
    }
  }

  static ListIndex readFrom(ByteReader input) {
    ListIndex index = new ListIndex(input.readSize());
    for (int keyId = 0; keyId < index.getKeyCount(); keyId++) {
      index.rowCounts[keyId] = input.readVarint();
    }
    return index;
  }
}
