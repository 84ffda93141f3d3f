package org.lossmeter.database.state;

import java.io.IOException;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.CounterDictionary;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.MalformedDataException;

/**
 * Reads single lists of one segment. It keeps the last block, so that reading the lists in key ID
 * order decodes each block once. Not thread-safe.
 */
final class SegmentReader {
  private final FrameReader reader;
  private final long startOffset;
  private final CounterDictionary dictionary;

  /** The offset in the segment of each block, then that of the index. */
  private final int[] frameOffsets;

  private final int[] lastKeyIds;
  private Block block = new Block();
  private int[] firstRows = new int[0];
  private int loadedBlockIndex = -1;

  /** {@code reader} reads the state file, and may be shared. */
  SegmentReader(FrameReader reader, long startOffset, long endOffset) throws IOException {
    this.reader = reader;
    this.startOffset = startOffset;
    int indexOffset = reader.readBytes(endOffset - Integer.BYTES, Integer.BYTES).readInt();
    ByteReader index = readBody(SegmentFrame.Type.INDEX, indexOffset, endOffset - startOffset);
    lastKeyIds = new int[index.readSize()];
    frameOffsets = new int[lastKeyIds.length + 1];
    for (int blockIndex = 0; blockIndex < lastKeyIds.length; blockIndex++) {
      frameOffsets[blockIndex] = index.readSize();
      lastKeyIds[blockIndex] = index.readSize();
    }
    frameOffsets[lastKeyIds.length] = indexOffset;
    dictionary =
        CounterDictionary.readFrom(readBody(SegmentFrame.Type.DICTIONARY, 0, frameOffsets[0]));
  }

  /** Passes the list's runs to {@code range}, from the last one back to the first that it needs. */
  void readRange(int keyId, ListRange range) throws IOException {
    int blockIndex = findLastCandidateBlock(keyId);
    while (blockIndex >= 0 && lastKeyIds[blockIndex] >= keyId && !range.isComplete()) {
      loadBlock(blockIndex--);
      int run = block.findRun(keyId);
      if (run >= 0) {
        range.prependValues(block.getValues(), firstRows[run], block.getRowCount(run));
      }
    }
    if (block.getValues().getByteCount() > 2 * StateStore.BLOCK_BYTES) {
      block = new Block();
      loadedBlockIndex = -1;
    }
  }

  /** Returns the first block that ends with a higher key ID, or else the last block. */
  private int findLastCandidateBlock(int keyId) {
    int blockIndex = 0;
    while (blockIndex < lastKeyIds.length - 1 && lastKeyIds[blockIndex] <= keyId) {
      blockIndex++;
    }
    return blockIndex;
  }

  private void loadBlock(int blockIndex) throws IOException {
    if (blockIndex == loadedBlockIndex) {
      return;
    }
    loadedBlockIndex = -1;
    ByteReader body =
        readBody(SegmentFrame.Type.BLOCK, frameOffsets[blockIndex], frameOffsets[blockIndex + 1]);
    block.readRuns(body);
    block.readValues(body, dictionary);
    firstRows = new int[block.getRunCount()];
    for (int run = 1; run < firstRows.length; run++) {
      firstRows[run] = firstRows[run - 1] + block.getRowCount(run - 1);
    }
    loadedBlockIndex = blockIndex;
  }

  /** Both offsets are relative to the segment. The result is valid until the next read. */
  private ByteReader readBody(SegmentFrame.Type type, int frameOffset, long frameEnd)
      throws IOException {
    if (frameOffset >= 0 && frameOffset < frameEnd) {
      SegmentFrame frame =
          SegmentFrame.readFrom(
              reader.readChunk(startOffset + frameOffset, startOffset + frameEnd));
      if (frame.type() == type) {
        return frame.body();
      }
    }
    throw new MalformedDataException(
        "the segment at offset " + startOffset + " has no " + type + " frame at " + frameOffset);
  }
}
