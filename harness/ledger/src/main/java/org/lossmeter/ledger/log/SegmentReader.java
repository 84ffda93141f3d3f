package org.lossmeter.ledger.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Reads a stream's segment by following its entries' back pointers. Not thread-safe. */
final class SegmentReader {
  /** A segment that other streams spread over more bytes than this is read entry by entry. */
  private static final int MAX_SPAN_BYTES = 4 << 20;

  private final FileWindow window;

  SegmentReader(PositionalReader file) {
    window = new FileWindow(file);
  }

  /** Returns the entries from {@code firstIndex} to the end of {@code segment}. */
  List<byte[]> readEntries(StreamIndex.Segment segment, long firstIndex) throws IOException {
    long location = segment.end().lastLocation();
    long spanStart = LogFormat.getEndPosition(segment.start().lastLocation());
    long spanBytes = LogFormat.getEndPosition(location) - spanStart;
    if (firstIndex == segment.start().entryCount() && spanBytes <= MAX_SPAN_BYTES) {
      window.loadRange(spanStart, (int) spanBytes);
    }
    byte[][] entries = new byte[(int) (segment.end().entryCount() - firstIndex)][];
    for (int offset = entries.length - 1; offset >= 0; offset--) {
      ByteBuf record = readRecord(LogFormat.getPosition(location), LogFormat.getLength(location));
      location = record.getLong(LogFormat.PREVIOUS_LOCATION_OFFSET);
      entries[offset] = ByteBufUtil.getBytes(record.skipBytes(LogFormat.PAYLOAD_OFFSET));
    }
    return Arrays.asList(entries);
  }

  private ByteBuf readRecord(long position, int length) throws IOException {
    if (!window.containsRange(position, length)) {
      window.loadRange(position, length);
    }
    ByteBuf record = window.getRange(position, length);
    if (!LogFormat.isIntact(record)) {
      throw new IOException("Ledger record at position " + position + " fails its checksum");
    }
    return record;
  }
}
