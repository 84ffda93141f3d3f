package org.lossmeter.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.storage.DiscardedWrites;

/**
 * The volatile part of a disk. Each change goes to the backing file at once, and an undo log holds
 * the bytes that it replaced until it is durable. Not thread-safe.
 */
final class WriteCache {
  /** Linux's default vm.dirty_expire_centisecs, after which it writes a page back unasked. */
  static final long WRITEBACK_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Beyond this size the oldest changes are written back, which cannot cause a loss. */
  static final int MAX_UNDO_BYTES = 32 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 160;
  private static final int MAX_UNDONE_TRUNCATION_BYTES = 1 << 20;
  private static final int SECTOR_BYTES = 512;

  /** {@code length} is the number of bytes written, and 0 for a change of the size. */
  private record UndoRecord(
      Inode file,
      long sequence,
      long nanos,
      long offset,
      int length,
      ByteBuffer oldBytes,
      long oldSize) {
    long getFirstSectorEnd() {
      return (offset / SECTOR_BYTES + 1) * SECTOR_BYTES;
    }

    boolean changesSize() {
      return length == 0 || offset + length > oldSize;
    }

    /** Returns the number of sector boundaries strictly inside the written range. */
    long countBoundaries() {
      return length == 0 ? 0 : (offset + length - 1) / SECTOR_BYTES - offset / SECTOR_BYTES;
    }
  }

  private final FileContents contents;
  private final Map<Long, UndoRecord> recordsBySequence = new LinkedHashMap<>();
  private final Map<Inode, Deque<UndoRecord>> recordsByFile = new HashMap<>();

  /** The writes with O_DIRECT, which have reached the device's cache, by sequence number. */
  private final NavigableMap<Long, UndoRecord> directRecords = new TreeMap<>();

  private final UnwrittenPages unwrittenPages = new UnwrittenPages();
  private long lastSequence;
  private long committedSequence;
  private long undoBytes;

  WriteCache(FileContents contents) {
    this.contents = contents;
  }

  void writeBytes(Inode file, long offset, ByteBuffer source, boolean direct) throws IOException {
    addRecord(file, offset, source.remaining(), source.remaining());
    if (direct && !file.isDurablyDeleted()) {
      directRecords.put(lastSequence, recordsBySequence.get(lastSequence));
    }
    contents.writeBytes(file, offset, source);
  }

  /**
   * A truncation is durable at once, with the file's earlier writes. The exception is a small file
   * that is emptied to be rewritten: as on ext4, it returns with its old content and not empty.
   */
  void setSize(Inode file, long size) throws IOException {
    if (size > file.size) {
      addRecord(file, file.size, 0, 0);
    } else if (size == 0 && file.size <= MAX_UNDONE_TRUNCATION_BYTES) {
      addRecord(file, 0, 0, (int) file.size);
    } else if (size < file.size) {
      markDurable(file, lastSequence);
      commitMetadata(lastSequence);
    }
    if (size < file.size) {
      unwrittenPages.truncateFile(file, size);
    }
    contents.setSize(file, size);
  }

  /** Returns the sequence number of the last change to any file. */
  long getLastSequence() {
    return lastSequence;
  }

  /** Returns the sequence number for a change of a name. */
  long allocateSequence() {
    return ++lastSequence;
  }

  /** Returns the sequence number up to which the changes of names are durable. */
  long getCommittedSequence() {
    return committedSequence;
  }

  void commitMetadata(long sequence) {
    committedSequence = Math.max(committedSequence, sequence);
  }

  boolean hasUnsyncedChanges(Inode file) {
    return recordsByFile.containsKey(file);
  }

  /**
   * Completes a sync of {@code file} that began at {@code sequence}. It flushes the device's cache,
   * and with it the direct writes to every file, on which InnoDB relies. As on ext4, it also
   * commits every change of a name, unless it is an fdatasync that needs no metadata.
   */
  void completeSync(Inode file, long sequence, boolean dataOnly) {
    if (!dataOnly
        || file.hasType(Inode.DIRECTORY)
        || file.creationSequence > committedSequence
        || (hasUnsyncedChanges(file)
            && Objects.requireNonNull(recordsByFile.get(file)).stream()
                .anyMatch(UndoRecord::changesSize))) {
      commitMetadata(sequence);
    }
    markDurable(file, sequence);
    flushDevice(sequence);
  }

