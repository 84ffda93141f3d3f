package org.lossmeter.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** An append-only file with one appender. Reads and syncs may run on other threads. */
public interface StorageFile extends Closeable {
  long getLength();

  void append(ByteBuffer source) throws IOException;

  int read(ByteBuffer destination, long position) throws IOException;

  /**
   * Returns a text that differs after any process has written to the range, and that survives a
   * restart. Null if changes of the range are not tracked.
   */
  default @Nullable String readVersion(long startOffset, long endOffset) throws IOException {
    return null;
  }

  /** Returns true only if every appended byte is known to be durable. */
  default boolean isSynced() {
    return false;
  }

  /** Makes every byte appended before this call durable. */
  void sync() throws IOException;

  /**
   * Closes the descriptor of a file that is rarely used. The file stays usable, and each later read
   * opens it by its name. Must not overlap an append.
   */
  default void releaseDescriptor() throws IOException {}

  /** Shortens the file durably. */
  void truncate(long length) throws IOException;
}
