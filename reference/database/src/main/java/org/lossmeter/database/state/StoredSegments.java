package org.lossmeter.database.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.FrameReader;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.protocol.SegmentVersion;
import org.lossmeter.storage.StorageFile;

/**
 * Detects changes of the state's segments without decoding them. A reader keeps an entry for each,
 * so small segments count as one, and the last ones are omitted until they fill {@link
 * #GROUP_BYTES}. Usable on any thread.
 */
public final class StoredSegments {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int GROUP_BYTES = 8 << 20;

  private final StorageFile file;
  private final List<Checkpoint.Boundary> boundaries = new ArrayList<>();
  private final ByteReader encodedKeys;

  /** Must be called on the node's thread. */
  public StoredSegments(StateStore state) {
    file = state.getFile();
    long minOffset = 0;
    for (Checkpoint.Boundary boundary : state.listBoundariesFrom(LogPosition.START)) {
      if (boundary.stateOffset() >= minOffset) {
        boundaries.add(boundary);
        minOffset = boundary.stateOffset() + GROUP_BYTES;
      }
    }
    encodedKeys = state.viewKeys();
  }

  public int getCount() {
    return boundaries.size() - 1;
  }

  public List<SegmentVersion> readVersions() throws IOException {
    List<SegmentVersion> versions = new ArrayList<>();
    ByteReader keys = encodedKeys.duplicate();
    for (int index = 0; index < getCount(); index++) {
      Checkpoint.Boundary start = boundaries.get(index);
      Checkpoint.Boundary end = boundaries.get(index + 1);
      long keyChecksum = readKeys(keys, end.keyCount() - start.keyCount()).getValue();
      String version = file.readVersion(start.stateOffset(), end.stateOffset());
      versions.add(
          new SegmentVersion(end.position(), version == null ? null : version + keyChecksum));
    }
    return versions;
  }

  /**
   * Returns the CRC32C of the keys and the bytes of segment {@code index}. The same log gives the
   * same segments on every node.
   */
  public long computeChecksum(int index) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES);
    Checkpoint.Boundary end = boundaries.get(index + 1);
    CRC32C checksum = readKeys(encodedKeys.duplicate(), end.keyCount());
    long offset = boundaries.get(index).stateOffset();
    for (; offset < end.stateOffset(); offset += buffer.limit()) {
      buffer.clear().limit((int) Math.min(buffer.capacity(), end.stateOffset() - offset));
      FrameReader.readFully(file, buffer, offset);
      checksum.update(buffer.flip());
    }
    return checksum.getValue();
  }

  private static CRC32C readKeys(ByteReader keys, int keyCount) {
    int startOffset = keys.getOffset();
    for (int index = 0; index < keyCount; index++) {
      keys.skipBytes(keys.readSize());
    }
    CRC32C checksum = new CRC32C();
    checksum.update(keys.getArray(), startOffset, keys.getOffset() - startOffset);
    return checksum;
  }
}
