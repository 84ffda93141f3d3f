package org.lossmeter.ledger.log;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.lossmeter.ledger.protocol.StreamPrefix;

/**
 * Locates one stream's entries in the ledger file. Each entry points to its predecessor on disk, so
 * memory holds only one checkpoint per 512 KiB of the stream. Not thread-safe.
 */
public final class StreamIndex {
  private static final int SEGMENT_BYTES = 512 << 10;

  /** The end of a stream prefix. */
  record Checkpoint(long entryCount, long lastLocation, long digest) {}

  /** The entries after {@code start}, up to {@code end}. */
  record Segment(Checkpoint start, Checkpoint end) {}

  private final int id;
  private final String name;
  private final TreeMap<Long, Checkpoint> checkpoints = new TreeMap<>();
  private Checkpoint appendedEnd = new Checkpoint(0, 0, 0);
  private Checkpoint durableEnd = appendedEnd;
  private int bytesSinceCheckpoint;

  StreamIndex(int id, String name) {
    this.id = id;
    this.name = name;
    checkpoints.put(0L, appendedEnd);
  }

  public String getName() {
    return name;
  }

  public long getAppendedCount() {
    return appendedEnd.entryCount();
  }

  public long getDurableCount() {
    return durableEnd.entryCount();
  }

  public StreamPrefix getDurablePrefix() {
    return new StreamPrefix(name, durableEnd.entryCount(), durableEnd.digest());
  }

  int getId() {
    return id;
  }

  Checkpoint getAppendedEnd() {
    return appendedEnd;
  }

  void addEntry(long location, ByteBuffer payload) {
    appendedEnd =
        new Checkpoint(
            getAppendedCount() + 1,
            location,
            StreamPrefix.extendDigest(appendedEnd.digest(), payload));
    bytesSinceCheckpoint += LogFormat.getLength(location);
    if (bytesSinceCheckpoint >= SEGMENT_BYTES) {
      checkpoints.put(getAppendedCount(), appendedEnd);
      bytesSinceCheckpoint = 0;
    }
  }

  void markDurable(Checkpoint end) {
    durableEnd = end;
  }

  /** Returns the durable segment that contains {@code index}, which must be durable. */
  Segment findSegment(long index) {
    Map.Entry<Long, Checkpoint> next = checkpoints.higherEntry(index);
    return new Segment(
        Objects.requireNonNull(checkpoints.floorEntry(index)).getValue(),
        next != null && next.getKey() <= getDurableCount() ? next.getValue() : durableEnd);
  }
}
