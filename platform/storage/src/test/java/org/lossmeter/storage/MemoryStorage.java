package org.lossmeter.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Storage for deterministic simulations. Not thread-safe. */
public final class MemoryStorage implements Storage {
  private final Map<String, MemoryFile> files = new TreeMap<>();

  @Override
  public StorageFile openFile(String name) {
    return files.computeIfAbsent(name, unused -> new MemoryFile(new byte[0], 0));
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public void deleteFile(String name) {
    files.remove(name);
  }

  @Override
  public void replaceFile(String name, byte[] content) {
    files.put(name, new MemoryFile(content.clone(), content.length));
  }

  @Override
  public byte @Nullable [] readFile(String name) {
    MemoryFile file = files.get(name);
    return file == null ? null : file.copyContent();
  }

  /**
   * Loses power: each file keeps its synced bytes and perhaps a prefix of the rest, whose last byte
   * may be wrong.
   */
  public void crash(RandomGenerator random) {
    for (MemoryFile file : files.values()) {
      int keptBytes =
          random.nextBoolean() ? 0 : random.nextInt(file.length - file.syncedLength + 1);
      file.length = file.syncedLength + keptBytes;
      if (keptBytes > 0 && random.nextBoolean()) {
        file.bytes[file.length - 1]++;
      }
      file.sync();
    }
  }

  /** Returns how many bytes were read through handles of the existing files. */
  public long countReadBytes() {
    return files.values().stream().mapToLong(file -> file.readByteCount).sum();
  }

  public MemoryStorage copy() {
    MemoryStorage copy = new MemoryStorage();
    files.forEach(
        (name, file) ->
            copy.files.put(name, new MemoryFile(file.copyContent(), file.syncedLength)));
    return copy;
  }

  private static final class MemoryFile implements StorageFile {
    private byte[] bytes;
    private int length;
    private int syncedLength;
    private long readByteCount;

    MemoryFile(byte[] bytes, int syncedLength) {
      this.bytes = bytes;
      this.length = bytes.length;
      this.syncedLength = syncedLength;
    }

    byte[] copyContent() {
      return Arrays.copyOf(bytes, length);
    }

    @Override
    public long getLength() {
      return length;
    }

    @Override
    public void append(ByteBuffer source) {
      int newLength = length + source.remaining();
      if (newLength > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * newLength);
      }
      source.get(bytes, length, source.remaining());
      length = newLength;
    }

    @Override
    public int read(ByteBuffer destination, long position) {
      if (position >= length) {
        return -1;
      }
      int count = (int) Math.min(destination.remaining(), length - position);
      destination.put(bytes, (int) position, count);
      readByteCount += count;
      return count;
    }

    /** Derived from the content, which is equivalent to a change time that misses no write. */
    @Override
    public String readVersion(long startOffset, long endOffset) {
      return length + ":" + ByteBuffer.wrap(bytes, 0, length).hashCode();
    }

    @Override
    public boolean isSynced() {
      return syncedLength == length;
    }

    @Override
    public void sync() {
      syncedLength = length;
    }

    @Override
    public void truncate(long newLength) {
      length = (int) Math.min(length, newLength);
      sync();
    }

    @Override
    public void close() {}
  }
}
