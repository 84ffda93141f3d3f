package org.lossmeter.agent.service;

import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.lossmeter.agent.attempt.Attempt;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.AttemptStatus;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.recording.observation.UnplannedFault;

/** Formats an agent's state for Prometheus. */
public final class AgentMetrics {
  private final MetricFamilies families = new MetricFamilies();
  private final Map<String, AttemptStatus> statuses = new HashMap<>();

  private final Map<String, List<RoundFindings>> roundsByAttempt = new HashMap<>();

  private AgentMetrics() {}

  public static String formatMetrics(Collection<Attempt> attempts) {
    AgentMetrics metrics = new AgentMetrics();
    attempts.stream()
        .filter(Attempt::isActive)
        .forEach(
            attempt -> {
              String attemptId = attempt.getListing().attemptId();
              AttemptStatus status = attempt.getStatus();
              metrics.statuses.put(attemptId, status);
              // Every agent of an attempt has its segments, but only the controller's reports them.
              if (status.progress() != null) {
                metrics.roundsByAttempt.put(attemptId, attempt.listRounds());
              }
            });
    metrics.families.addFamily("active_attempts", Map.of(Labels.EMPTY, metrics.statuses.size()));
    metrics.addProgress("writes_sent_total", AttemptProgress::sent);
    metrics.addProgress("writes_acknowledged_total", AttemptProgress::acknowledged);
    metrics.addProgress("ledger_backlog_bytes", AttemptProgress::ledgerBacklogBytes);
    metrics.addRounds("rounds_read_total", round -> round.finished() ? 1 : 0);
    metrics.addRounds("rounds_with_findings_total", round -> round.hasFinding() ? 1 : 0);
    metrics.addRounds("writes_lost_total", round -> round.lossBounds().lower());
    metrics.addRounds("writes_possibly_lost_total", round -> round.lossBounds().upper());
    metrics.addProcesses("process_running", process -> process.running() ? 1 : 0);
    metrics.addProcesses("process_cpu_seconds_total", process -> process.cpuNanos() / 1e9);
    metrics.addProcesses("process_peak_resident_bytes", ProcessStatus::peakResidentBytes);
    metrics.addProcesses(
        "process_unplanned_exits_total",
        process -> process.getUnplannedCount(UnplannedFault.Kind.EXITED));
    return metrics.families.formatText();
  }

  private void addProgress(String name, Function<AttemptProgress, Number> metric) {
    Map<Labels, Number> samples = new HashMap<>();
    statuses.forEach(
        (id, status) ->
            Optional.ofNullable(status.progress())
                .ifPresent(
                    progress -> samples.put(Labels.of("attempt", id), metric.apply(progress))));
    families.addFamily(name, samples);
  }

  private void addRounds(String name, ToLongFunction<RoundFindings> metric) {
    Map<Labels, Number> samples = new HashMap<>();
    roundsByAttempt.forEach(
        (id, rounds) ->
            samples.put(Labels.of("attempt", id), rounds.stream().mapToLong(metric).sum()));
    families.addFamily(name, samples);
  }

  private void addProcesses(String name, Function<ProcessStatus, Number> metric) {
    Map<Labels, Number> samples = new HashMap<>();
    statuses.forEach(
        (id, status) ->
            status
                .processes()
                .forEach(
                    process ->
                        samples.put(
                            Labels.of("attempt", id, "process", process.name()),
                            metric.apply(process))));
    families.addFamily(name, samples);
  }
}
