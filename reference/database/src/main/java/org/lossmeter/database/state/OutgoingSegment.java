package org.lossmeter.database.state;

import java.io.IOException;
import java.util.List;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogPosition;

/**
 * Reads one segment for a state transfer. The same log gives the same segments on every node, so a
 * replica can append the bytes unchanged. Confined to the node's thread.
 */
public final class OutgoingSegment {
  private static final int CHUNK_BYTES = 256 << 10;

  private final SegmentHeader header;
  private final ByteReader newKeys;
  private final FrameReader reader;
  private long offset;
  private int chunkCount;

  /**
   * @throws MalformedDataException if no segment of {@code state} begins at {@code start}
   */
  public OutgoingSegment(StateStore state, LogPosition start) {
    List<Checkpoint.Boundary> boundaries = state.listBoundariesFrom(start);
    if (boundaries.size() < 2 || !boundaries.get(0).position().equals(start)) {
      throw new MalformedDataException("no segment begins at " + start);
    }
    Checkpoint.Boundary end = boundaries.get(1);
    newKeys = state.getKeys().viewKeys(boundaries.get(0).keyCount(), end.keyCount());
    offset = boundaries.get(0).stateOffset();
    header =
        new SegmentHeader(
            state.getCheckpointHistory().withEnd(end.position()),
            offset,
            end.stateOffset(),
            end.keyCount(),
            newKeys.getRemaining());
    reader = new FrameReader(state.getFile(), CHUNK_BYTES);
  }

  public SegmentHeader getHeader() {
    return header;
  }

  public boolean hasRemaining() {
    return offset < header.endOffset();
  }

  /**
   * Returns the next keys, or else the next blocks, valid until the next call. Fails if a block is
   * corrupt, because the replica would request it again indefinitely.
   */
  public SegmentChunk readChunk() throws IOException {
    return new SegmentChunk(header.startOffset(), chunkCount++, readBytes());
  }

  private ByteReader readBytes() throws IOException {
    if (newKeys.hasRemaining()) {
      return newKeys.readSlice(Math.min(CHUNK_BYTES, newKeys.getRemaining()));
    }
    ByteReader blocks = reader.readVerifiedChunk(StateStore.FILE_NAME, offset, header.endOffset());
    offset += blocks.getRemaining();
    return blocks;
  }
}
