package org.lossmeter.agent.process;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.lossmeter.network.LinkControl;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.RoleProcessHandle;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.Signal;
import org.slf4j.LoggerFactory;

/**
 * One operating system process of a {@link ManagedProcess}, with its children if it is a native
 * program.
 */
public final class Incarnation {

  private static final long EXIT_TIMEOUT_SECONDS = 30;
  private static final Duration LATE_CHILD_DELAY = Duration.ofMillis(500);

  private final ProcessSet tree;
  private final Process process;
  private final @Nullable RoleProcessHandle control;
  private final BooleanSupplier portCheck;
  private final @Nullable SupervisedServer supervisedServer;
  private final boolean shutsDownOnInterrupt;
  private final long startNanos = System.nanoTime();
  private final AtomicLong cpuNanos = new AtomicLong();
  private final AtomicLong peakResidentBytes = new AtomicLong();
  private final AtomicInteger activeStopCount = new AtomicInteger();
  private final CompletableFuture<Void> exitHandled = new CompletableFuture<>();
  private final StopTracker stops = new StopTracker();
  private volatile boolean ready;
  private volatile boolean exitPlanned;

  /** True from before a fault step's SIGSTOP until after its SIGCONT. */
  private volatile boolean stopPlanned;

  Incarnation(
      ProcessSet tree,
      @Nullable RoleProcessHandle control,
      BooleanSupplier portCheck,
      @Nullable SupervisorLog supervisorLog,
      boolean shutsDownOnInterrupt) {
    this.shutsDownOnInterrupt = shutsDownOnInterrupt;
    this.tree = tree;
    this.process = tree.getRoot();
    this.control = control;
    this.portCheck = portCheck;
    supervisedServer = supervisorLog == null ? null : new SupervisedServer(supervisorLog);
    if (control != null) {
      control.awaitReady().thenRun(() -> ready = true);
    }
  }

  /** Signals all {@code targets} at once. */
  public static void sendSignal(Signal signal, List<Incarnation> targets) throws IOException {
    sendSignal(signal, targets, () -> {});
  }

  /** Runs {@code beforeSignal} once the signal's effect counts as planned. */
  public static void sendSignal(Signal signal, List<Incarnation> targets, Runnable beforeSignal)
      throws IOException {
    switch (signal) {
      case KILL, TERM -> targets.forEach(Incarnation::planExit);
      case STOP -> targets.forEach(Incarnation::planStop);
      case CONT -> targets.forEach(target -> target.activeStopCount.set(0));
    }
    beforeSignal.run();
    List<Incarnation> interrupted =
        targets.stream()
            .filter(target -> signal == Signal.TERM && target.shutsDownOnInterrupt && target.ready)
            .toList();
    OsProcesses.sendInterrupt(
        interrupted.stream().map(target -> target.tree.findForkingServer()).toList());
    List<Incarnation> signalled =
        targets.stream().filter(target -> !interrupted.contains(target)).toList();
    List<ProcessHandle> handles = listRecipients(signal, signalled);
    OsProcesses.sendSignal(signal, handles);
    if (signal == Signal.TERM) {
      // A server can replace a child that exits before it, and then wait for the new one forever.
      BlockingTasks.scheduleTask(
          "terminating late children",
          LATE_CHILD_DELAY,
          () ->
              OsProcesses.sendSignal(
                  signal,
                  listRecipients(signal, signalled).stream()
                      .filter(handle -> !handles.contains(handle))
                      .toList()));
    }
    targets.forEach(target -> target.stopPlanned = target.activeStopCount.get() > 0);
  }

  private static List<ProcessHandle> listRecipients(Signal signal, List<Incarnation> targets) {
    return targets.stream().flatMap(target -> target.tree.listRecipients(signal).stream()).toList();
  }

  /** Ends one SIGSTOP of each target, and continues those that no overlapping step has stopped. */
  public static void revertStop(List<Incarnation> targets) throws IOException {
    sendSignal(
        Signal.CONT,
        targets.stream().filter(target -> target.activeStopCount.decrementAndGet() <= 0).toList());
  }

