package org.lossmeter.adapters.sql;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.lossmeter.common.IoFutures;

/** Runs the partitions of a final read concurrently. */
public final class ParallelReads {
  public static final int MAX_GROUP_COUNT = 8;

  private static final Duration PARALLEL_DELAY = Duration.ofMillis(100);

  /** Reads one partition completely, or throws. */
  public interface PartitionReader<T> {
    void readPartition(T partition) throws IOException;
  }

  private ParallelReads() {}

  /** Returns once every partition has been read, and throws if any read failed. */
  public static <T> void readPartitions(
      List<T> partitions, int threadCount, PartitionReader<T> reader) throws IOException {
    ExecutorService executor = createExecutor(threadCount);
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
      awaitReads(reads);
    } finally {
      executor.shutdownNow();
    }
  }

  /**
   * Reads {@code partitions} in groups, each on a thread of its own. A group can be iterated once,
   * and takes the next unread partition at each step. Each group costs a connection, so all but the
   * first start only if partitions remain after {@link #PARALLEL_DELAY}.
   */
  @SuppressWarnings("StreamToIterable")
  public static <T> void readInGroups(List<T> partitions, PartitionReader<Iterable<T>> reader)
      throws IOException {
    Queue<T> unread = new ConcurrentLinkedQueue<>(partitions);
    ExecutorService executor = createExecutor(MAX_GROUP_COUNT);
    try {
      Callable<?> group =
          () -> {
            T first = unread.poll();
            if (first != null) {
              reader.readPartition(
                  Stream.iterate(first, Objects::nonNull, previous -> unread.poll())::iterator);
            }
            return unread;
          };
      List<Future<?>> reads = new ArrayList<>(List.of(executor.submit(group)));
      if (isRunningAfterDelay(reads.get(0))) {
        for (int count = Math.min(unread.size(), MAX_GROUP_COUNT - 1); count > 0; count--) {
          reads.add(executor.submit(group));
        }
      }
      awaitReads(reads);
    } finally {
      unread.clear();
      executor.shutdownNow();
    }
  }

  /** Leaves a failure or an interrupt for {@link #awaitReads} to report. */
  private static boolean isRunningAfterDelay(Future<?> read) {
    try {
      read.get(PARALLEL_DELAY.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      return !read.isDone();
    }
    return false;
  }

  private static ExecutorService createExecutor(int threadCount) {
    return Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("row-reader", true));
  }

  private static void awaitReads(List<Future<?>> reads) throws IOException {
    for (Future<?> read : reads) {
      IoFutures.awaitResult(read);
    }
  }
}
