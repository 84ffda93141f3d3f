package org.lossmeter.controller;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.control.ControllerMetrics;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.load.LoadHistory;

/** Measures the controller's phases and the CPU time of the load. No count depends on it. */
final class MetricsRecorder {
  private final TrialContext context;
  private final Map<String, Long> phaseMillis = new LinkedHashMap<>();
  private final Map<String, Long> loadCpuNanos = new TreeMap<>();
  private Map<String, ProcessStatus> processesAtLoadStart = Map.of();
  private long phaseStartNanos;

  MetricsRecorder(TrialContext context) {
    this.context = context;
    this.phaseStartNanos = context.timers().getNanos();
  }

  /** Does not wait for the agents, because a lost one must not delay a replacement controller. */
  void markLoadStart() {
    endPhase("setup");
    context
        .processMonitor()
        .requestReport()
        .thenAccept(report -> processesAtLoadStart = report.processes());
  }

  CompletableFuture<Void> markLoadEnd() {
    endPhase("load");
    return context
        .processMonitor()
        .requestReport()
        .thenAccept(
            report ->
                report
                    .processes()
                    .forEach(
                        (name, status) -> {
                          ProcessStatus start = processesAtLoadStart.get(name);
                          if (start != null) {
                            loadCpuNanos.put(name, status.cpuNanos() - start.cpuNanos());
                          }
                        }));
  }

  void endPhase(String phase) {
    long nowNanos = context.timers().getNanos();
    phaseMillis.put(phase, TimeUnit.NANOSECONDS.toMillis(nowNanos - phaseStartNanos));
    phaseStartNanos = nowNanos;
  }

  ControllerMetrics buildMetrics() {
    LoadHistory history = context.workers().getHistory();
    return new ControllerMetrics(
        phaseMillis, loadCpuNanos, history.getStatusByStream(), history.getSamples());
  }
}
