package org.lossmeter.database.state;

import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.log.LogHistory;

/**
 * Announces a segment of a state transfer. Its new keys follow, and then its blocks.
 *
 * @param history the log up to the segment's end
 * @param keyCount the number of keys in the state at the segment's end
 * @param keyBytes the encoded size of the keys that the segment creates
 */
public record SegmentHeader(
    LogHistory history, long startOffset, long endOffset, int keyCount, int keyBytes) {
  public void writeTo(ByteWriter output) {
    history.writeTo(output);
    output.writeVarint(startOffset);
    output.writeVarint(endOffset);
    output.writeVarint(keyCount);
    output.writeVarint(keyBytes);
  }

  public static SegmentHeader readFrom(ByteReader input) {
    return new SegmentHeader(
        LogHistory.readFrom(input),
        input.readVarint(),
        input.readVarint(),
        input.readSize(),
        input.readSize());
  }
}
