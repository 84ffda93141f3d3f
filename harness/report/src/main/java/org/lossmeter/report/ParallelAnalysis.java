package org.lossmeter.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Processes several recordings at once, on as many threads as the cores and the heap allow. */
public final class ParallelAnalysis {
  private static final long HEAP_BYTES_PER_THREAD = 512L << 20;

  /** The work on one recording. */
  public interface Task<T, R> {
    R apply(T input) throws IOException;
  }

  private ParallelAnalysis() {}

  public static int countThreads() {
    Runtime runtime = Runtime.getRuntime();
    return (int)
        Math.max(
            1,
            Math.min(runtime.availableProcessors(), runtime.maxMemory() / HEAP_BYTES_PER_THREAD));
  }

  /**
   * Returns the results in the order of {@code inputs}, or throws the first failure in that order.
   */
  public static <T, R> List<R> mapInputs(List<T> inputs, Task<T, R> task) throws IOException {
    ExecutorService executor = Executors.newFixedThreadPool(countThreads());
    try {
      List<CompletableFuture<R>> results =
          inputs.stream()
              .map(input -> CompletableFuture.supplyAsync(() -> applyTask(task, input), executor))
              .toList();
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException cause) {
        throw cause.getCause();
      }
      if (e.getCause() instanceof Error cause) {
        throw cause;
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    } finally {
      executor.shutdownNow();
    }
  }

  private static <T, R> R applyTask(Task<T, R> task, T input) {
    try {
      return task.apply(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
