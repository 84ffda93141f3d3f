package org.lossmeter.agent.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.lossmeter.adapter.NodeLauncher;
import org.lossmeter.agent.process.Incarnation;
import org.lossmeter.agent.process.ManagedProcess;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.settings.action.FaultHost;
import org.lossmeter.storage.StorageControl;

/** The stalls, delays and full-disk faults of one process, which may overlap. Thread-safe. */
final class DiskFaults {
  private final ManagedProcess process;
  private final NodeLauncher nodeLauncher;
  private final List<FaultHost.DiskImpairment> impairments = new ArrayList<>();

  DiskFaults(ManagedProcess process, NodeLauncher nodeLauncher) {
    this.process = process;
    this.nodeLauncher = nodeLauncher;
  }

  Effect applyFault(FaultHost.DiskImpairment impairment) throws IOException {
    if (process.isNative() && !impairment.stalled()) {
      throw new IOException(
          "a disk fault other than disk-stall cannot be applied to " + process.getName());
    }
    StorageControl control = new StorageControl(process.getFiles().runtimeDirectory());
    long countBefore = control.getAffectedCount();
    updateDisk(control, () -> impairments.add(impairment));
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
        updateDisk(control, () -> impairments.remove(impairment));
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

  /**
   * Ends the stall of a native process by cutting its disk's power. The process must have received
   * SIGKILL, after which it cannot exit until its blocked syncs have failed.
   */
  synchronized void abortStalledSyncs() throws IOException {
    if (process.isNative() && !impairments.isEmpty()) {
      nodeLauncher.cutPower(process.getConfiguration());
      impairments.clear();
    }
  }

  private synchronized void updateDisk(StorageControl control, Runnable update) throws IOException {
    update.run();
    boolean stalled = impairments.stream().anyMatch(FaultHost.DiskImpairment::stalled);
    if (process.isNative()) {
      nodeLauncher.setDiskStalled(process.getConfiguration(), stalled);
    } else {
      control.setStalled(stalled);
      control.setFull(impairments.stream().anyMatch(FaultHost.DiskImpairment::full));
      control.setSyncDelay(
          impairments.stream()
              .map(FaultHost.DiskImpairment::syncDelay)
              .reduce(Duration.ZERO, Duration::plus));
    }
  }
}
