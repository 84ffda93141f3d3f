package org.lossmeter.database.state;

import java.util.Arrays;
import org.lossmeter.database.format.ByteReader;
import org.lossmeter.database.format.ByteWriter;

/**
 * The rows applied since the last segment, as one linked list per key inside a single array. An
 * entry is the offset of the key's next entry (4 bytes) and a value field. Any thread may read a
 * memtable that is no longer written.
 */
final class Memtable {
  /** Receives values without copying. */
  interface ValueSink {
    void acceptValue(int keyId, byte[] array, int offset, int length);
  }

  private static final int ROW_COUNT = 0;
  private static final int HEAD = 1;
  private static final int TAIL = 2;
  private static final int INTS_PER_KEY = 3;

  private final ByteWriter entries = new ByteWriter();
  private int[] lists = new int[0];

  int getByteCount() {
    return entries.getLength();
  }

  int getRowCount(int keyId) {
    int base = keyId * INTS_PER_KEY;
    return base < lists.length ? lists[base + ROW_COUNT] : 0;
  }

  void appendValue(int keyId, byte[] value, int offset, int length) {
    int base = keyId * INTS_PER_KEY;
    if (base >= lists.length) {
      lists = Arrays.copyOf(lists, 2 * (base + INTS_PER_KEY));
    }
    int entryOffset = entries.reserveBytes(Integer.BYTES);
    entries.writeField(value, offset, length);
    if (lists[base + ROW_COUNT]++ == 0) {
      lists[base + HEAD] = entryOffset;
    } else {
      entries.setInt(lists[base + TAIL], entryOffset);
    }
    lists[base + TAIL] = entryOffset;
  }

  /** Passes the values of {@code keyId} to {@code sink} in list order. */
  void readValues(int keyId, ValueSink sink) {
    int rowCount = getRowCount(keyId);
    int entryOffset = rowCount == 0 ? 0 : lists[keyId * INTS_PER_KEY + HEAD];
    for (int row = 0; row < rowCount; row++) {
      ByteReader entry = new ByteReader(entries.getArray(), entryOffset, entries.getLength());
      entryOffset = entry.readInt();
      int length = entry.readSize();
      sink.acceptValue(keyId, entry.getArray(), entry.getOffset(), length);
    }
  }

  Memtable copyRows() {
    Memtable copy = new Memtable();
    copy.entries.writeBytes(entries.getArray(), 0, entries.getLength());
    copy.lists = lists.clone();
    return copy;
  }

  void clear() {
    entries.clear();
    Arrays.fill(lists, 0);
  }
}
