package org.lossmeter.simulation.trial;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** The successive incarnations of one process of a trial, as its agent controls them. */
final class SupervisedProcess {
  private static final long MIN_START_NANOS = 100 * Simulator.MILLISECOND;
  private static final long MAX_EXTRA_START_MILLIS = 1_000;

  private final Simulator simulator;
  private final ProcessPlan plan;
  private final IntFunction<SimulatedProcess> launcher;
  private SimulatedProcess process;
  private CompletableFuture<Void> start = CompletableFuture.completedFuture(null);
  private int incarnation;

  /** {@code launcher} starts the incarnation with the given number. */
  SupervisedProcess(Simulator simulator, ProcessPlan plan, IntFunction<SimulatedProcess> launcher) {
    this.simulator = simulator;
    this.plan = plan;
    this.launcher = launcher;
  }

  ProcessPlan getPlan() {
    return plan;
  }

  /** Returns the latest incarnation. */
  SimulatedProcess getProcess() {
    return process;
  }

  void launchProcess() {
    process = launcher.apply(++incarnation);
  }

  /** Completes once the process runs. */
  CompletableFuture<Void> restartProcess() {
    if (!process.isAlive() && start.isDone()) {
      start = new CompletableFuture<>();
      simulator.scheduleTask(
          MIN_START_NANOS + simulator.drawNanos(MAX_EXTRA_START_MILLIS),
          () -> {
            launchProcess();
            start.complete(null);
          });
    }
    return start;
  }

  void killProcess(boolean autoRestart) {
    process.kill();
    if (autoRestart) {
      restartProcess();
    }
  }

  ProcessStatus getStatus() {
    boolean running = process.isAlive();
    return new ProcessStatus(
        plan.name(),
        plan.role(),
        1,
        plan.address(),
        "",
        incarnation,
        running,
        running,
        Map.of(),
        0,
        0,
        0);
  }
}
