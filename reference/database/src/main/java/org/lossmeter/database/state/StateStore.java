package org.lossmeter.database.state;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;
import org.lossmeter.database.format.MalformedDataException;
import org.lossmeter.database.log.LogBatch;
import org.lossmeter.database.log.LogHistory;
import org.lossmeter.database.log.LogPosition;
import org.lossmeter.database.log.LogRecords;
import org.lossmeter.database.log.WriteAheadLog;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.storage.Storage;
import org.lossmeter.storage.StorageFile;

/**
 * The lists that result from applying a prefix of the log. Rows collect in a memtable, which a
 * background thread appends to the state file as one segment when it is full. Memory depends on the
 * number of keys and not on the number of rows. Confined to the node's thread.
 */
public final class StateStore implements Closeable {
  public static final String FILE_NAME = "state";
  public static final int DEFAULT_MEMTABLE_BYTES = 16 << 20;

  /** With the batch that reaches it, a segment's dictionary codes still fit 17 bits. */
  private static final int SMALL_SEGMENT_ROWS = (1 << 17) - 4096;

  /** A block ends with the first value that makes it this large before encoding. */
  public static final int BLOCK_BYTES = 32 << 10;

  public static final int MAX_KEY_COUNT = 2_000_000;
  private static final int MAX_TOTAL_KEY_BYTES = 32 << 20;

  private final WriteAheadLog log;
  private final SegmentFile segments;
  private final BackgroundWorker flushWorker;
  private final Runnable flushListener;
  private final LogRecords records = new LogRecords();
  private Memtable activeMemtable;

  /** Holds the rows between the checkpoint and the active memtable; empty except during a flush. */
  private Memtable flushingMemtable;

  private KeyDictionary keys;
  private ListLengths lengths;
  private Checkpoint checkpoint;
  private LogPosition applied;

  /**
   * Opens the state at its last checkpoint.
   *
   * @param flushListener runs after each flush, when {@link #applyLog} can make progress again
   */
  public StateStore(
      Storage storage,
      WriteAheadLog log,
      BackgroundWorker flushWorker,
      int memtableBytes,
      int partBytes,
      Runnable flushListener)
      throws IOException {
    this.log = log;
    this.segments = new SegmentFile(storage, log, partBytes);
    this.flushWorker = flushWorker;
    this.flushListener = flushListener;
    this.activeMemtable = new Memtable(memtableBytes);
    this.flushingMemtable = new Memtable(memtableBytes);
    SegmentFile.Recovery recovery = segments.recover();
    this.keys = recovery.keys();
    this.checkpoint = recovery.checkpoint();
    this.lengths = new ListLengths(checkpoint.index());
    this.applied = checkpoint.getEnd().position();
  }

  /**
   * Returns the row count at which a memtable is full, unless its size limit comes first. Each
   * segment rewrites the checkpoint, whose size follows {@code keyCount}.
   */
  public static long computeMaxMemtableRows(long keyCount) {
    return Math.max(SMALL_SEGMENT_ROWS, keyCount);
  }

  public LogPosition getApplied() {
    return applied;
  }

  public LogHistory getCheckpointHistory() {
    return checkpoint.history();
  }

  /**
   * Applies the log up to the batch boundary {@code endOffset}, or until both memtables are full.
   *
   * @param lengthListener receives, for each record in order, the new length of its list
   */
  public void applyLog(long endOffset, LongConsumer lengthListener) throws IOException {

    try {
      while (ensureMemtableCapacity() && applied.offset() < endOffset) {
        ByteReader frames = log.readBatches(applied.offset(), endOffset);
        while (frames.hasRemaining() && ensureMemtableCapacity()) {
          LogBatch batch = LogBatch.readFrom(frames);
          LogPosition end = batch.computeEnd(applied);
          applyBatch(batch, lengthListener);
          applied = end;
        }
      }
    } catch (MalformedDataException e) {
      throw new IOException("log is corrupt after " + applied, e);
    }
  }

  /**
   * Undoes every record after {@code position} by returning to a segment boundary at or before it.
   */
  public void rollBack(LogPosition position) throws IOException {
    flushWorker.awaitIdle();
    if (applied.offset() <= position.offset()) {
      return;
    }
    ByteReader encodedKeys = keys.viewKeys();
    if (checkpoint.getEnd().position().offset() > position.offset()) {
      checkpoint = segments.removeSegments(checkpoint, position.offset(), encodedKeys);
    }
    resetToCheckpoint(encodedKeys);
  }

  /**
   * Returns the position at which a state transfer must begin. The caller must not apply the log
   * again until the transfer has ended.
   */
  public LogPosition prepareTransfer() throws IOException {
    flushWorker.awaitIdle();
    return checkpoint.getEnd().position();
  }

  /** Must follow {@link #prepareTransfer}. */
  public IncomingSegment receiveSegment(SegmentHeader header) throws IOException {
    return new IncomingSegment(segments, checkpoint, keys, header);
  }

  /** Durably adds the complete {@code segment}, which holds the rows of the memtable too. */
  public void installSegment(IncomingSegment segment) throws IOException {
    checkpoint = segments.commitSegment(checkpoint, segment);
    resetToCheckpoint(segment.getEncodedKeys());
  }

  KeyDictionary getKeys() {
    return keys;
  }

  private void resetToCheckpoint(ByteReader encodedKeys) {
    activeMemtable.clear();
    lengths = new ListLengths(checkpoint.index());
    keys = keys.withKeys(encodedKeys, checkpoint.getEnd().keyCount());
    applied = checkpoint.getEnd().position();
  }

