package org.lossmeter.controller.async;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Operations on futures that need no clock. */
public final class Futures {
  private Futures() {}

  public static CompletableFuture<Void> createCompleted() {
    return CompletableFuture.completedFuture(null);
  }

  /** Completes once all of {@code futures} have, and fails if any of them did. */
  public static CompletableFuture<Void> awaitAll(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }

  /** Like {@link #awaitAll}, and returns the results in order. */
  public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return awaitAll(futures.stream())
        .thenApply(unused -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Returns the results of those of {@code futures} that have succeeded so far. */
  public static <T> Stream<T> streamSuccessful(Collection<CompletableFuture<T>> futures) {
    return futures.stream()
        .filter(future -> future.isDone() && !future.isCompletedExceptionally())
        .map(CompletableFuture::join);
  }

  /** Starts each of {@code stages} once the previous one has succeeded. */
  public static CompletableFuture<Void> runSequence(Stage... stages) {
    return runInOrder(List.of(stages), stage -> stage.startStage().thenRun(() -> {}));
  }

  /** One part of a {@linkplain #runSequence sequence}. */
  public interface Stage {
    CompletableFuture<?> startStage();
  }

  /** Runs {@code task} for each of {@code items} in turn. */
  public static <T> CompletableFuture<Void> runInOrder(
      List<T> items, Function<T, CompletableFuture<Void>> task) {
    CompletableFuture<Void> previous = createCompleted();
    for (T item : items) {
      previous = previous.thenCompose(unused -> task.apply(item));
    }
    return previous;
  }
}
