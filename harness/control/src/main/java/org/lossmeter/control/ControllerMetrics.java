package org.lossmeter.control;

import java.util.List;
import java.util.Map;
import org.lossmeter.load.WorkerStatus;

/**
 * The timings of the controller that finished an attempt. {@code workers} is keyed by ledger
 * stream.
 */
public record ControllerMetrics(
    Map<String, Long> phaseMillis,
    Map<String, Long> loadCpuNanosByProcess,
    Map<String, WorkerStatus> workers,
    List<LoadSample> samples) {}
