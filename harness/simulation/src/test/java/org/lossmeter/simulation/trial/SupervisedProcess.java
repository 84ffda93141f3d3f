package org.lossmeter.simulation.trial;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;
import org.lossmeter.simulation.kernel.SimulatedProcess;
import org.lossmeter.simulation.kernel.Simulator;

/** The successive incarnations of one process of a trial, as its agent controls them. */
final class SupervisedProcess implements Host {
  private static final long MIN_START_NANOS = 100 * Simulator.MILLISECOND;
  private static final long SAMPLE_INTERVAL_NANOS = 500 * Simulator.MILLISECOND;
  private static final long MAX_EXTRA_START_MILLIS = 1_000;

  private final Simulator simulator;
  private final ProcessPlan plan;
  private final IntFunction<SimulatedProcess> launcher;
  private final List<FaultInterval> unplannedFaults = new ArrayList<>();
  private SimulatedProcess process;
  private CompletableFuture<Void> start = CompletableFuture.completedFuture(null);
  private int incarnation;
  private boolean powered = true;
  private boolean retired;

  private record FaultInterval(UnplannedFault.Kind kind, long startNanos, long durationNanos) {}

  /** {@code launcher} starts the incarnation with the given number. */
  SupervisedProcess(Simulator simulator, ProcessPlan plan, IntFunction<SimulatedProcess> launcher) {
    this.simulator = simulator;
    this.plan = plan;
    this.launcher = launcher;
  }

  ProcessPlan getPlan() {
    return plan;
  }

  @Override
  public SimulatedProcess getProcess() {
    return process;
  }

  @Override
  public boolean hasPower() {
    return powered;
  }

  void setPowered(boolean newPowered) {
    powered = newPowered;
  }

  /** Kills the process, and prevents restarts until {@link #resumeSupervision}. */
  void retireProcess() {
    retired = true;
    process.kill();
  }

  /** Does what a restarted agent does with a process that it finds in its files. */
  void resumeSupervision() {
    retired = false;
    unplannedFaults.removeIf(
        fault ->
            fault.durationNanos() != Long.MAX_VALUE
                && fault.kind() != UnplannedFault.Kind.AGENT_RESTARTED);
    recordUnplannedFault(UnplannedFault.Kind.AGENT_RESTARTED, 0);
    recordUnplannedFault(UnplannedFault.Kind.EXITED, 0);
    if (plan.role() != Role.DATABASE) {
      launchProcess();
    }
  }

  void recordUnplannedFault(UnplannedFault.Kind kind, long durationNanos) {
    unplannedFaults.add(new FaultInterval(kind, simulator.getNowNanos(), durationNanos));
  }

  boolean hasUnplannedFault(UnplannedFault.Kind kind) {
    return countUnplannedFaults().containsKey(kind);
  }

  void launchProcess() {
    process = launcher.apply(++incarnation);
  }

  /** Completes once the process runs. */
  CompletableFuture<Void> restartProcess() {
    if (!process.isAlive() && start.isDone()) {
      start = new CompletableFuture<>();
      simulator.scheduleTask(
          MIN_START_NANOS
              + simulator.getRandom("start of " + plan.name()).drawNanos(MAX_EXTRA_START_MILLIS),
          () -> {
            if (!retired && !process.isAlive()) {
              launchProcess();
            }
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
        countUnplannedFaults(),
        0,
        0,
        0);
  }

  private Map<UnplannedFault.Kind, Long> countUnplannedFaults() {
    Map<UnplannedFault.Kind, Long> counts = new EnumMap<>(UnplannedFault.Kind.class);
    for (FaultInterval fault : unplannedFaults) {
      long nanos = Math.min(fault.durationNanos(), simulator.getNowNanos() - fault.startNanos());
      counts.merge(fault.kind(), 1 + nanos / SAMPLE_INTERVAL_NANOS, Long::sum);
    }
    return counts;
  }
}
