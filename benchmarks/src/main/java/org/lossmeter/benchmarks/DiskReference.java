package org.lossmeter.benchmarks;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The disk's limit for three ledger nodes: a thread per node that only appends and fsyncs. */
final class DiskReference {
  private static final int FILE_COUNT = 3;

  private DiskReference() {}

  /** Returns the records per second that become durable in every file. */
  static double measureRecordRate(
      BenchmarkOptions options, byte[] record, int recordsPerSync, int recordCount)
      throws Exception {
    ByteBuffer batch = ByteBuffer.allocateDirect(record.length * recordsPerSync);
    while (batch.hasRemaining()) {
      batch.put(record);
    }
    int batchCount = recordCount / recordsPerSync;
    ExecutorService executor = Executors.newFixedThreadPool(FILE_COUNT);
    try (Workspace workspace = options.createWorkspace()) {
      List<Callable<Long>> writers = new ArrayList<>();
      for (int index = 0; index < FILE_COUNT; index++) {
        Path file = workspace.resolvePath("file-" + index);
        writers.add(() -> appendBatches(file, batch.duplicate(), batchCount));
      }
      long startNanos = System.nanoTime();
      for (Future<Long> fileSize : executor.invokeAll(writers)) {
        Workspace.checkCount("the file size", (long) batchCount * batch.capacity(), fileSize.get());
      }
      return batchCount * recordsPerSync / ((System.nanoTime() - startNanos) / 1e9);
    } finally {
      executor.shutdown();
    }
  }

  private static long appendBatches(Path file, ByteBuffer batch, int batchCount)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (int index = 0; index < batchCount; index++) {
        batch.rewind();
        while (batch.hasRemaining()) {
          channel.write(batch);
        }
        channel.force(false);
      }
      return channel.size();
    }
  }
}
