package org.lossmeter.controller.remote;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.lossmeter.agent.service.BlockingTasks;
import org.lossmeter.agent.service.BlockingTasks.Task;
import org.lossmeter.core.Durations;

/** Blocking concurrency helpers. The controller is on no data path, so its tasks use threads. */
public final class Tasks {

  private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

  private Tasks() {}

  /** Runs {@code task} on its own thread and logs its failure. */
  public static void startBackgroundTask(String description, Task task) {
    BlockingTasks.scheduleTask(description, Duration.ZERO, task);
  }

  /**
   * Repeats {@code task} until it returns.
   *
   * @throws TimeoutException with the last failure as its cause, once {@code timeout} has passed
   */
  public static <T> T callWithRetries(String description, Duration timeout, Callable<T> task)
      throws InterruptedException, TimeoutException {
    Deadline deadline = Deadline.after(timeout);
    while (true) {
      try {
        return task.call();
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        if (deadline.hasPassed()) {
          TimeoutException timeoutException =
              new TimeoutException(
                  description
                      + " did not succeed within "
                      + Durations.format(timeout)
                      + ": "
                      + describeFailure(e));
          timeoutException.initCause(e);
          throw timeoutException;
        }
        sleep(RETRY_INTERVAL);
      }
    }
  }

  public static void runWithRetries(String description, Duration timeout, Task task)
      throws InterruptedException, TimeoutException {
    callWithRetries(description, timeout, toCallable(task));
  }

  /**
   * Sends {@code request} to every key at once and returns the successful replies that arrived
   * within {@code timeout}.
   */
  public static <K, V> Map<K, V> collectReplies(
      Collection<K> keys, Duration timeout, Function<K, CompletableFuture<V>> request) {
    Map<K, CompletableFuture<Optional<V>>> pending = new LinkedHashMap<>();
    for (K key : keys) {
      pending.put(
          key,
          request
              .apply(key)
              .thenApply(Optional::of)
              .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
              .exceptionally(failure -> Optional.empty()));
    }
    Map<K, V> replies = new LinkedHashMap<>();
    pending.forEach((key, reply) -> reply.join().ifPresent(value -> replies.put(key, value)));
    return replies;
  }

  /**
   * Sends {@code request} to every key at once and returns the keys that confirmed within {@code
   * timeout}.
   */
  public static <K> Set<K> collectConfirmations(
      Collection<K> keys, Duration timeout, Function<K, CompletableFuture<?>> request) {
    return collectReplies(keys, timeout, key -> request.apply(key).thenApply(reply -> true))
        .keySet();
  }

  public static void sleep(Duration duration) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(duration.toNanos());
  }

  /** Returns the failure inside any wrappers that futures added. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return wrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  private static Callable<Boolean> toCallable(Task task) {
    return () -> {
      task.run();
      return true;
    };
  }
}
