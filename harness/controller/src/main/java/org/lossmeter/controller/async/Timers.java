package org.lossmeter.controller.async;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.PermanentSetupException;
import org.lossmeter.common.Durations;
import org.lossmeter.common.Failures;
import org.lossmeter.controller.port.Scheduler;

/** Delays, timeouts, loops and retries on a {@link Scheduler}. */
public final class Timers {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(25);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A retry is delayed by this fraction of the time that the earlier attempts took. */
  private static final int BACKOFF_DIVISOR = 20;

  private final Scheduler scheduler;
  private final Consumer<Throwable> failureHandler;
  private boolean cancelled;

  /** {@code failureHandler} receives the failures of background tasks. */
  public Timers(Scheduler scheduler, Consumer<Throwable> failureHandler) {
    this.scheduler = scheduler;
    this.failureHandler = failureHandler;
  }

  public long getNanos() {
    return scheduler.getNanos();
  }

  /** After this call, no future that this object returned completes. */
  public void cancelAll() {
    cancelled = true;
  }

  public CompletableFuture<Void> awaitDelay(Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    scheduler.scheduleTask(
        delay.isNegative() ? Duration.ZERO : delay,
        () -> {
          if (!cancelled) {
            elapsed.complete(null);
          }
        });
    return elapsed;
  }

  /**
   * Fails with a {@link TimeoutException} unless {@code reply} completes within {@code timeout}.
   */
  public <T> CompletableFuture<T> awaitReply(CompletableFuture<T> reply, Duration timeout) {
    CompletableFuture<T> result = new CompletableFuture<>();
    reply.whenComplete(
        (value, failure) -> {
          if (cancelled) {
            return;
          }
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
    if (!result.isDone()) {
      scheduler.scheduleTimeout(
          timeout.isNegative() ? Duration.ZERO : timeout,
          () -> {
            if (!cancelled && !result.isDone()) {
              result.completeExceptionally(
                  new TimeoutException("no reply within " + Durations.format(timeout)));
            }
          },
          result);
    }
    return result;
  }

  /**
   * Sends {@code request} to every key at once. Returns the successful replies within {@code
   * timeout}, in the order of {@code keys}.
   */
  public <K, V> CompletableFuture<Map<K, V>> collectReplies(
      Collection<K> keys, Duration timeout, Function<K, CompletableFuture<V>> request) {
    Map<K, CompletableFuture<V>> pending = new LinkedHashMap<>();
    keys.forEach(key -> pending.put(key, request.apply(key)));
    return awaitReply(Futures.awaitAll(pending.values().stream()), timeout)
        .handle(
            (unused, failure) -> {
              Map<K, V> replies = new LinkedHashMap<>();
              pending.forEach(
                  (key, reply) -> {
                    if (reply.isDone() && !reply.isCompletedExceptionally()) {
                      replies.put(key, reply.join());
                    }
                  });
              return replies;
            });
  }

  /** Like {@link #collectReplies}, but returns only the keys that replied. */
  public <K> CompletableFuture<Set<K>> collectConfirmations(
      Collection<K> keys, Duration timeout, Function<K, CompletableFuture<?>> request) {
    return collectReplies(keys, timeout, key -> request.apply(key).thenApply(reply -> true))
        .thenApply(Map::keySet);
  }

  /**
   * Repeats {@code iteration}, with {@code interval} in between, until it returns true or fails.
   */
  public CompletableFuture<Void> repeatUntil(
      Duration interval, Supplier<CompletableFuture<Boolean>> iteration) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runIteration(() -> interval, iteration, result);
    return result;
  }

  /**
   * Like {@link #repeatUntil}, but each repetition starts at the next multiple of {@code interval}
   * on the clock, so that concurrent polls share their wake-ups.
   */
  public CompletableFuture<Void> pollUntil(
      Duration interval, Supplier<CompletableFuture<Boolean>> iteration) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runIteration(
        () -> interval.minusNanos(Math.floorMod(getNanos(), interval.toNanos())),
        iteration,
        result);
    return result;
  }

  public CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    return repeatUntil(
        POLL_INTERVAL, () -> CompletableFuture.completedFuture(condition.getAsBoolean()));
  }

  /**
   * Repeats {@code attempt} with growing delays until it succeeds. Fails with a {@link
   * TimeoutException} after {@code timeout}, and at once with a {@link PermanentSetupException}.
   */
  public <T> CompletableFuture<T> callWithRetries(
      String description, Duration timeout, Supplier<CompletableFuture<T>> attempt) {
    return callWithRetries(description, getNanos(), timeout, attempt);
  }

  /** Continues earlier retries: {@code timeout} counts from {@code startNanos}. */
  public <T> CompletableFuture<T> callWithRetries(
      String description,
      long startNanos,
      Duration timeout,
      Supplier<CompletableFuture<T>> attempt) {
    CompletableFuture<T> success = new CompletableFuture<>();
    CompletableFuture<Void> loop = new CompletableFuture<>();
    BiFunction<T, @Nullable Throwable, Boolean> handleAttempt =
        (value, failure) -> {
          if (failure == null) {
            return success.complete(value);
          }
          checkRetryable(description, timeout, startNanos, Failures.unwrapFailure(failure));
          return false;
        };
    runIteration(
        () -> computeRetryDelay(startNanos), () -> attempt.get().handle(handleAttempt), loop);
    return loop.thenCompose(unused -> success);
  }

  private Duration computeRetryDelay(long startNanos) {
    return Duration.ofNanos(
        Math.max(MIN_RETRY_DELAY.toNanos(), (getNanos() - startNanos) / BACKOFF_DIVISOR));
  }

  private void checkRetryable(
      String description, Duration timeout, long startNanos, Throwable cause) {
    if (cause instanceof PermanentSetupException) {
      throw new CompletionException(cause);
    }
    if (getNanos() - startNanos >= timeout.toNanos()) {
      String message =
          "%s did not succeed within %s: %s"
              .formatted(description, Durations.format(timeout), Failures.describeFailure(cause));
      throw new CompletionException(new TimeoutException(message).initCause(cause));
    }
  }

  /** Runs {@link #repeatUntil} as a {@linkplain #superviseTask supervised task}. */
  public void repeatInBackground(
      Duration interval, Supplier<CompletableFuture<Boolean>> iteration) {
    superviseTask(repeatUntil(interval, iteration));
  }

  /** Passes a failure of {@code task}, which nothing else awaits, to the failure handler. */
  public void superviseTask(CompletableFuture<?> task) {
    task.whenComplete(
        (unused, failure) -> {
          if (failure != null) {
            failureHandler.accept(failure);
          }
        });
  }

  private void runIteration(
      Supplier<Duration> interval,
      Supplier<CompletableFuture<Boolean>> iteration,
      CompletableFuture<Void> result) {
    Futures.createCompleted()
        .thenCompose(unused -> iteration.get())
        .whenComplete(
            (finished, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (finished) {
                result.complete(null);
              } else {
                awaitDelay(interval.get()).thenRun(() -> runIteration(interval, iteration, result));
              }
            });
  }
}
