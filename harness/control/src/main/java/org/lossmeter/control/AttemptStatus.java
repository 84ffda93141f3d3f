package org.lossmeter.control;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One agent's view of an attempt.
 *
 * @param progress null except on the controller's agent
 * @param agentCpuNanos the CPU time of the agent's whole process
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
    int segmentCount) {}
