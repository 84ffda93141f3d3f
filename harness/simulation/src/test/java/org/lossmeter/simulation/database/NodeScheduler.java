package org.lossmeter.simulation.database;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.lossmeter.database.runtime.BackgroundWorker;
import org.lossmeter.database.runtime.IoTask;
import org.lossmeter.database.runtime.Scheduler;
import org.lossmeter.simulation.kernel.IoPath;
import org.lossmeter.simulation.kernel.SimulatedProcess;

/** The threads of one incarnation of a database node. */
public final class NodeScheduler implements Scheduler {
  private final SimulatedProcess process;
  private final IoPath diskQueue;
  private final LongSupplier syncCount;
  private final Runnable powerCutHandler;

  NodeScheduler(
      SimulatedProcess process,
      IoPath diskQueue,
      LongSupplier syncCount,
      Runnable powerCutHandler) {
    this.process = process;
    this.diskQueue = diskQueue;
    this.syncCount = syncCount;
    this.powerCutHandler = powerCutHandler;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public long getNanoTime() {
    return process.readClockNanos();
  }

  @Override
  public void scheduleTask(long delayNanos, IoTask task) {
    process.scheduleTask(delayNanos, () -> executeTask(task));
  }

  @Override
  public BackgroundWorker createWorker(String name) {
    return new Worker();
  }

  public void runTask(IoTask task) {
    process.runTask(() -> executeTask(task));
  }

  /** Blocks the process while its disk is stalled, as an fsync on the node's thread does. */
  void runAfterDiskStall(IoTask task) {
    process.addSuspension(diskQueue);
    runTask(task);
    diskQueue.runAfterStall(() -> process.removeSuspension(diskQueue));
  }

  private void executeTask(IoTask task) {
    try {
      task.run();
    } catch (FaultyStorage.PowerCutException e) {
      powerCutHandler.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A task and its completion are separate events, so that anything can happen between them. */
  private final class Worker implements BackgroundWorker {
    private final ArrayDeque<IoTask> steps = new ArrayDeque<>();

    @Override
    public boolean isBusy() {
      return !steps.isEmpty();
    }

    @Override
    public void submitTask(IoTask task, IoTask completion) {
      if (isBusy()) {
        throw new AssertionError("a task was submitted to a busy worker");
      }
      steps.add(task);
      steps.add(completion);
      diskQueue.startOperation(
          () -> {
            long earlierSyncCount = syncCount.getAsLong();
            runTask(this::runNextStep);
            // A slow disk delays each fsync of the task. A suspended process has not run it yet.
            long delayCount = steps.size() > 1 ? 1 : syncCount.getAsLong() - earlierSyncCount;
            diskQueue.startOperation(delayCount, () -> runTask(this::runNextStep));
          });
    }

    @Override
    public void awaitIdle() throws IOException {
      while (isBusy()) {
        runNextStep();
      }
    }

    private void runNextStep() throws IOException {
      if (isBusy()) {
        steps.remove().run();
      }
    }
  }
}
