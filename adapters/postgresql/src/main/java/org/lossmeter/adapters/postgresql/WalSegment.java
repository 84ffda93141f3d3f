package org.lossmeter.adapters.postgresql;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/** Finds the end of the records in a preallocated or recycled WAL segment. */
final class WalSegment {
  private static final int PAGE_BYTES = 8192;

  /** The offset of {@code xlp_pageaddr}, the page's own LSN, in a page header. */
  private static final int ADDRESS_OFFSET = 8;

  private WalSegment() {}

  /**
   * Returns the offset after the last non-zero byte of the pages that were written under the
   * segment's current name.
   */
  static int findEndOffset(Path segment) throws IOException {
    ByteBuffer content =
        ByteBuffer.wrap(Files.readAllBytes(segment)).order(ByteOrder.nativeOrder());
    String name = segment.toFile().getName();
    long startLsn =
        (Long.parseLong(name.substring(8, 16), 16) << 32)
            + Long.parseLong(name.substring(16), 16) * content.limit();
    int offset = 0;
    while (offset + PAGE_BYTES <= content.limit()
        && content.getLong(offset + ADDRESS_OFFSET) == startLsn + offset) {
      offset += PAGE_BYTES;
    }
    while (offset > 0 && content.get(offset - 1) == 0) {
      offset--;
    }
    return offset;
  }
}
