package org.lossmeter.ledger.log;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.lossmeter.ledger.protocol.Fields;
import org.lossmeter.ledger.protocol.Proposal;

/** Reads a ledger file from its start to its first torn or corrupt record. */
public final class LogScanner {
  private static final int READ_AHEAD_BYTES = 256 << 10;

  /** Receives the valid records in file order. */
  public interface Visitor {
    /** {@code payload} is valid only during the call. */
    default void visitEntry(String stream, long index, ByteBuffer payload) {}

    default void visitProposal(Proposal proposal) {}

    default void visitNote(String text) {}
  }

  /**
   * The valid prefix of a file.
   *
   * @param attemptId null if the file has no valid record
   */
  public record Result(@Nullable String attemptId, long validLength, List<StreamIndex> streams) {}

  private final FileWindow window;
  private final long fileLength;
  private final Visitor visitor;
  private final List<StreamIndex> streams = new ArrayList<>();
  private @Nullable String attemptId;
  private long position;

  private LogScanner(PositionalReader file, long fileLength, Visitor visitor) {
    this.window = new FileWindow(file);
    this.fileLength = fileLength;
    this.visitor = visitor;
  }

  public static Result scanFile(PositionalReader file, long fileLength, Visitor visitor)
      throws IOException {
    return new LogScanner(file, fileLength, visitor).scanRecords();
  }

  private Result scanRecords() throws IOException {
    while (fileLength - position >= LogFormat.HEADER_BYTES) {
      int length = readBytes(LogFormat.HEADER_BYTES).getInt(LogFormat.LENGTH_OFFSET);
      if (length < LogFormat.HEADER_BYTES
          || length > Math.min(LogFormat.MAX_RECORD_BYTES, fileLength - position)) {
        break;
      }
      ByteBuf record = readBytes(length);
      if (!LogFormat.isIntact(record) || !applyRecord(record)) {
        break;
      }
      position += length;
    }
    streams.forEach(stream -> stream.markDurable(stream.getAppendedEnd()));
    return new Result(attemptId, position, streams);
  }

  /** Returns false if {@code record} cannot follow the records before it. */
  private boolean applyRecord(ByteBuf record) {
    byte type = record.skipBytes(LogFormat.TYPE_OFFSET).readByte();
    if ((type == LogFormat.IDENTITY) != (position == 0)) {
      return false;
    }
    switch (type) {
      case LogFormat.IDENTITY -> attemptId = Fields.readString(record);
      case LogFormat.STREAM ->
          streams.add(new StreamIndex(streams.size(), Fields.readString(record)));
      case LogFormat.PROPOSAL -> visitor.visitProposal(Fields.readProposal(record));
      case LogFormat.NOTE -> visitor.visitNote(Fields.readString(record));
      default -> {
        return type == LogFormat.ENTRY && applyEntry(record);
      }
    }
    return true;
  }

  private boolean applyEntry(ByteBuf record) {
    int streamId = record.readInt();
    if (streamId < 0 || streamId >= streams.size()) {
      return false;
    }
    StreamIndex stream = streams.get(streamId);
    if (record.readLong() != stream.getAppendedEnd().lastLocation()) {
      return false;
    }
    visitor.visitEntry(stream.getName(), stream.getAppendedCount(), record.nioBuffer());
    stream.addEntry(LogFormat.packLocation(position, record.capacity()), record.nioBuffer());
    return true;
  }

  private ByteBuf readBytes(int length) throws IOException {
    if (!window.containsRange(position, length)) {
      window.loadRange(
          position, (int) Math.min(Math.max(length, READ_AHEAD_BYTES), fileLength - position));
    }
    return window.getRange(position, length);
  }
}
