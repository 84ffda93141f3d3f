package org.lossmeter.ledger.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.lossmeter.storage.StorageFile;

/**
 * Appends records to a file in batches, with one write and one fsync for all that arrived during
 * the previous batch. Confined to the protocol executor.
 */
final class GroupCommitter {
  private final StorageFile file;
  private final LogExecutors executors;
  private Batch openBatch = new Batch();
  private Batch submittedBatch = new Batch();
  private long durableLength;
  private long appendedLength;
  private @Nullable IOException failure;

  private static final class Batch {
    final ByteBuf bytes = Unpooled.buffer();
    final Map<Object, Runnable> callbacks = new LinkedHashMap<>();
  }

  GroupCommitter(StorageFile file, long durableLength, LogExecutors executors) {
    this.file = file;
    this.durableLength = durableLength;
    this.appendedLength = durableLength;
    this.executors = executors;
  }

  /** Buffers a record and returns its location. */
  long appendRecord(byte type, Consumer<ByteBuf> bodyWriter) {
    int length = LogFormat.writeRecord(openBatch.bytes, type, bodyWriter);
    long location = LogFormat.packLocation(appendedLength, length);
    appendedLength += length;
    return location;
  }

  /**
   * Runs {@code callback} once the record that was just appended is durable. It replaces the
   * callback for the same {@code key} in the same batch.
   */
  void runWhenDurable(Object key, Runnable callback) {
    openBatch.callbacks.put(key, callback);
  }

  long getBacklogBytes() {
    return appendedLength - durableLength;
  }

  /** Submits the buffered records, unless a batch is in progress: they then follow it. */
  void flush() {
    if (openBatch.bytes.isReadable() && !submittedBatch.bytes.isReadable()) {
      Batch emptyBatch = submittedBatch;
      submittedBatch = openBatch;
      openBatch = emptyBatch;
      submitBatch();
    }
  }

  /** Submits a failed batch again. Returns its failure, or null if no batch has failed. */
  @Nullable IOException retryFailedBatch() {
    IOException previousFailure = failure;
    if (previousFailure != null) {
      failure = null;
      submitBatch();
    }
    return previousFailure;
  }

  private void submitBatch() {
    ByteBuffer bytes = submittedBatch.bytes.nioBuffer();
    long position = durableLength;
    executors.writer().execute(() -> writeBatch(bytes, position));
  }

  /** Runs on the writer executor. */
  private void writeBatch(ByteBuffer bytes, long position) {
    try {
      if (file.getLength() > position) {
        // After a failed fsync the kernel may have dropped the pages, so a retry writes them again.
        file.truncate(position);
      }
      file.append(bytes);
      file.sync();
      executors.protocol().execute(this::completeBatch);
    } catch (IOException e) {
      executors.protocol().execute(() -> failure = e);
    }
  }

  private void completeBatch() {
    durableLength += submittedBatch.bytes.readableBytes();
    submittedBatch.callbacks.values().forEach(Runnable::run);
    submittedBatch.callbacks.clear();
    submittedBatch.bytes.clear();
    flush();
  }
}
