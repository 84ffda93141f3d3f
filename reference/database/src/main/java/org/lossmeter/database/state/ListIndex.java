package org.lossmeter.database.state;

import java.util.Arrays;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/** The length and the last block of each list in the state file, by key ID. Not thread-safe. */
final class ListIndex {
  private final long[] rowCounts;
  private final long[] lastBlocks;

  ListIndex(int keyCount) {
    rowCounts = new long[keyCount];
    lastBlocks = new long[keyCount];
    Arrays.fill(lastBlocks, Block.NO_OFFSET);
  }

  /** Returns a copy that covers exactly {@code keyCount} keys. */
  ListIndex copyWithKeyCount(int keyCount) {
    ListIndex copy = new ListIndex(keyCount);
    int sharedCount = Math.min(keyCount, getKeyCount());
    System.arraycopy(rowCounts, 0, copy.rowCounts, 0, sharedCount);
    System.arraycopy(lastBlocks, 0, copy.lastBlocks, 0, sharedCount);
    return copy;
  }

  int getKeyCount() {
    return rowCounts.length;
  }

  long getRowCount(int keyId) {
    return keyId < rowCounts.length ? rowCounts[keyId] : 0;
  }

  long getLastBlock(int keyId) {
    return keyId < lastBlocks.length ? lastBlocks[keyId] : Block.NO_OFFSET;
  }

  void addRun(int keyId, int rowCount, long blockOffset) {
    rowCounts[keyId] += rowCount;
    lastBlocks[keyId] = blockOffset;
  }

  /** Undoes one of the blocks that lie after {@code retainedBytes}; the order does not matter. */
  void removeBlock(Block block, long retainedBytes) {
    for (int run = 0; run < block.getRunCount(); run++) {
      rowCounts[block.getKeyId(run)] -= block.getRowCount(run);
      if (block.getPreviousBlock(run) < retainedBytes) {
        lastBlocks[block.getKeyId(run)] = block.getPreviousBlock(run);
      }
    }
  }

  void writeTo(ByteWriter output) {
    output.writeVarint(getKeyCount());
    for (int keyId = 0; keyId < getKeyCount(); keyId++) {
      output.writeVarint(rowCounts[keyId]);
      output.writeVarint(lastBlocks[keyId] + 1);
    }
  }

  static ListIndex readFrom(ByteReader input) {
    ListIndex index = new ListIndex(input.readSize());
    for (int keyId = 0; keyId < index.getKeyCount(); keyId++) {
      index.rowCounts[keyId] = input.readVarint();
      index.lastBlocks[keyId] = input.readVarint() - 1;
    }
    return index;
  }
}
