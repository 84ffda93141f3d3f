package org.lossmeter.control;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One agent's view of an attempt.
 *
 * @param progress null except on the controller's agent
 * @param agentCpuNanos this attempt's share of the CPU time of the agent's process
 * @param agentPeakResidentBytes its share of that process's peak memory
 * @param faultBegan whether a controller has called {@link AgentApi#recordFaultStart} here
 * @param segmentCount the size of {@link AgentApi#listSegments}
 */
public record AttemptStatus(
    boolean active,
    @Nullable AttemptProgress progress,
    List<ProcessStatus> processes,
    @Nullable String committedDigest,
    Set<String> confirmedSteps,
    long agentCpuNanos,
    long agentPeakResidentBytes,
    boolean faultBegan,
    List<ProcessFailure> failures,
    int segmentCount) {
  /** Returns this status without the process {@code name}. */
  public AttemptStatus omitProcess(String name) {
    return new AttemptStatus(
        active,
        progress,
        processes.stream().filter(process -> !process.name().equals(name)).toList(),
        committedDigest,
        confirmedSteps,
        agentCpuNanos,
        agentPeakResidentBytes,
        faultBegan,
        failures,
        segmentCount);
  }
}
