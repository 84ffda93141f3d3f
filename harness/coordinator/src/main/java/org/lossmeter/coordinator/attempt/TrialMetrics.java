package org.lossmeter.coordinator.attempt;

import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.ControllerMetrics;
import org.lossmeter.control.LoadSample;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.TrialResult;

/**
 * The content of {@code metrics.json}: what an attempt cost. No count depends on it.
 *
 * @param writeDowntimeMillis like the total downtime and the steady latencies, a copy from the
 *     result's {@link Diagnosis}
 * @param setupMillis from the first request to an agent until the load runs
 * @param phaseMillis the controller's own timing of its phases
 * @param roles by role; concurrent attempts have equal shares of an agent or a ledger node's JVM
 * @param workers by ledger stream, with the ack-to-commit and write latencies
 */
@RecordBuilder
record TrialMetrics(
    long issuedWrites,
    List<@Nullable Long> writeDowntimeMillis,
    List<@Nullable Long> totalDowntimeMillis,
    List<@Nullable Long> steadyLatencyP50Micros,
    List<@Nullable Long> steadyLatencyP99Micros,
    @Nullable Long setupMillis,
    @Nullable Long loadEndToVerdictMillis,
    @Nullable Long teardownMillis,
    Map<String, Long> phaseMillis,
    long recordingBytes,
    RoleMetrics total,
    Map<String, RoleMetrics> roles,
    Map<String, RoleMetrics> processes,
    Map<String, WorkerStatus> workers,
    List<LoadSample> samples)
    implements TrialMetricsBuilder.With {

  /** Must be called when the verdict has just been computed. */
  static TrialMetrics compute(
      AttemptState state,
      Collection<Map<String, Long>> diskUsage,
      TrialResult result,
      long recordingBytes) {
    long issuedWrites = result.counts() == null ? 0 : result.counts().issued();
    ControllerMetrics controller =
        Optional.ofNullable(state.getProgress())
            .map(AttemptProgress::metrics)
            .orElse(new ControllerMetrics(Map.of(), Map.of(), Map.of(), List.of()));
    Map<String, Long> diskBytes = new HashMap<>();
    diskUsage.forEach(diskBytes::putAll);

    Map<String, RoleMetrics> roles = new HashMap<>();
    Map<String, RoleMetrics> processes = new HashMap<>();
    roles.put(
        "agent",
        new RoleMetrics(
            state.getAgentCpuNanos(),
            state.getAgentLoadCpuNanos(),
            state.sumAgentPeakResidentBytes(),
            0));
    for (ProcessStatus process : state.listProcesses()) {
      RoleMetrics usage =
          new RoleMetrics(
              process.cpuNanos(),
              controller.loadCpuNanosByProcess().getOrDefault(process.name(), 0L),
              process.peakResidentBytes(),
              diskBytes.getOrDefault(process.name(), 0L));
      processes.merge(process.name(), usage, RoleMetrics::plus);
      roles.merge(process.role().getLabel(), usage, RoleMetrics::plus);
    }
    RoleMetrics total = roles.values().stream().reduce(RoleMetrics::plus).orElseThrow();
    roles.replaceAll((name, usage) -> usage.withWriteCount(issuedWrites));
    processes.replaceAll((name, usage) -> usage.withWriteCount(issuedWrites));
    return new TrialMetrics(
        issuedWrites,
        result.diagnosis().writeDowntimeMillis(),
        result.diagnosis().totalDowntimeMillis(),
        result.diagnosis().steadyLatencyP50Micros(),
        result.diagnosis().steadyLatencyP99Micros(),
        state.getLoadStartMillis(),
        state.getMillisSinceLoad(),
        /* teardownMillis= */ null,
        controller.phaseMillis(),
        recordingBytes,
        total.withWriteCount(issuedWrites),
        roles,
        processes,
        controller.workers(),
        controller.samples());
  }
}