  /**
   * Fails a sync of {@code file} that began at {@code sequence}. Its buffered writes stay readable,
   * and a later sync makes only the file's size durable.
   */
  void failSync(Inode file, long sequence) throws IOException {
    List<UndoRecord> records =
        recordsByFile.getOrDefault(file, new ArrayDeque<>()).stream().toList();
    NavigableMap<Long, byte[]> diskPages = new TreeMap<>();
    for (UndoRecord record : records) {
      if (record.sequence() <= sequence
          && record.length() > 0
          && !directRecords.containsKey(record.sequence())) {
        long lastIndex = (record.offset() + record.length() - 1) / UnwrittenPages.PAGE_BYTES;
        for (long index = record.offset() / UnwrittenPages.PAGE_BYTES;
            index <= lastIndex && diskPages.size() < UnwrittenPages.MAX_PAGE_COUNT;
            index++) {
          if (!diskPages.containsKey(index)) {
            byte[] page = new byte[UnwrittenPages.PAGE_BYTES];
            contents.readBytes(file, index * UnwrittenPages.PAGE_BYTES, ByteBuffer.wrap(page));
            diskPages.put(index, page);
          }
        }
      }
    }
    for (int index = records.size() - 1; index >= 0; index--) {
      undoInPages(records.get(index), diskPages);
    }
    diskPages.forEach((index, page) -> unwrittenPages.addPage(file, index, page, sequence));
  }

  /** Bytes beyond the file's former end become zeros. */
  private static void undoInPages(UndoRecord record, NavigableMap<Long, byte[]> pagesByIndex) {
    byte[] oldBytes = record.oldBytes().array();
    long endOffset = record.offset() + Math.max(record.length(), oldBytes.length);
    pagesByIndex
        .subMap(
            record.offset() / UnwrittenPages.PAGE_BYTES,
            true,
            endOffset / UnwrittenPages.PAGE_BYTES,
            true)
        .forEach(
            (index, page) -> {
              long pageOffset = index * UnwrittenPages.PAGE_BYTES;
              for (long offset = Math.max(pageOffset, record.offset());
                  offset < Math.min(pageOffset + page.length, endOffset);
                  offset++) {
                int oldIndex = (int) (offset - record.offset());
                page[(int) (offset - pageOffset)] =
                    oldIndex < oldBytes.length ? oldBytes[oldIndex] : 0;
              }
            });
  }

  private void flushDevice(long sequence) {
    for (UndoRecord record : List.copyOf(directRecords.headMap(sequence, true).values())) {
      markDurable(record.file(), record.sequence());
    }
  }

  /**
   * Makes the changes of {@code file} up to {@code sequence} durable. A new size is metadata, so it
   * commits the earlier changes of names.
   */
  void markDurable(Inode file, long sequence) {
    Deque<UndoRecord> records = recordsByFile.get(file);
    while (records != null && !records.isEmpty() && records.element().sequence() <= sequence) {
      UndoRecord record = records.remove();
      recordsBySequence.remove(record.sequence());
      directRecords.remove(record.sequence());
      if (record.changesSize() && !file.isDurablyDeleted()) {
        commitMetadata(record.sequence());
      }
      unwrittenPages.markWritten(file, record.offset(), record.length(), record.sequence());
      undoBytes -= record.oldBytes().capacity() + RECORD_OVERHEAD_BYTES;
      if (records.isEmpty()) {
        recordsByFile.remove(file);
      }
    }
  }

