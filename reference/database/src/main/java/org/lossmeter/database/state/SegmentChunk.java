package org.lossmeter.database.state;

import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/**
 * The next keys or blocks of a segment in a state transfer.
 *
 * @param segmentOffset the segment's {@link SegmentHeader#startOffset}
 * @param index counts the segment's chunks from 0
 */
public record SegmentChunk(long segmentOffset, int index, ByteReader bytes) {
  public void writeTo(ByteWriter output) {
    output.writeVarint(segmentOffset);
    output.writeVarint(index);
    output.writeBytes(bytes.getArray(), bytes.getOffset(), bytes.getRemaining());
  }

  public static SegmentChunk readFrom(ByteReader input) {
    return new SegmentChunk(input.readVarint(), input.readSize(), input);
  }
}
