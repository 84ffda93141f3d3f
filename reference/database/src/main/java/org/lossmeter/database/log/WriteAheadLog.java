package org.lossmeter.database.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.format.RowCsv;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.storage.MultipartFile;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageFile;

/** The append-only file of {@link LogBatch} frames. Confined to the node's thread unless stated. */
public final class WriteAheadLog implements Closeable {
  public static final String FILE_NAME = "log";

  /** The size of the truncated tails that a node keeps. The newest is kept whatever its size. */
  public static final long MAX_TAIL_BYTES = 16 << 20;

  private static final Pattern TAIL_NAME = Pattern.compile("truncated-term-([0-9]+)-records-.*");
  private static final int CHUNK_BYTES = 256 << 10;

  private final Storage storage;
  private final MultipartFile file;
  private final long retentionBytes;

  /** The offsets from which readers still need the log. They end their reads on any thread. */
  private final Queue<Long> pinnedOffsets = new ConcurrentLinkedQueue<>();

  private final FrameReader reader;
  private LogHistory history = LogHistory.EMPTY;
  private long committedOffset;

  /** The frames of the last append, which each replica's session and the state read next. */
  private final ByteWriter lastFrames = new ByteWriter();

  private long lastFramesOffset = -1;

  /** Creates a log that is never purged. */
  public WriteAheadLog(Storage storage, int partBytes) throws IOException {
    this(storage, partBytes, Long.MAX_VALUE);
  }

  /** {@code retentionBytes} is the size of the log's end that no purge removes. */
  public WriteAheadLog(Storage storage, int partBytes, long retentionBytes) throws IOException {
    this.retentionBytes = retentionBytes;
    this.storage = storage;
    this.file = new MultipartFile(storage, FILE_NAME, partBytes);
    this.reader = new FrameReader(file, CHUNK_BYTES);
  }

  /**
   * Keeps the valid batches that follow {@code durablePrefix} and makes them durable.
   *
   * @param corruptionHandler runs before anything but a torn last frame is discarded
   */
  public void recover(LogHistory durablePrefix, IoTask corruptionHandler) throws IOException {
    history = durablePrefix;
    if (getEnd().offset() < getStartOffset()) {
      corruptionHandler.run();
      restartAfter(durablePrefix);
    } else if (getEnd().offset() > file.getLength()) {
      restartAfter(durablePrefix);
    }
    boolean corrupt = false;
    long frameEndOffset = 0;
    try {
      for (ByteReader chunk = readUnrecoveredFrames();
          chunk.hasRemaining();
          chunk = readUnrecoveredFrames()) {
        while (chunk.hasRemaining()) {
          ByteReader frame = chunk.readSlice(Frames.peekFrameBytes(chunk));
          frameEndOffset = getEnd().offset() + frame.getRemaining();
          history = extendHistory(frame);
        }
      }
    } catch (MalformedDataException damage) {
      corrupt = frameEndOffset < file.getLength();
    }
    if (getEnd().offset() < file.getLength()) {
      if (corrupt || hasCompleteUnrecoveredBody()) {
        corruptionHandler.run();
      }
      file.truncate(getEnd().offset());
    }
    sync();
  }

  /**
   * Returns whether the file has valid batches from {@code start} to {@code end}. May precede
   * {@link #recover}, and may be called on any thread.
   */
  public boolean isIntact(LogPosition start, LogPosition end) throws IOException {
    if (end.offset() > file.getLength()) {
      return false;
    }
    FrameReader rangeReader = new FrameReader(file, CHUNK_BYTES);
    LogPosition position = start;
    try {
      for (ByteReader frames = rangeReader.readChunk(position.offset(), end.offset());
          frames.hasRemaining();
          frames = rangeReader.readChunk(position.offset(), end.offset())) {
        while (frames.hasRemaining()) {
          position = LogBatch.readFrom(frames).computeEnd(position);
        }
      }
      return position.equals(end);
    } catch (MalformedDataException damage) {
      return false;
    }
  }

  public LogHistory getHistory() {
    return history;
  }

  public LogPosition getEnd() {
    return history.getEnd();
  }

  /** Returns the batch boundary before which the log is purged. May be called on any thread. */
  public long getStartOffset() {
    return file.getStartOffset();
  }

  /** Records that no truncation is expected before {@code offset}. */
  public void markCommitted(long offset) {
    committedOffset = Math.max(committedOffset, offset);
  }

  public long getCommittedOffset() {
    return committedOffset;
  }

  /** Returns the offset before which no rollback, retention or reader needs the log. */
  public long computePurgeLimit() {
    long retainedOffset = Math.max(0, getEnd().offset() - retentionBytes);
    return pinnedOffsets.stream().reduce(Math.min(committedOffset, retainedOffset), Math::min);
  }

  /** Keeps a purge from removing the log after {@code offset}, until the result has run. */
  public Runnable pinOffset(long offset) {
    pinnedOffsets.add(offset);
    return () -> pinnedOffsets.remove(offset);
  }