  /**
   * Makes the changes before {@code endNanos} durable, and enough others to meet the size limit.
   */
  void writeBack(long endNanos) {
    while (!recordsBySequence.isEmpty()) {
      UndoRecord oldest = recordsBySequence.values().iterator().next();
      if (oldest.nanos() - endNanos >= 0 && undoBytes <= MAX_UNDO_BYTES) {
        return;
      }
      markDurable(oldest.file(), oldest.sequence());
    }
  }

  void markAllDurable() {
    commitMetadata(lastSequence);
    clearRecords();
  }

  private void clearRecords() {
    recordsBySequence.clear();
    recordsByFile.clear();
    directRecords.clear();
    unwrittenPages.clear();
    undoBytes = 0;
  }

  /**
   * Undoes every change of contents that is not durable. With {@code tearing}, each file instead
   * keeps its changes up to a random sector boundary inside one of its writes. The device stores
   * direct writes in order, so at most one of those is torn, and the earlier ones are kept.
   */
  DiscardedWrites discardChanges(@Nullable RandomGenerator tearing) throws IOException {
    long discardedBytes = 0;
    int tornCount = 0;
    long tornDirectSequence = drawTornSequence(directRecords.values().stream(), tearing);
    flushDevice(tornDirectSequence - 1);
    for (Inode file :
        recordsBySequence.values().stream().map(UndoRecord::file).distinct().toList()) {
      Deque<UndoRecord> records = Objects.requireNonNull(recordsByFile.get(file));
      long tornSequence =
          drawTornSequence(
              records.stream()
                  .filter(
                      record ->
                          record.sequence() == tornDirectSequence
                              || !directRecords.containsKey(record.sequence())),
              tearing);
      while (!records.isEmpty() && records.getLast().sequence() >= tornSequence) {
        UndoRecord record = records.removeLast();
        long keptEndOffset = record.offset();
        if (tearing != null && record.sequence() == tornSequence) {
          keptEndOffset =
              record.getFirstSectorEnd()
                  + SECTOR_BYTES * tearing.nextLong(record.countBoundaries());
          tornCount++;
          commitMetadata(tornSequence);
        }
        discardedBytes += undoChange(record, (int) (keptEndOffset - record.offset()));
      }
    }
    unwrittenPages.revertPages(contents);
    clearRecords();
    return new DiscardedWrites(discardedBytes, tornCount);
  }

  /** Returns 0 without {@code tearing}, or if no write crosses a sector boundary. */
  private static long drawTornSequence(
      Stream<UndoRecord> records, @Nullable RandomGenerator tearing) {
    List<UndoRecord> tearable = records.filter(record -> record.countBoundaries() > 0).toList();
    return tearing == null || tearable.isEmpty()
        ? 0
        : tearable.get(tearing.nextInt(tearable.size())).sequence();
  }

  /** Returns the number of written bytes that were removed. */
  private int undoChange(UndoRecord record, int keptBytes) throws IOException {
    ByteBuffer oldBytes = record.oldBytes();
    oldBytes.position(Math.min(keptBytes, oldBytes.capacity()));
    contents.writeBytes(record.file(), record.offset() + keptBytes, oldBytes);
    contents.setSize(
        record.file(),
        keptBytes == 0
            ? record.oldSize()
            : Math.max(record.oldSize(), record.offset() + keptBytes));
    return record.length() - keptBytes;
  }

  private void addRecord(Inode file, long offset, int length, int replacedBytes)
      throws IOException {
    file.modifiedMillis = System.currentTimeMillis();
    if (file.isDurablyDeleted()) {
      return;
    }
    ByteBuffer oldBytes =
        ByteBuffer.allocate((int) Math.max(0, Math.min(replacedBytes, file.size - offset)));
    contents.readBytes(file, offset, oldBytes);
    UndoRecord record =
        new UndoRecord(
            file, ++lastSequence, System.nanoTime(), offset, length, oldBytes, file.size);
    recordsBySequence.put(record.sequence(), record);
    recordsByFile.computeIfAbsent(file, key -> new ArrayDeque<>()).add(record);
    undoBytes += oldBytes.capacity() + RECORD_OVERHEAD_BYTES;
  }
}
