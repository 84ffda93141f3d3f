package org.lossmeter.adapters.sql;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.lossmeter.common.IoFutures;

/** Runs the partitions of a final read concurrently. */
public final class ParallelReads {
  public static final int MAX_GROUP_COUNT = 8;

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

  /**
   * Distributes {@code partitions} over a few groups, and reads each group on a thread of its own.
   */
  public static <T> void readInGroups(List<T> partitions, PartitionReader<List<T>> reader)
      throws IOException {
    Map<Integer, List<T>> groups =
        IntStream.range(0, partitions.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index -> index % MAX_GROUP_COUNT,
                    Collectors.mapping(partitions::get, Collectors.toList())));
    readPartitions(List.copyOf(groups.values()), MAX_GROUP_COUNT, reader);
  }
}
