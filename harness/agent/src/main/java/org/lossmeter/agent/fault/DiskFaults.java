package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.action.DiskActions;
import org.lossmeter.storage.StorageControl;

/** The stalls, delays and errors of one process's disk, which may overlap. Thread-safe. */
final class DiskFaults {
  private final ManagedProcess process;
  private final List<DiskActions.Impairment> impairments = new ArrayList<>();

  DiskFaults(ManagedProcess process) {
    this.process = process;
  }

  Effect applyFault(DiskActions.Impairment impairment) throws IOException {
    StorageControl control = new StorageControl(process.getFiles().runtimeDirectory());
    long countBefore = control.getAffectedCount();
    updateDisk(control, () -> impairments.add(impairment));
    return new Effect() {
      @Override
      public List<StepEffect> countAffected() {
        return List.of(
            StepEffect.ofProcess(process.getName(), control.getAffectedCount() - countBefore));
      }

      @Override
      public void revertEffect() {
        updateDisk(control, () -> impairments.remove(impairment));
      }
    };
  }

  private synchronized void updateDisk(StorageControl control, Runnable update) {
    update.run();
    control.setStalled(streamImpairments(DiskActions.Stall.class).findAny().isPresent());
    control.setFull(streamImpairments(DiskActions.Full.class).findAny().isPresent());
    control.setFailing(streamImpairments(DiskActions.Failure.class).findAny().isPresent());
    control.setSyncDelay(
        streamImpairments(DiskActions.Delay.class)
            .map(DiskActions.Delay::delay)
            .reduce(Duration.ZERO, Duration::plus));
  }

  private <T> Stream<T> streamImpairments(Class<T> type) {
    return impairments.stream().filter(type::isInstance).map(type::cast);
  }
}
