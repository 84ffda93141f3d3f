package org.lossmeter.agent.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.commons.io.function.IORunnable;
import org.lossmeter.adapter.DiskSupport;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.common.EventKinds;
import org.lossmeter.control.ProcessFailure;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.process.EventLog;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessConfiguration;
import org.lossmeter.settings.Role;
import org.lossmeter.storage.StorageControl;

/**
 * Supervises one planned process. Harness roles are restarted when they exit, until they are in a
 * crash loop; database nodes only on request. Thread-safe.
 */
public final class ManagedProcess {
  /** The minimum time between the starts of a process that keeps failing. */
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(1);

  /** A controller that stays stopped without a fault step is replaced after this long. */
  private static final Duration CONTROLLER_STOP_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration DEPENDENCY_POLL_INTERVAL = Duration.ofMillis(50);

  /** With less free space, the machine's disk counts as full. */
  private static final long MIN_FREE_BYTES = 4 << 20;

  /** A server may take this long to exit after a step has made a disk operation fail. */
  private static final Duration DISK_EXIT_DELAY = Duration.ofSeconds(30);

  private volatile ProcessLauncher launcher;
  private final StorageControl disk;
  private final Consumer<Incarnation> startListener;
  private final Consumer<ProcessConfiguration> exitListener;
  private final Runnable changeListener;
  private final EventLog eventLog;
  private final FailureTracker failures;
  private final InducedExits inducedExits = new InducedExits();
  private final int inheritedCount;
  private final List<Incarnation> incarnations = new CopyOnWriteArrayList<>();
  private final AtomicLong unplannedExits = new AtomicLong();
  private final AtomicLong fullDiskSampleCount = new AtomicLong();
  private final AtomicLong failedVolumeSampleCount = new AtomicLong();
  private final AtomicLong failedGatewaySampleCount = new AtomicLong();
  private final Object restoreLock = new Object();
  private volatile boolean autoRestart;
  private volatile boolean retired;
  private volatile boolean moved;
  private volatile boolean machineLost;

  /** An operation on the files of a process that is not running. */
  public interface FileOperation<T> {
    T applyTo(ProcessFiles files) throws IOException;
  }

  /**
   * {@code exitListener} is called only for exits that this agent saw. After a restart of the
   * machine, what an earlier incarnation left in unsynced files cannot be trusted. {@code
   * changeListener} runs once {@link #getStatus} shows a start or an exit.
   */
  public ManagedProcess(
      ProcessLauncher launcher,
      Consumer<Incarnation> startListener,
      Consumer<ProcessConfiguration> exitListener,
      Runnable changeListener)
      throws IOException {
    this.launcher = launcher;
    this.startListener = startListener;
    this.exitListener = exitListener;
    this.changeListener = changeListener;
    this.eventLog =
        new EventLog("agent", Files.createDirectories(launcher.files().runtimeDirectory()));
    if (launcher.usesLocalPrograms()) {
      eventLog.record(EventKinds.LOCAL_PROGRAMS, launcher.process().name(), Map.of());
    }
    this.failures = new FailureTracker(launcher.process(), launcher.files().getLogFile());
    this.disk = new StorageControl(launcher.files().runtimeDirectory());
    launcher.nodeLauncher().setNetworkWrapper(getName(), this::wrapCommand);
    this.inheritedCount = launcher.readLastIncarnation();
    if (inheritedCount > 0) {
      unplannedExits.set(1);
    }
    disk.resetState();
  }

  /**
   * Starts the process in the background, unless it is a database node that died with an earlier
   * agent.
   */
  public void startSupervision() {
    if (inheritedCount == 0 || getRole() != Role.DATABASE) {
      BlockingTasks.scheduleTask(
          "starting " + getName(), Duration.ZERO, this::startAfterDependencies);
    }
  }

