package org.lossmeter.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file whose parts are stored as {@code name} and {@code name.<offset>}. Appends change only the
 * last part, so older ranges keep their {@linkplain #readVersion version}. Only the last part, and
 * those filled since the last sync, hold a descriptor.
 */
public final class MultipartFile implements StorageFile {
  public static final int DEFAULT_PART_BYTES = 32 << 20;

  private final Storage storage;
  private final String name;
  private final int partBytes;

  /** By start offset. Each but the last ends where the next one starts. */
  private final NavigableMap<Long, StorageFile> parts = new ConcurrentSkipListMap<>();

  /**
   * Deletes the parts after a gap, so a part that a power cut has shortened is the end of the file.
   *
   * @param partBytes the size from which a part takes no further append
   */
  public MultipartFile(Storage storage, String name, int partBytes) throws IOException {
    this.storage = storage;
    this.name = name;
    this.partBytes = partBytes;
    NavigableMap<Long, String> names = findParts(storage, name);
    openPart(names.isEmpty() ? 0 : names.firstKey());
    for (Map.Entry<Long, String> part : names.tailMap(getStartOffset(), false).entrySet()) {
      if (part.getKey() == getLength()) {
        parts.lastEntry().getValue().releaseDescriptor();
        openPart(part.getKey());
      } else {
        storage.deleteFile(part.getValue());
      }
    }
  }

  /** Returns the file names of the parts of {@code name}, by start offset. */
  public static NavigableMap<Long, String> findParts(Storage storage, String name)
      throws IOException {
    Pattern pattern = Pattern.compile(Pattern.quote(name) + "(?:[.]([1-9][0-9]{0,17}))?");
    NavigableMap<Long, String> names = new TreeMap<>();
    for (String fileName : storage.listFiles()) {
      Matcher match = pattern.matcher(fileName);
      if (match.matches()) {
        names.put(match.group(1) == null ? 0 : Long.parseLong(match.group(1)), fileName);
      }
    }
    return names;
  }

  /** Returns the offset of the first byte that can be read. */
  public long getStartOffset() {
    return parts.firstKey();
  }

  /**
   * Removes the parts that end at or before {@code offset} from this file. Closing the result
   * deletes them, on any thread, and must precede the next {@link #restartAt}.
   */
  public Closeable detachPartsBefore(long offset) {
    return detachParts(parts.headMap(parts.floorKey(Math.max(offset, getStartOffset()))));
  }

  /**
   * Durably removes the content, so that the file is empty and continues at {@code offset}. After a
   * power cut during the call, the file may instead be any suffix of its former parts.
   *
   * @param offset below {@link #getStartOffset} or above {@link #getLength}
   */
  public void restartAt(long offset) throws IOException {
    NavigableMap<Long, StorageFile> former = new TreeMap<>(parts);
    openPart(offset).sync();
    detachParts(former).close();
  }

  @Override
  public long getLength() {
    Map.Entry<Long, StorageFile> last = parts.lastEntry();
    return last.getKey() + last.getValue().getLength();
  }

  @Override
  public void append(ByteBuffer source) throws IOException {
    StorageFile last = parts.lastEntry().getValue();
    if (last.getLength() >= partBytes) {
      last = openPart(getLength());
    }
    last.append(source);
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    Map.Entry<Long, StorageFile> part = parts.floorEntry(position);
    if (part == null) {
      throw new IOException(name + " no longer has offset " + position);
    }
    return part.getValue().read(destination, position - part.getKey());
  }

  /** Null for a range that includes a detached part, or the last, which every append changes. */
  @Override
  public @Nullable String readVersion(long startOffset, long endOffset) throws IOException {
    return readVersion(startOffset, endOffset, new HashMap<>());
  }

  /**
   * Like {@link #readVersion(long, long)}, for one pass over many ranges.
   *
   * @param versionsByPartOffset the versions that the pass has read; initially empty
   */
  public @Nullable String readVersion(
      long startOffset, long endOffset, Map<Long, String> versionsByPartOffset) throws IOException {
    Long firstPartOffset = parts.floorKey(startOffset);
    if (firstPartOffset == null || endOffset > parts.lastKey()) {
      return null;
    }
    StringBuilder version = new StringBuilder();
    for (Map.Entry<Long, StorageFile> part : parts.subMap(firstPartOffset, endOffset).entrySet()) {
      String partVersion = versionsByPartOffset.get(part.getKey());
      if (partVersion == null) {
        partVersion = part.getValue().readVersion(0, part.getValue().getLength());
      }
      if (partVersion == null) {
        return null;
      }
      versionsByPartOffset.put(part.getKey(), partVersion);
      version.append(partVersion).append(';');
    }
    return version.toString();
  }

  @Override
  public void sync() throws IOException {
    Map.Entry<Long, StorageFile> last = parts.lastEntry();
    syncPartsBefore(last.getKey());
    last.getValue().sync();
  }

  @Override
  public void truncate(long length) throws IOException {
    while (parts.lastKey() > length) {
      Map.Entry<Long, StorageFile> part = parts.pollLastEntry();
      part.getValue().close();
      storage.deleteFile(formatPartName(part.getKey()));
    }
    Map.Entry<Long, StorageFile> last = parts.lastEntry();
    syncPartsBefore(last.getKey());
    last.getValue().truncate(length - last.getKey());
  }

  @Override
  public void close() throws IOException {
    for (StorageFile part : parts.values()) {
      part.close();
    }
  }

  /** The oldest part is deleted first, so that no power cut leaves a gap. */
  private Closeable detachParts(Map<Long, StorageFile> selected) {
    Map<Long, StorageFile> detached = new TreeMap<>(selected);
    detached.keySet().forEach(parts::remove);
    return () -> {
      for (Map.Entry<Long, StorageFile> part : detached.entrySet()) {
        part.getValue().close();
        storage.deleteFile(formatPartName(part.getKey()));
      }
    };
  }

  private void syncPartsBefore(long offset) throws IOException {
    for (StorageFile part : parts.headMap(offset).values()) {
      if (!part.isSynced()) {
        part.sync();
      }
      part.releaseDescriptor();
    }
  }

  private StorageFile openPart(long offset) throws IOException {
    StorageFile part = storage.openFile(formatPartName(offset));
    parts.put(offset, part);
    return part;
  }

  private String formatPartName(long offset) {
    return offset == 0 ? name : name + "." + offset;
  }
}
