package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/**
 * Tracks for how long each ledger node has been unable to store entries on its machine. Times are
 * the attempt's age. Not thread-safe.
 */
final class LedgerNodeHealth {
  /** An agent counts a full disk twice a second, and polls can be more frequent than that. */
  private static final Duration DISK_SAMPLE_LIFETIME = Duration.ofSeconds(2);

  private record DiskSample(long fullCount, Duration changeTime) {}

  private final Map<ProcessPlan, DiskSample> diskSamples = new HashMap<>();
  private final Map<ProcessPlan, Duration> failureStartTimes = new HashMap<>();

  void recordPoll(AttemptPoll poll, Duration elapsed) {
    for (ProcessPlan node : poll.plan().getProcesses(Role.LEDGER)) {
      recordDiskSample(poll, node, elapsed);
      if (!poll.listActiveAgents().contains(node.agent())
          || hasFullDisk(node, elapsed)
          || poll.isInCrashLoop(node)) {
        failureStartTimes.putIfAbsent(node, elapsed);
      } else {
        failureStartTimes.remove(node);
      }
    }
  }

  /** Returns zero if {@code node} worked at the last poll. */
  Duration computeFailureDuration(ProcessPlan node, Duration elapsed) {
    return elapsed.minus(failureStartTimes.getOrDefault(node, elapsed));
  }

  /** A node on a full disk keeps running and retries its write, so it still counts as ready. */
  boolean hasFullDisk(ProcessPlan node, Duration elapsed) {
    DiskSample sample = diskSamples.get(node);
    return sample != null && elapsed.minus(sample.changeTime).compareTo(DISK_SAMPLE_LIFETIME) < 0;
  }

  private void recordDiskSample(AttemptPoll poll, ProcessPlan node, Duration elapsed) {
    long fullCount =
        poll.findStatus(node)
            .map(status -> status.getUnplannedCount(UnplannedFault.Kind.DISK_FULL))
            .orElse(0L);
    DiskSample previous = diskSamples.get(node);
    if (fullCount > 0 && (previous == null || previous.fullCount != fullCount)) {
      diskSamples.put(node, new DiskSample(fullCount, elapsed));
    }
  }
}
