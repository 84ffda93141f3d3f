package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.storage.StorageControl;

/** The stalls, delays and full-disk faults of one process, which may overlap. Thread-safe. */
final class DiskFaults {
  private final ManagedProcess process;
  private final NodeLauncher nodeLauncher;
  private final List<FaultStep> activeSteps = new ArrayList<>();

  DiskFaults(ManagedProcess process, NodeLauncher nodeLauncher) {
    this.process = process;
    this.nodeLauncher = nodeLauncher;
  }

  Effect applyFault(FaultStep step) throws IOException {
    if (process.isNative() && step.action() != Action.DISK_STALL) {
      throw new IOException(
          step.action().getLabel() + " cannot be applied to " + process.getName());
    }
    StorageControl control = new StorageControl(process.getFiles().runtimeDirectory());
    long countBefore = control.getAffectedCount();
    updateDisk(control, () -> activeSteps.add(step));
    return new Effect() {
      private long blockedThreadCount;
      private boolean reverted;

      @Override
      public synchronized List<StepEffect> countAffected() throws IOException {
        sampleBlockedThreads();
        return List.of(
            StepEffect.ofProcess(
                process.getName(),
                process.isNative()
                    ? blockedThreadCount
                    : control.getAffectedCount() - countBefore));
      }

      @Override
      public synchronized void revertEffect() throws IOException {
        sampleBlockedThreads();
        reverted = true;
        updateDisk(control, () -> activeSteps.remove(step));
      }

      /** A thread of a native program stays in its one blocked operation until the stall ends. */
      private void sampleBlockedThreads() throws IOException {
        Optional<Incarnation> running = process.findRunning();
        if (process.isNative() && !reverted && running.isPresent()) {
          blockedThreadCount = Math.max(blockedThreadCount, running.get().countBlockedThreads());
        }
      }
    };
  }

  private synchronized void updateDisk(StorageControl control, Runnable update) throws IOException {
    update.run();
    if (process.isNative()) {
      nodeLauncher.setDiskStalled(process.getConfiguration(), isActive(Action.DISK_STALL));
    } else {
      control.setStalled(isActive(Action.DISK_STALL));
      control.setFull(isActive(Action.DISK_FULL));
      control.setSyncDelay(
          activeSteps.stream()
              .map(FaultStep::delay)
              .filter(Objects::nonNull)
              .reduce(Duration.ZERO, Duration::plus));
    }
  }

  private boolean isActive(Action action) {
    return activeSteps.stream().anyMatch(step -> step.action() == action);
  }
}
