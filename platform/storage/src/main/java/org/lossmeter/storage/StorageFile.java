package org.lossmeter.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An append-only file with one appender. Reads and syncs may run on other threads. */
public interface StorageFile extends Closeable {
  long getLength();

  void append(ByteBuffer source) throws IOException;

  int read(ByteBuffer destination, long position) throws IOException;

  /** Makes every byte appended before this call durable. */
  void sync() throws IOException;

  /** Shortens the file durably. */
  void truncate(long length) throws IOException;
}
