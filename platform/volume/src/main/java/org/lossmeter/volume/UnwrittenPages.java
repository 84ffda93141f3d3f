package org.lossmeter.volume;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The pages whose writeback has failed. Linux marks them clean, so reads still return their new
 * content, but no later sync writes them unless they change again. Not thread-safe.
 */
final class UnwrittenPages {
  static final int PAGE_BYTES = 4096;

  /** Further pages of the volume stay dirty, which cannot cause a loss. */
  static final int MAX_PAGE_COUNT = 4096;

  /** {@code sequence} is that of the last change before the failure. */
  private record Page(ByteBuffer diskContent, long sequence) {}

  private final Map<Inode, NavigableMap<Long, Page>> pagesByFile = new HashMap<>();

  /** A page that has failed before keeps its earlier {@code diskContent}. */
  void addPage(Inode file, long index, byte[] diskContent, long sequence) {
    pagesByFile
        .entrySet()
        .removeIf(entry -> entry.getKey().isDurablyDeleted() || entry.getValue().isEmpty());
    int pageCount = pagesByFile.values().stream().mapToInt(Map::size).sum();
    NavigableMap<Long, Page> pages = pagesByFile.computeIfAbsent(file, key -> new TreeMap<>());
    if (pageCount < MAX_PAGE_COUNT || pages.containsKey(index)) {
      pages.merge(
          index,
          new Page(ByteBuffer.wrap(diskContent), sequence),
          (earlier, later) -> new Page(earlier.diskContent(), sequence));
    }
  }

  /** The write {@code sequence} has become durable, and with it each whole page that it touched. */
  void markWritten(Inode file, long offset, int length, long sequence) {
    NavigableMap<Long, Page> pages = pagesByFile.get(file);
    if (pages != null && length > 0) {
      pages
          .subMap(offset / PAGE_BYTES, true, (offset + length - 1) / PAGE_BYTES, true)
          .values()
          .removeIf(page -> page.sequence() < sequence);
    }
  }

  /** Forgets the pages that a truncation to {@code size} removes or rewrites. */
  void truncateFile(Inode file, long size) {
    NavigableMap<Long, Page> pages = pagesByFile.get(file);
    if (pages != null) {
      pages.tailMap(size / PAGE_BYTES).clear();
    }
  }

  /** Gives each page the content that the disk has. */
  void revertPages(FileContents contents) throws IOException {
    pagesByFile.keySet().removeIf(Inode::isDurablyDeleted);
    for (Map.Entry<Inode, NavigableMap<Long, Page>> entry : pagesByFile.entrySet()) {
      Inode file = entry.getKey();
      for (Map.Entry<Long, Page> page : entry.getValue().entrySet()) {
        long offset = page.getKey() * PAGE_BYTES;
        int length = (int) Math.max(0, Math.min(PAGE_BYTES, file.size - offset));
        contents.writeBytes(file, offset, page.getValue().diskContent().slice(0, length));
      }
    }
  }

  void clear() {
    pagesByFile.clear();
  }
}
