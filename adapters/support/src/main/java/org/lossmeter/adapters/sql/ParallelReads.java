package org.lossmeter.adapters.sql;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.lossmeter.common.IoFutures;

/** Runs the partitions of a final read concurrently. */
public final class ParallelReads {
  /** Reads one partition completely, or throws. */
  public interface PartitionReader<T> {
    void readPartition(T partition) throws IOException;
  }

  private ParallelReads() {}

  /** Returns once every partition has been read, and throws if any read failed. */
  public static <T> void readPartitions(
      List<T> partitions, int threadCount, PartitionReader<T> reader) throws IOException {
    ExecutorService executor =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("row-reader", true));
    try {
      List<Future<?>> reads = new ArrayList<>();
      for (T partition : partitions) {
        reads.add(
            executor.submit(
                () -> {
                  reader.readPartition(partition);
                  return partition;
                }));
      }
      for (Future<?> read : reads) {
        IoFutures.awaitResult(read);
      }
    } finally {
      executor.shutdownNow();
    }
  }
}
