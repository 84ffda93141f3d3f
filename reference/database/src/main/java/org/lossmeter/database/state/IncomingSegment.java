package org.lossmeter.database.state;

import java.io.IOException;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.MalformedDataException;

/**
 * Appends the chunks of an {@link OutgoingSegment} to the state file. They are no part of the state
 * until {@link StateStore#installSegment} has saved the checkpoint. Confined to the node's thread.
 */
public final class IncomingSegment {
  private final SegmentFile segments;
  private final SegmentHeader header;
  private final ListIndex index;
  private final ByteWriter encodedKeys = new ByteWriter();
  private int missingKeyBytes;
  private int chunkCount;

  IncomingSegment(SegmentFile segments, Checkpoint base, KeyDictionary keys, SegmentHeader header)
      throws IOException {
    if (header.startOffset() != base.getEnd().stateOffset()
        || !header.history().contains(base.getEnd().position())) {
      throw new MalformedDataException(header + " does not follow " + base.getEnd());
    }
    this.segments = segments;
    this.header = header;
    this.index = base.index().copyWithKeyCount(header.keyCount());
    this.missingKeyBytes = header.keyBytes();
    ByteReader olderKeys = keys.viewKeys(0, base.getEnd().keyCount());
    encodedKeys.writeBytes(olderKeys.getArray(), olderKeys.getOffset(), olderKeys.getRemaining());
    segments.discardUnfinishedSegment(base);
  }

  public void appendChunk(SegmentChunk next) throws IOException {
    if (next.segmentOffset() != header.startOffset() || next.index() != chunkCount) {
      throw new MalformedDataException(next + " is not chunk " + chunkCount + " of " + header);
    }
    chunkCount++;
    ByteReader chunk = next.bytes();
    if (missingKeyBytes > 0) {
      missingKeyBytes -= chunk.getRemaining();
      encodedKeys.writeBytes(chunk.getArray(), chunk.getOffset(), chunk.getRemaining());
      return;
    }
    index.countBlocks(chunk.duplicate(), 1);
    segments.getFile().append(chunk.asByteBuffer());
  }

  public boolean isComplete() {
    return segments.getFile().getLength() == header.endOffset();
  }

  SegmentHeader getHeader() {
    return header;
  }

  ListIndex getIndex() {
    return index;
  }

  ByteReader getEncodedKeys() {
    return encodedKeys.asReader();
  }
}
