package org.lossmeter.database.server;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.IoFutures;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Scheduler;

/** A {@link BackgroundWorker} on a real thread. */
final class ThreadWorker implements BackgroundWorker {
  private record Job(Future<?> result, IoTask completion) {}

  private final Executor executor;
  private final Scheduler scheduler;
  private @Nullable Job currentJob;

  ThreadWorker(Executor executor, Scheduler scheduler) {
    this.executor = executor;
    this.scheduler = scheduler;
  }

  @Override
  public boolean isBusy() {
    return currentJob != null;
  }

  @Override
  public void submitTask(IoTask task, IoTask completion) {
    if (currentJob != null) {
      throw new IllegalStateException("the previous background task has not completed");
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    Job job = new Job(result, completion);
    currentJob = job;
    executor.execute(
        () -> {
          try {
            task.run();
            result.complete(true);
          } catch (IOException | RuntimeException | Error failure) {
            result.completeExceptionally(failure);
          }
          scheduler.scheduleTask(0, () -> completeJob(job));
        });
  }

  @Override
  public void awaitIdle() throws IOException {
    while (currentJob != null) {
      completeJob(currentJob);
    }
  }

  /** Runs the completion of a finished task ahead of the event loop's queue. */
  void completeFinishedJob() throws IOException {
    if (currentJob != null && currentJob.result().isDone()) {
      completeJob(currentJob);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void completeJob(Job job) throws IOException {
    if (job == currentJob) {
      IoFutures.awaitResult(job.result());
      currentJob = null;
      job.completion().run();
    }
  }
}