  /** Returns false for a new key once the applied keys have reached their memory limit. */
  public boolean hasCapacityForKey(byte[] key, int offset, int length) {
    return (keys.getKeyCount() < MAX_KEY_COUNT && keys.getEncodedBytes() < MAX_TOTAL_KEY_BYTES)
        || keys.findKey(key, offset, length) != KeyDictionary.ABSENT;
  }

  public int getKeyCount() {
    return keys.getKeyCount();
  }

  /** Returns a key by its index in creation order. */
  public byte[] getKey(int keyId) {
    return keys.getKey(keyId);
  }

  public long countRows() {
    return lengths.sumLengths();
  }

  public long getListLength(byte[] key) {
    int keyId = keys.findKey(key, 0, key.length);
    return keyId == KeyDictionary.ABSENT ? 0 : lengths.getLength(keyId);
  }

  /** Reads a list between two inclusive indexes. A negative index counts from the list's end. */
  public ListRange readRange(byte[] key, long firstIndex, long lastIndex) throws IOException {
    long length = getListLength(key);
    long startIndex = firstIndex < 0 ? Math.max(0, length + firstIndex) : firstIndex;
    long endIndex = (lastIndex < 0 ? length + lastIndex : Math.min(lastIndex, length - 1)) + 1;
    if (startIndex >= endIndex) {
      return new ListRange(0, 0, 0);
    }
    int keyId = keys.findKey(key, 0, key.length);
    ListRange range = new ListRange(length, startIndex, endIndex);
    activeMemtable.readRange(keyId, range);
    flushingMemtable.readRange(keyId, range);
    segments.readRange(checkpoint, keyId, range);
    return range;
  }

  /** Returns the state file, for reads on any thread. */
  public StorageFile getFile() {
    return segments.getFile();
  }

  /** Returns the last segment boundary at or before {@code start}, and all later ones. */
  public List<Checkpoint.Boundary> listBoundariesFrom(LogPosition start) {
    return listBoundariesFrom(start.offset());
  }

  /** Returns whether {@code logOffset} precedes {@link #findLogStart}. */
  public boolean isLogPurged(long logOffset) {
    return listBoundariesFrom(logOffset).get(0).position().offset() < log.getStartOffset();
  }

  /** Returns the first segment boundary from which the log is whole, and so verified. */
  public LogPosition findLogStart() {
    return listBoundariesFrom(log.getStartOffset()).stream()
        .map(Checkpoint.Boundary::position)
        .filter(position -> position.offset() >= log.getStartOffset())
        .findFirst()
        .orElseThrow();
  }

  private List<Checkpoint.Boundary> listBoundariesFrom(long logOffset) {
    List<Checkpoint.Boundary> boundaries = checkpoint.boundaries();
    int index = boundaries.size() - 1;
    while (boundaries.get(index).position().offset() > logOffset) {
      index--;
    }
    return boundaries.subList(index, boundaries.size());
  }

  public ByteReader viewKeys() {
    return keys.viewKeys();
  }

  /**
   * Copies the rows after the last segment boundary. The result encodes them as blocks for a {@link
   * StateDecoder}, on any thread.
   */
  public Supplier<ByteReader> copyUnflushedRows() {
    List<Memtable> memtables = List.of(flushingMemtable.copyRows(), activeMemtable.copyRows());
    int keyCount = keys.getKeyCount();
    return () -> {
      ByteWriter blocks = new ByteWriter();
      ListIndex index = new ListIndex(keyCount);
      memtables.forEach(memtable -> SegmentEncoder.encodeSegment(memtable, index, blocks));
      return blocks.asReader();
    };
  }

  @Override
  public void close() throws IOException {
    flushWorker.awaitIdle();
    segments.close();
  }

  private void applyBatch(LogBatch batch, LongConsumer lengthListener) {
    records.decodeBatch(batch);
    int[] keyIds = keys.internKeys(records.getKeys());
    activeMemtable.appendRows(keyIds, records.getValues());
    long[] newLengths = lengths.addRows(keyIds, batch.recordCount(), keys.getKeyCount());
    for (int row = 0; row < batch.recordCount(); row++) {
      lengthListener.accept(newLengths[row]);
    }
  }

  /** Starts a flush if one is due, and returns whether the active memtable accepts a batch. */
  private boolean ensureMemtableCapacity() {
    if (activeMemtable.isFull(keys.getKeyCount()) && !flushWorker.isBusy()) {
      Memtable fullMemtable = activeMemtable;
      activeMemtable = flushingMemtable;
      flushingMemtable = fullMemtable;
      Flush flush = new Flush();
      flushWorker.submitTask(flush::writeSegment, flush::installCheckpoint);
    }
    return !activeMemtable.isFull(keys.getKeyCount());
  }

  /** Captures on the node's thread the mutable data that the background thread needs. */
  private final class Flush {
    private final LogHistory history = log.getHistory().withEnd(applied);
    private final ByteReader encodedKeys = keys.viewKeys();
    private final int keyCount = keys.getKeyCount();
    private Checkpoint result = checkpoint;

    /** A rollback replays the log from a segment boundary, so the purge ends at one. */
    private final Closeable purgedFiles =
        log.purgeBefore(listBoundariesFrom(log.computePurgeLimit()).get(0).position().offset());

    void writeSegment() throws IOException {
      purgedFiles.close();
      log.sync();
      result = segments.appendSegment(result, flushingMemtable, history, encodedKeys, keyCount);
    }

    void installCheckpoint() {
      checkpoint = result;
      flushingMemtable.clear();
      flushListener.run();
    }
  }
}
