package org.lossmeter.simulation.kernel;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.function.LongSupplier;

/** One process from start to kill. Its monotonic clock has a random origin. */
public final class SimulatedProcess {
  private final Simulator simulator;
  private final long clockOriginNanos;
  private final Set<Object> suspensionCauses = new HashSet<>();
  private final Queue<Runnable> runnableTasks = new ArrayDeque<>();
  private boolean alive = true;

  public SimulatedProcess(Simulator simulator) {
    this(simulator, simulator.getRandom("clock origins").nextLong() / 4);
  }

  public SimulatedProcess(Simulator simulator, long clockOriginNanos) {
    this.simulator = simulator;
    this.clockOriginNanos = clockOriginNanos;
  }

  public long readClockNanos() {
    return clockOriginNanos + simulator.getNowNanos();
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunnable() {
    return alive && suspensionCauses.isEmpty();
  }

  public void kill() {
    alive = false;
  }

  public void pause(long durationNanos) {
    Object cause = new Object();
    addSuspension(cause);
    simulator.scheduleTask(durationNanos, () -> removeSuspension(cause));
  }

  /** Defers every task until {@code cause} and all other causes are removed. */
  public void addSuspension(Object cause) {
    suspensionCauses.add(cause);
  }

  public void removeSuspension(Object cause) {
    suspensionCauses.remove(cause);
    runQueuedTasks();
  }

  /** Runs {@code task} now, after the current suspension, or never if the process is dead. */
  public void runTask(Runnable task) {
    runnableTasks.add(task);
    runQueuedTasks();
  }

  public void scheduleTask(long delayNanos, Runnable task) {
    simulator.scheduleTask(delayNanos, () -> runTask(task));
  }

  public void scheduleRepeatedly(LongSupplier delayNanos, Runnable task) {
    scheduleTask(
        delayNanos.getAsLong(),
        () -> {
          task.run();
          scheduleRepeatedly(delayNanos, task);
        });
  }

  private void runQueuedTasks() {
    while (isRunnable() && !runnableTasks.isEmpty()) {
      runnableTasks.remove().run();
    }
  }
}