  /**
   * The process has moved to this agent, so its earlier incarnations here show no restart of the
   * agent.
   */
  public void markMoved() {
    moved = true;
    unplannedExits.set(0);
  }

  /**
   * Reports this process's machine as lost, so that no later failure is the database's. A ledger
   * node reports its own absence.
   */
  public void markMachineLost() {
    machineLost = getRole() != Role.LEDGER;
  }

  private void startAfterDependencies() throws IOException {
    if (inheritedCount > 0 || retired || launcher.areDependenciesReady()) {
      startProcess();
    } else {
      BlockingTasks.scheduleTask(
          "starting " + getName(), DEPENDENCY_POLL_INTERVAL, this::startAfterDependencies);
    }
  }

  /** Starts a new incarnation and returns it; empty if one is running or the process is retired. */
  public synchronized Optional<Incarnation> startProcess() throws IOException {
    if (retired || findRunning().isPresent()) {
      return Optional.empty();
    }
    awaitExit().join();
    setAutoRestart(true);
    Incarnation incarnation = launchOrScheduleRetry();
    ProcessConfiguration configuration = launcher.createConfiguration(getIncarnationNumber() + 1);
    startListener.accept(incarnation);
    incarnation.setExitHandler(() -> handleExit(incarnation, configuration));
    incarnations.add(incarnation);
    changeListener.run();
    if (configuration.incarnation() > 1) {
      recordEvent(EventKinds.PROCESS_RESTART, Map.of());
    }
    if (getRole() == Role.WORKER) {
      new WorkerPauseRecorder(incarnation, kind -> recordEvent(kind, Map.of())).startSampling();
    }
    return Optional.of(incarnation);
  }

  /** Gives {@code plan} to the running incarnation and all later ones. */
  public synchronized void updatePlan(AttemptPlan plan) {
    launcher = launcher.withPlan(plan);
    findRunning().ifPresent(incarnation -> incarnation.updatePlan(plan));
  }

  /** Waits for a start that is in progress. */
  public synchronized void setAutoRestart(boolean enabled) {
    autoRestart = enabled && getRole() != Role.DATABASE;
  }

