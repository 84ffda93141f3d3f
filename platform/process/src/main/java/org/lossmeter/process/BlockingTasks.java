package org.lossmeter.process;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.common.Failures;
import org.slf4j.LoggerFactory;

/** Runs blocking operations off the event loops. */
public final class BlockingTasks {
  public static final Executor EXECUTOR =
      Executors.newCachedThreadPool(new DefaultThreadFactory("agent-task", true));

  private BlockingTasks() {}

  /** An operation without a result. */
  public interface Task {
    void run() throws Exception;
  }

  public static <T> CompletableFuture<T> callAsync(Callable<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return task.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        EXECUTOR);
  }

  public static CompletableFuture<Void> runAsync(Task task) {
    return CompletableFuture.allOf(
        callAsync(
            () -> {
              task.run();
              return true;
            }));
  }

  /** Runs {@code tasks} concurrently, waits for all of them, and then throws if any failed. */
  public static void runAll(Stream<Task> tasks) {
    CompletableFuture.allOf(tasks.map(BlockingTasks::runAsync).toArray(CompletableFuture<?>[]::new))
        .join();
  }

  /** Runs {@code task} after {@code delay}, and logs its failure. */
  public static void scheduleTask(String description, Duration delay, Task task) {
    CompletableFuture.delayedExecutor(delay.toNanos(), TimeUnit.NANOSECONDS, EXECUTOR)
        .execute(
            () -> {
              try {
                task.run();
              } catch (IOException e) {
                LoggerFactory.getLogger(BlockingTasks.class)
                    .warn("{} failed: {}", description, Failures.describeFailure(e));
              } catch (Exception e) {
                LoggerFactory.getLogger(BlockingTasks.class).warn("{} failed", description, e);
              }
            });
  }
}
