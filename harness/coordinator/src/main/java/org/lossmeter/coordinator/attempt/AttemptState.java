package org.lossmeter.coordinator.attempt;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Json;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.Phase;
import org.lossmeter.control.ProcessStatus;

/**
 * What the agents last reported about an attempt. Keeps {@code processes.json} current. Confined to
 * the attempt's thread, except for {@link #getProgress()}.
 */
final class AttemptState {
  final SegmentCopier segments;
  private final Path directory;
  private final long startNanos = System.nanoTime();
  private final Map<Endpoint, AttemptStatus> statuses = new HashMap<>();
  private volatile @Nullable AttemptProgress progress;
  private @Nullable ProcessList writtenProcesses;
  private @Nullable Long loadStartMillis;
  private @Nullable Long loadEndMillis;
  private boolean faultBegun;
  private long agentCpuNanos;
  private long agentLoadCpuNanos;

  AttemptState(Path directory, AttemptAgents agents) {
    this.directory = directory;
    this.segments = new SegmentCopier(directory, agents);
  }

  void recordStatuses(Map<Endpoint, AttemptStatus> replies, Endpoint controllerAgent) {

    Phase previousPhase = getPhase();
    replies.forEach(
        (agent, status) -> {
          AttemptStatus previous = statuses.put(agent, status);
          long cpuNanos =
              previous == null ? 0 : Math.max(0, status.agentCpuNanos() - previous.agentCpuNanos());
          faultBegun |= status.faultBegan() || status.segmentCount() > 0;
          agentCpuNanos += cpuNanos;
          agentLoadCpuNanos += previousPhase == Phase.LOAD ? cpuNanos : 0;
          if (agent.equals(controllerAgent) && status.progress() != null) {
            progress = status.progress();
          }
        });
    if (getPhase() == Phase.LOAD || previousPhase == Phase.LOAD) {
      loadEndMillis = getElapsedMillis();
      loadStartMillis = Objects.requireNonNullElse(loadStartMillis, loadEndMillis);
    }
    ProcessList processes =
        ProcessList.of(ProgressText.formatPhase(getPhase()), getAwaitedExternalStep(), statuses);
    if (!processes.equals(writtenProcesses)
        && AdvisoryFiles.tryReplace(
            directory.resolve(ProcessList.FILE_NAME), Json.toIndentedBytes(processes))) {
      writtenProcesses = processes;
    }
  }

  /** A poll that lacks the controller's agent does not show that the fault has yet to begin. */
  boolean hasFaultBegun() {
    return faultBegun;
  }

  /**
   * Leaves the processes of a lost {@code agent} out of {@code processes.json} until it replies.
   */
  void removeStatus(Endpoint agent) {
    statuses.remove(agent);
  }

  @Nullable AttemptProgress getProgress() {
    return progress;
  }

  Phase getPhase() {
    return progress == null ? Phase.SETUP : progress.phase();
  }

  /** Returns 0 if no round is known to have started. */
  int getRound() {
    return progress == null ? 0 : progress.round();
  }

  @Nullable String getAwaitedExternalStep() {
    return progress == null ? null : progress.awaitedExternalStep();
  }

  List<ProcessStatus> listProcesses() {
    return statuses.values().stream().flatMap(status -> status.processes().stream()).toList();
  }

  long getElapsedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Returns the elapsed time at the first poll that saw the load running. */
  @Nullable Long getLoadStartMillis() {
    return loadStartMillis;
  }

  /** Returns the time since the poll that saw the load end. */
  @Nullable Long getMillisSinceLoad() {
    return loadEndMillis == null ? null : getElapsedMillis() - loadEndMillis;
  }

  long sumAgentPeakResidentBytes() {
    return statuses.values().stream().mapToLong(AttemptStatus::agentPeakResidentBytes).sum();
  }

  long getAgentCpuNanos() {
    return agentCpuNanos;
  }

  long getAgentLoadCpuNanos() {
    return agentLoadCpuNanos;
  }
}
