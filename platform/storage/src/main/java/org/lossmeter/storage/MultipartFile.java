package org.lossmeter.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file whose parts are stored as {@code name} and {@code name.<offset>}. Appends change only the
 * last part, so older ranges keep their {@linkplain #readVersion version}.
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
    openPart(0);
    for (Map.Entry<Long, String> part : findParts(storage, name).tailMap(0L, false).entrySet()) {
      if (part.getKey() == getLength()) {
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
    return part.getValue().read(destination, position - part.getKey());
  }

  /** Null for a range that includes the last part, which every append changes. */
  @Override
  public @Nullable String readVersion(long startOffset, long endOffset) throws IOException {
    if (endOffset > parts.lastKey()) {
      return null;
    }
    StringBuilder version = new StringBuilder();
    for (StorageFile part : parts.subMap(parts.floorKey(startOffset), endOffset).values()) {
      String partVersion = part.readVersion(0, part.getLength());
      if (partVersion == null) {
        return null;
      }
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

  private void syncPartsBefore(long offset) throws IOException {
    for (StorageFile part : parts.headMap(offset).values()) {
      if (!part.isSynced()) {
        part.sync();
      }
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
