package org.lossmeter.storage;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * A file of 64-bit values that processes share through memory. A store survives SIGKILL.
 * Thread-safe.
 */
final class MappedLongs {
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ByteBuffer mapping;

  /** A new file holds zeros. */
  MappedLongs(Path file, int valueCount) throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      mapping = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) valueCount * Long.BYTES);
    }
  }

  long getValue(int index) {
    return (long) LONGS.getVolatile(mapping, index * Long.BYTES);
  }

  void setValue(int index, long value) {
    LONGS.setVolatile(mapping, index * Long.BYTES, value);
  }

  /** Atomically stores {@code value} unless the current one is higher. */
  void raiseValue(int index, long value) {
    long current = getValue(index);
    while (current < value && !LONGS.compareAndSet(mapping, index * Long.BYTES, current, value)) {
      current = getValue(index);
    }
  }

  void incrementValue(int index) {
    LONGS.getAndAdd(mapping, index * Long.BYTES, 1L);
  }
}