  /** Returns the link control of a role process; empty for a native program. */
  public Optional<LinkControl> findLinkControl() {
    return Optional.ofNullable(control);
  }

  void updatePlan(AttemptPlan plan) {
    if (control != null) {
      control.updatePlan(plan);
    }
  }

  public boolean isStopped() {
    return OsProcesses.isStopped(process.toHandle());
  }

  /** Returns the live processes quickly, and may miss one that has just started. */
  public List<ProcessHandle> sampleHandles() {
    return tree.sampleHandles();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  public boolean isReady() {
    if (!ready && control == null && isAlive()) {
      ready = portCheck.getAsBoolean();
    }
    return ready && isAlive();
  }

  /** Unlike {@link #isReady}, it stays true after the exit. */
  boolean wasReady() {
    return ready;
  }

  /** Completes when a role process reports that it is ready, and fails if it exits first. */
  CompletableFuture<Void> awaitControlReady() {
    return Objects.requireNonNull(control).awaitReady();
  }

  void killProcess() {
    planExit();
    tree.killMembers();
  }

  /** Called once, before the incarnation is shared. */
  void setExitHandler(Runnable handler) {
    tree.awaitExit()
        .thenRun(
            () -> {
              try {
                handler.run();
              } catch (RuntimeException e) {
                LoggerFactory.getLogger(Incarnation.class)
                    .warn("handling the exit of process {} failed", getPid(), e);
              }
              exitHandled.complete(null);
            });
  }

  /**
   * Completes when the process has exited and its exit handler has run, or fails after a timeout.
   */
  public CompletableFuture<Void> awaitExit() {
    return exitHandled.copy().orTimeout(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Requires that the process has exited. */
  int getExitCode() {
    return process.exitValue();
  }

  boolean wasKilledExternally() {
    return !isAlive() && !exitPlanned && !InducedExits.isOwnExit(getExitCode());
  }

  boolean isExitPlanned() {
    return exitPlanned;
  }

  Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  /** The kernel's figures vanish with the process, so the last sample stands for an exited one. */
  void sampleUsage() {
    if (isAlive()) {
      cpuNanos.accumulateAndGet(tree.readCpuNanos(), Math::max);
      peakResidentBytes.accumulateAndGet(tree.readPeakResidentBytes(), Math::max);
    }
  }

  void sampleState() {
    boolean plannedBefore = stopPlanned;
    boolean stopped =
        supervisedServer == null
            ? isStopped()
            : tree.sampleHandles().stream().anyMatch(OsProcesses::isStopped);
    if (stopped) {
      stops.recordSwitchCount(OsProcesses.readSwitchCount(process.toHandle()));
    }
    stops.recordSample(stopped, plannedBefore || stopPlanned, System.nanoTime());
    sampleSupervisedServer(/* lastSample= */ false);
  }

  /** Returns how often a supervised server has crashed before a planned exit. */
  long countServerCrashes() {
    sampleSupervisedServer(/* lastSample= */ false);
    return supervisedServer == null ? 0 : supervisedServer.countUnplannedExits();
  }

  /** Returns whether this process supervises a server, and has stopped it. */
  boolean hasStoppedServer() {
    return supervisedServer != null && supervisedServer.isStopped();
  }

  /** Synchronized with {@link #planExit}, because a planned kill also ends the server. */
  private synchronized void sampleSupervisedServer(boolean lastSample) {
    if (supervisedServer != null && !exitPlanned && isAlive()) {
      supervisedServer.recordSample(tree.sampleHandles(), System.nanoTime(), lastSample);
    }
  }

  StopTracker getStops() {
    return stops;
  }

  long getCpuNanos() {
    return cpuNanos.get();
  }

  long getPeakResidentBytes() {
    return peakResidentBytes.get();
  }

  long getPid() {
    return process.pid();
  }

  private void planStop() {
    activeStopCount.incrementAndGet();
    stopPlanned = true;
  }

  synchronized void planExit() {
    sampleUsage();
    sampleSupervisedServer(/* lastSample= */ true);
    exitPlanned = true;
  }
}
