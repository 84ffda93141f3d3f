package org.lossmeter.database.state;

import java.io.Closeable;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.Frames;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogHistory;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.storage.MultipartFile;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state file and its checkpoint file. {@link #appendSegment} runs on the background thread and
 * may overlap {@link #readRange}; everything else runs on the node's thread.
 */
final class SegmentFile implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFile.class);
  private static final String CHECKPOINT_FILE_NAME = "checkpoint";

  record Recovery(Checkpoint checkpoint, KeyDictionary keys) {}

  private final Storage storage;
  private final MultipartFile file;
  private final FrameReader reader;
  private final FileVerifier verifier;
  private final ByteWriter checkpointBuffer = new ByteWriter();

  /**
   * By the index of the segment. Only {@link #readRange} fills it. A read of all lists visits every
   * segment for each key, so the free heap limits this cache, not a count.
   */
  private final Map<Integer, SoftReference<SegmentReader>> cachedReaders = new HashMap<>();

  SegmentFile(Storage storage, WriteAheadLog log, int partBytes) throws IOException {
    this.storage = storage;
    this.file = new MultipartFile(storage, StateStore.FILE_NAME, partBytes);
    this.verifier = new FileVerifier(log, file);
    this.reader = new FrameReader(file, StateStore.BLOCK_BYTES);
  }

  StorageFile getFile() {
    return file;
  }

  /**
   * Loads the checkpoint. It ends before the first damaged segment. The log rebuilds the rest, or
   * the primary if the log is purged.
   */
  Recovery recover() throws IOException {
    byte[] content = storage.readFile(CHECKPOINT_FILE_NAME);
    Recovery recovery = new Recovery(Checkpoint.EMPTY, new KeyDictionary());
    if (content != null) {
      try {
        recovery = decodeCheckpoint(content);
      } catch (MalformedDataException e) {
        LOGGER.warn("Rebuilding the state from the log: {}", e.getMessage());
        saveCheckpoint(Checkpoint.EMPTY, new ByteReader(new byte[0]));
      }
    }
    discardUnfinishedSegment(recovery.checkpoint());
    return recovery;
  }

  /** Removes the bytes that an interrupted flush or transfer left after {@code checkpoint}. */
  void discardUnfinishedSegment(Checkpoint checkpoint) throws IOException {
    long stateOffset = checkpoint.getEnd().stateOffset();
    if (stateOffset < file.getLength()) {
      file.truncate(stateOffset);
    }
  }

  /** Appends {@code memtable} durably. The log must be durable through {@code history}. */
  Checkpoint appendSegment(
      Checkpoint base, Memtable memtable, LogHistory history, ByteReader encodedKeys, int keyCount)
      throws IOException {
    ListIndex index = base.index().copyWithKeyCount(keyCount);
    discardUnfinishedSegment(base);
    SegmentEncoder.writeSegment(memtable, index, file);
    file.sync();
    List<Checkpoint.Boundary> intact =
        verifier.listIntactBoundaries(base.boundaries(), /* includeUnversioned= */ false);
    if (intact.size() < base.boundaries().size()) {
      throw new IOException(
          "log or state is corrupt after " + intact.get(intact.size() - 1).position());
    }
    Checkpoint checkpoint =
        base.withBoundaries(intact).withSegment(file.getLength(), history, index);
    saveCheckpoint(checkpoint, encodedKeys);
    return checkpoint;
  }

  /** Makes the complete {@code segment} durable, and extends {@code base} by it. */
  Checkpoint commitSegment(Checkpoint base, IncomingSegment segment) throws IOException {
    file.sync();
    Checkpoint checkpoint =
        base.withSegment(file.getLength(), segment.getHeader().history(), segment.getIndex());
    saveCheckpoint(checkpoint, segment.getEncodedKeys());
    return checkpoint;
  }

  /** Removes every segment that holds a record after {@code logOffset}. */
  Checkpoint removeSegments(Checkpoint base, long logOffset, ByteReader encodedKeys)
      throws IOException {
    List<Checkpoint.Boundary> retained =
        base.boundaries().stream()
            .filter(boundary -> boundary.position().offset() <= logOffset)
            .toList();
    Checkpoint.Boundary end = retained.get(retained.size() - 1);
    ListIndex index = base.index().copyWithKeyCount(base.getEnd().keyCount());
    long offset = end.stateOffset();
    while (offset < base.getEnd().stateOffset()) {
      ByteReader frames = reader.readChunk(offset, base.getEnd().stateOffset());
      if (!frames.hasRemaining()) {
        throw new MalformedDataException("the frame at offset " + offset + " is incomplete");
      }
      offset += frames.getRemaining();
      index.countBlocks(frames, -1);
    }
    cachedReaders.clear();
    Checkpoint checkpoint =
        new Checkpoint(
            retained,
            base.history().withEnd(end.position()),
            index.copyWithKeyCount(end.keyCount()));
    saveCheckpoint(checkpoint, encodedKeys);
    file.truncate(end.stateOffset());
    return checkpoint;
  }

  /** Passes the list's runs to {@code range}, from the last one back to the first that it needs. */
  void readRange(Checkpoint checkpoint, int keyId, ListRange range) throws IOException {
    List<Checkpoint.Boundary> boundaries = checkpoint.boundaries();
    for (int index = boundaries.size() - 2; !range.isComplete(); index--) {
      SoftReference<SegmentReader> cached = cachedReaders.get(index);
      SegmentReader segment = cached == null ? null : cached.get();
      if (segment == null) {
        segment =
            new SegmentReader(
                reader,
                boundaries.get(index).stateOffset(),
                boundaries.get(index + 1).stateOffset());
        cachedReaders.put(index, new SoftReference<>(segment));
      }
      segment.readRange(keyId, range);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private Recovery decodeCheckpoint(byte[] content) throws IOException {
    ByteReader body = Frames.readBody(new ByteReader(content));
    Checkpoint checkpoint = Checkpoint.readFrom(body);
    if (checkpoint.getEnd().stateOffset() > file.getLength()) {
      throw new MalformedDataException("the state file ends before " + checkpoint.getEnd());
    }
    ByteReader encodedKeys = body.readSlice(body.readSize());
    List<Checkpoint.Boundary> intact =
        verifier.listIntactBoundaries(checkpoint.boundaries(), /* includeUnversioned= */ true);
    if (intact.size() < checkpoint.boundaries().size()) {
      LogPosition intactEnd = intact.get(intact.size() - 1).position();
      checkpoint = removeSegments(checkpoint, intactEnd.offset(), encodedKeys);
    }
    return new Recovery(
        checkpoint.withBoundaries(intact),
        KeyDictionary.decodeKeys(encodedKeys, checkpoint.getEnd().keyCount()));
  }

  private void saveCheckpoint(Checkpoint checkpoint, ByteReader encodedKeys) throws IOException {
    ByteWriter output = checkpointBuffer;
    output.clear();
    int frameOffset = Frames.startFrame(output);
    checkpoint.writeTo(output);
    output.writeField(encodedKeys.getArray(), encodedKeys.getOffset(), encodedKeys.getRemaining());
    Frames.finishFrame(output, frameOffset);
    storage.replaceFile(CHECKPOINT_FILE_NAME, output.toByteArray());
  }
}
