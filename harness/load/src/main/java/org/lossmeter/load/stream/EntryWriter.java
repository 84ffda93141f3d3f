package org.lossmeter.load.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.history.AckOrigin;

/** Packs records into ledger entries. A record never spans two entries. Not thread-safe. */
final class EntryWriter {
  /** Well below the ledger's limit of 1 MiB. */
  private static final int FULL_ENTRY_BYTES = 256 * 1024;

  private final Consumer<byte[]> entrySink;
  private final ByteBuf buffer = Unpooled.buffer();
  private final List<byte[]> finishedEntries = new ArrayList<>();
  private long entryCount;

  EntryWriter(Consumer<byte[]> entrySink) {
    this.entrySink = entrySink;
  }

  void writeRecord(RecordType type, int clientId, long number) {
    startRecord(type, clientId);
    writeNumber(number);
  }

  void writeRetraction(int clientId, long sequence) {
    writeRecord(RecordType.UNCOVERED, clientId, 0);
    writeNumber(sequence);
  }

  void writeFormerRetraction(int formerClientId, long sequence) {
    writeRetraction(formerClientId, 0);
    writeNumber(sequence);
  }

  void writeOrigin(int clientId, AckOrigin origin) {
    startRecord(RecordType.ORIGIN, clientId);
    writeText(origin.node());
    writeText(origin.processIdentity());
    writeText(origin.term());
  }

  void writeMarker(Marker marker) {
    startRecord(RecordType.MARKER, marker.clientId());
    writeText(marker.step());
    writeNumber(marker.before());
    writeNumber(marker.after());
  }

  /**
   * Passes the records written so far, if any, to the sink. No other method calls the sink, so its
   * failure cannot be swallowed by a reply or RPC handler, which would shift all later ranges.
   */
  void flushEntries() {
    finishEntry();
    finishedEntries.forEach(entrySink);
    finishedEntries.clear();
  }

  /** Returns the number of finished entries, which is also the index of the open one. */
  long getEntryCount() {
    return entryCount;
  }

  private void finishEntry() {
    if (buffer.readableBytes() > 0) {
      finishedEntries.add(ByteBufUtil.getBytes(buffer));
      buffer.clear();
      entryCount++;
    }
  }

  private void startRecord(RecordType type, int clientId) {
    if (buffer.readableBytes() >= FULL_ENTRY_BYTES) {
      finishEntry();
    }
    writeNumber(((long) clientId << RecordType.CODE_BITS) | type.code);
  }

  private void writeNumber(long number) {
    long remaining = number;
    for (; remaining >= 0x80; remaining >>>= 7) {
      buffer.writeByte((byte) (remaining | 0x80));
    }
    buffer.writeByte((byte) remaining);
  }

  private void writeText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    writeNumber(bytes.length);
    buffer.writeBytes(bytes);
  }
}
