package org.lossmeter.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.lossmeter.controller.port.Scheduler;

/**
 * Virtual time. Tasks run in the order of their time, then in the order in which they were added.
 */
final class FakeScheduler {
  private record Task(long millis, long number, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::millis).thenComparingLong(Task::number));
  private long nowMillis;
  private long taskCount;
  private int controllerNumber;
  private long controllerResumeMillis;

  long getMillis() {
    return nowMillis;
  }

  void runAt(long millis, Runnable action) {
    tasks.add(new Task(millis, taskCount++, action));
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      Task task = tasks.remove();
      nowMillis = task.millis();
      assertThat(nowMillis).as("virtual time in milliseconds").isLessThan(3_600_000);
      task.action().run();
    }
  }

  /** Delays the controller's tasks until {@code resumeMillis}, as SIGSTOP does. */
  void stopController(long resumeMillis) {
    controllerResumeMillis = resumeMillis;
  }

  /** Returns the scheduler of a new controller, and drops the tasks of the previous one. */
  Scheduler replaceController() {
    int number = ++controllerNumber;
    return new Scheduler() {
      @Override
      public long getNanos() {
        return TimeUnit.MILLISECONDS.toNanos(nowMillis);
      }

      @Override
      public void scheduleTask(Duration delay, Runnable task) {
        runAt(
            nowMillis + delay.toMillis(),
            () ->
                runAt(
                    Math.max(nowMillis, controllerResumeMillis),
                    () -> {
                      if (number == controllerNumber) {
                        task.run();
                      }
                    }));
      }
    };
  }
}