  /**
   * Advances the log's start by whole files, at most to {@code offset}. Closing the result deletes
   * those files, on any thread.
   */
  public Closeable purgeBefore(long offset) {
    return file.detachPartsBefore(offset);
  }

  /**
   * Durably removes every batch, and continues after {@code prefix}, which the state holds. It must
   * end before the log's start or after its end.
   */
  public void restartAfter(LogHistory prefix) throws IOException {
    file.restartAt(prefix.getEnd().offset());
    history = prefix;
  }

  /** Returns the file, for reads on any thread. */
  public StorageFile getFile() {
    return file;
  }

  /** Appends {@code frames}, or nothing if one is damaged or does not continue the log. */
  public void appendBatches(ByteReader frames) throws IOException {
    LogHistory extended = extendHistory(frames.duplicate());
    file.append(frames.asByteBuffer());
    lastFramesOffset = getEnd().offset();
    lastFrames.clear();
    lastFrames.writeBytes(frames.getArray(), frames.getOffset(), frames.getRemaining());
    history = extended;
  }

  /**
   * Returns one or more frames between two batch boundaries, valid until the next read or append.
   * Fails if one is corrupt, because a replica would request it again indefinitely.
   */
  public ByteReader readBatches(long startOffset, long endOffset) throws IOException {
    if (startOffset == lastFramesOffset && endOffset - startOffset == lastFrames.getLength()) {
      return lastFrames.asReader();
    }
    return reader.readVerifiedChunk(FILE_NAME, startOffset, endOffset);
  }

  /** Makes everything appended so far durable. May be called on any thread. */
  public synchronized void sync() throws IOException {
    file.sync();
  }

  /**
   * Moves the unpurged records after {@code end} into a CSV file and makes the rest durable. If
   * {@code end} precedes the log's start, the log is empty afterwards.
   */
  public void truncate(LogPosition end) throws IOException {
    committedOffset = Math.min(committedOffset, end.offset());
    String tailName = saveTail(end);
    sync();
    if (end.offset() < getStartOffset()) {
      restartAfter(history.withEnd(end));
    } else {
      file.truncate(end.offset());
      history = history.withEnd(end);
    }
    deleteOldTails(tailName);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private ByteReader readUnrecoveredFrames() throws IOException {
    return reader.readChunk(getEnd().offset(), file.getLength());
  }

  /** A length field that damage has raised to the end of the file or beyond is no torn write. */
  private boolean hasCompleteUnrecoveredBody() throws IOException {
    long byteCount = Math.min(file.getLength() - getEnd().offset(), Frames.MAX_FRAME_BYTES);
    return Frames.hasCompleteBody(reader.readBytes(getEnd().offset(), (int) byteCount));
  }

  private LogHistory extendHistory(ByteReader frames) {
    LogHistory extended = history;
    while (frames.hasRemaining()) {
      extended = extended.withEnd(LogBatch.readFrom(frames).computeEnd(extended.getEnd()));
    }
    return extended;
  }

  /**
   * Keeps {@code newestName}, and the tails of the highest terms that fit {@link #MAX_TAIL_BYTES}
   * beside it.
   */
  private void deleteOldTails(String newestName) throws IOException {
    List<String> names =
        storage.listFiles().stream()
            .filter(name -> !name.equals(newestName))
            .map(TAIL_NAME::matcher)
            .filter(Matcher::matches)
            .sorted(Comparator.comparingLong(match -> -Long.parseLong(match.group(1))))
            .map(Matcher::group)
            .toList();
    long byteCount = measureFile(newestName);
    for (String name : names) {
      byteCount += measureFile(name);
      if (byteCount > MAX_TAIL_BYTES) {
        storage.deleteFile(name);
      }
    }
  }

  private long measureFile(String name) throws IOException {
    try (StorageFile tail = storage.openFile(name)) {
      return tail.getLength();
    }
  }

  /** Returns the name of the new file. */
  private String saveTail(LogPosition start) throws IOException {
    LogPosition end = getEnd();
    String name =
        "truncated-term-"
            + end.term()
            + "-records-"
            + (start.recordCount() + 1)
            + "-"
            + end.recordCount()
            + ".csv";
    try (StorageFile tail = storage.openFile(name)) {
      tail.truncate(0);
      tail.append(UTF_8.encode(RowCsv.HEADER_LINE));
      long offset = Math.max(start.offset(), getStartOffset());
      while (offset < end.offset()) {
        ByteReader frames = readBatches(offset, end.offset());
        offset += frames.getRemaining();
        String lines =
            RowCsv.formatLines(
                sink -> {
                  while (frames.hasRemaining()) {
                    LogBatch.readFrom(frames).readRecords(sink);
                  }
                });
        tail.append(ByteBuffer.wrap(lines.getBytes(UTF_8)));
      }
      tail.sync();
    }
    return name;
  }
}