  /** Completes when the current incarnation has exited and the exit listener has run. */
  public CompletableFuture<Void> awaitExit() {
    return findLatest()
        .map(Incarnation::awaitExit)
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  /** Kills the process and prevents every restart. {@link #awaitExit} confirms the exit. */
  public synchronized void retireProcess() {
    retired = true;
    findRunning().ifPresent(Incarnation::killProcess);
  }

  /**
   * Runs {@code operation} while no incarnation exists or can start. One that a concurrent fault
   * has just restarted is killed first: changing the files of a live process could remove synced
   * bytes.
   */
  public synchronized <T> T modifyFiles(FileOperation<T> operation) throws IOException {
    findRunning().ifPresent(Incarnation::killProcess);
    awaitExit().join();
    return operation.applyTo(getFiles());
  }

  public Optional<Incarnation> findRunning() {
    return incarnations.stream().filter(Incarnation::isAlive).findFirst();
  }

  List<String> wrapCommand(List<String> command) {
    return launcher.network().wrapCommand(launcher.process(), command);
  }

  /** Detects SIGSTOP, which Java does not report to the parent. Call it periodically. */
  public void checkProcessState() {
    sampleFreeSpace();
    sampleVolume();
    findRunning()
        .ifPresent(
            incarnation -> {
              incarnation.sampleState();
              Duration stopDuration = incarnation.getStops().getUnplannedStopDuration();
              if (getRole() == Role.CONTROLLER
                  && stopDuration.compareTo(CONTROLLER_STOP_TIMEOUT) > 0) {
                incarnation.killProcess();
              }
            });
  }

  public ProcessStatus getStatus() {
    incarnations.forEach(Incarnation::sampleUsage);
    Optional<Incarnation> latest = findLatest();
    return new ProcessStatus(
        getName(),
        getRole(),
        latest.map(Incarnation::getPid).orElse(0L),
        launcher.process().address(),
        getFiles().dataDirectory().toString(),
        getIncarnationNumber(),
        latest.filter(Incarnation::isAlive).isPresent(),
        latest.filter(Incarnation::isReady).isPresent(),
        countUnplannedFaults(),
        findRunning().map(running -> running.getStops().getStopDuration().toMillis()).orElse(0L),
        incarnations.stream().mapToLong(Incarnation::getCpuNanos).sum(),
        incarnations.stream().mapToLong(Incarnation::getPeakResidentBytes).max().orElse(0),
        findRunning().filter(Incarnation::hasStoppedServer).isPresent());
  }

  public Optional<ProcessFailure> findFailure() {
    return failures.findFailure();
  }

  public void recordEvent(String kind, Map<String, String> details) {
    eventLog.record(kind, getName(), details);
  }

  /** Records an event that happened at {@code nanoTime}. */
  public void recordEvent(String kind, Map<String, String> details, long nanoTime) {
    eventLog.record(kind, getName(), details, nanoTime);
  }

  public ProcessConfiguration getConfiguration() {
    return launcher.createConfiguration(getIncarnationNumber());
  }

  public NodeLauncher getNodeLauncher() {
    return launcher.nodeLauncher();
  }

  /** Makes a refusal of the next incarnation to start a planned exit. */
  public void recordWipe() {
    inducedExits.recordWipe(getIncarnationNumber() + 1);
  }

  /**
   * Runs one {@code restore} at a time, without delaying {@link #retireProcess}. The exit of an
   * incarnation that it starts is planned if it was never ready, or if the restore replaces it.
   */
  public void runRestore(IORunnable restore) throws IOException {
    synchronized (restoreLock) {
      inducedExits.beginRestore(getIncarnationNumber() + 1);
      boolean startFailed = false;
      try {
        restore.run();
        startFailed = inducedExits.recordRestoreSuccess();
      } finally {
        if (findRunning().isEmpty()) {
          awaitExit().exceptionally(timeout -> null).join();
        }
        if (inducedExits.endRestore(getIncarnationNumber()) || startFailed) {
          unplannedExits.incrementAndGet();
          changeListener.run();
        }
      }
    }
  }

  /** Returns whether a restore's failure to read the node shows damage, or needs another start. */
  public boolean recordUnreadable() {
    return findRunning().isPresent() || inducedExits.recordFailedStart();
  }

  public ProcessFiles getFiles() {
    return launcher.files();
  }

  public String getName() {
    return launcher.process().name();
  }

  public Role getRole() {
    return launcher.process().role();
  }

  /** Returns whether the process is a native program, whose disk faults its adapter applies. */
  public boolean isNative() {
    return incarnations.stream().anyMatch(incarnation -> incarnation.findLinkControl().isEmpty());
  }

  private Map<UnplannedFault.Kind, Long> countUnplannedFaults() {
    return Map.of(
        UnplannedFault.Kind.EXITED,
        unplannedExits.get()
            + inducedExits.countUnplannedCrashes(
                incarnations.stream().mapToLong(Incarnation::countServerCrashes).sum(),
                disk.hasRefusedWithin(DISK_EXIT_DELAY)),
        UnplannedFault.Kind.STOPPED,
        countUnplannedStopSamples(),
        UnplannedFault.Kind.AGENT_LOST,
        machineLost ? 1L : 0L,
        UnplannedFault.Kind.AGENT_RESTARTED,
        moved ? 0L : inheritedCount,
        UnplannedFault.Kind.DISK_FULL,
        fullDiskSampleCount.get(),
        UnplannedFault.Kind.VOLUME_FAILED,
        sampleVolume(),
        UnplannedFault.Kind.GATEWAY_FAILED,
        failedGatewaySampleCount.addAndGet(
            launcher.network().hasGatewayFailed(launcher.process()) ? 1 : 0));
  }

  /** Returns how often the node's volume has been seen stopped or dead. */
  private long sampleVolume() {
    boolean failed =
        getRole() == Role.DATABASE
            && getNodeLauncher() instanceof DiskSupport support
            && support.hasVolumeFailed(getConfiguration());
    return failedVolumeSampleCount.addAndGet(failed ? 1 : 0);
  }

  /** Rises when a process other than the agent ends this one, and while it keeps it stopped. */
  public long countExternalSignals() {
    return incarnations.stream().filter(Incarnation::wasKilledExternally).count()
        + countUnplannedStopSamples();
  }

  private long countUnplannedStopSamples() {
    return incarnations.stream()
        .map(Incarnation::getStops)
        .mapToLong(StopTracker::getUnplannedSampleCount)
        .sum();
  }

  /** A disk that fails writes for another reason has the consequences of a full one. */
  public void recordDiskFailure() {
    fullDiskSampleCount.incrementAndGet();
  }

  public boolean wasDiskFull() {
    sampleFreeSpace();
    return fullDiskSampleCount.get() > 0;
  }

  /** Both sizes are 0 for a directory that has been deleted. */
  private void sampleFreeSpace() {
    File directory = getFiles().runtimeDirectory().toFile();
    if (directory.getUsableSpace() < MIN_FREE_BYTES && directory.getTotalSpace() > 0) {
      fullDiskSampleCount.incrementAndGet();
    }
  }

  private Optional<Incarnation> findLatest() {
    return incarnations.stream().reduce((earlier, later) -> later);
  }

  private int getIncarnationNumber() {
    return inheritedCount + incarnations.size();
  }

  private void handleExit(Incarnation incarnation, ProcessConfiguration configuration) {
    boolean planned = incarnation.isExitPlanned();
    if (!planned) {
      sampleFreeSpace();
      failures.recordExit(incarnation.getExitCode());
      planned =
          getRole() == Role.DATABASE
              && InducedExits.isOwnExit(incarnation.getExitCode())
              && inducedExits.recordExit(
                  configuration.incarnation(), incarnation.wasReady(), wasDiskRefused(incarnation));
    }
    if (!planned) {
      unplannedExits.incrementAndGet();
    }
    recordEvent(
        EventKinds.PROCESS_EXIT,
        Map.of(
            "planned",
            Boolean.toString(planned),
            "exit_code",
            Integer.toString(incarnation.getExitCode())));
    exitListener.accept(configuration);
    changeListener.run();
    scheduleRestart(RESTART_INTERVAL.minus(incarnation.getAge()));
  }

  private boolean wasDiskRefused(Incarnation incarnation) {
    return disk.hasRefusedWithin(Collections.min(List.of(incarnation.getAge(), DISK_EXIT_DELAY)));
  }

  private Incarnation launchOrScheduleRetry() throws IOException {
    failures.recordLaunch();
    try {
      return launcher.launchIncarnation(getIncarnationNumber() + 1);
    } catch (IOException | RuntimeException e) {
      unplannedExits.incrementAndGet();
      String message = "cannot start " + getName() + ": " + e.getMessage();
      failures.recordLaunchFailure(message);
      scheduleRestart(RESTART_INTERVAL);
      Files.writeString(
          getFiles().getLogFile(),
          message + "\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      throw new IOException(message, e);
    }
  }

  /** An attempt outlasts a ledger node's crash loop, so that node may still recover and rejoin. */
  private void scheduleRestart(Duration delay) {
    if (autoRestart && (findFailure().isEmpty() || getRole() == Role.LEDGER)) {
      BlockingTasks.scheduleTask("restarting " + getName(), delay, this::restartIfEnabled);
    }
  }

  /** A fault step may have disabled the restart since it was scheduled. */
  private synchronized void restartIfEnabled() throws IOException {
    if (autoRestart) {
      startProcess();
    }
  }
}
