package org.lossmeter.agent.fault;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.recording.observation.StepEffect;

/**
 * Observes which ends of a link step ran while it lasted. Connection attempts to a dead process are
 * held like any other traffic, so the link counts alone do not show that.
 */
final class ProcessLiveness implements Effect {
  private final List<ManagedProcess> processes;

  /** The incarnation number of each process that has been down since the step began. */
  private final Map<ManagedProcess, Integer> downProcesses = new HashMap<>();

  private boolean ended;

  ProcessLiveness(List<ManagedProcess> processes) {
    this.processes = processes;
    processes.stream()
        .filter(process -> process.findRunning().isEmpty())
        .forEach(process -> downProcesses.put(process, process.getConfiguration().incarnation()));
  }

  @Override
  public synchronized List<StepEffect> countAffected() {
    removeRestartedProcesses();
    return processes.stream()
        .map(
            process ->
                StepEffect.ofProcess(process.getName(), downProcesses.containsKey(process) ? 0 : 1))
        .toList();
  }

  @Override
  public synchronized void revertEffect() {
    removeRestartedProcesses();
    ended = true;
  }

  private void removeRestartedProcesses() {
    if (!ended) {
      downProcesses
          .entrySet()
          .removeIf(down -> down.getKey().getConfiguration().incarnation() > down.getValue());
    }
  }
}
