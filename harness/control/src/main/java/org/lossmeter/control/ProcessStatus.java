package org.lossmeter.control;

import java.util.Map;
import org.lossmeter.common.Endpoint;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.Role;

/**
 * A supervised process. CPU time and peak memory cover all its incarnations.
 *
 * @param unplannedCounts for each kind of failure that no step caused, a counter that increases
 *     with every occurrence, and periodically while one lasts
 * @param stoppedMillis a lower bound on the length of the current stop; 0 unless stopped
 * @param serverStopped whether the process runs, but its failover tool has stopped its server
 */
public record ProcessStatus(
    String name,
    Role role,
    long pid,
    Endpoint address,
    String dataDirectory,
    int incarnation,
    boolean running,
    boolean ready,
    Map<UnplannedFault.Kind, Long> unplannedCounts,
    long stoppedMillis,
    long cpuNanos,
    long peakResidentBytes,
    boolean serverStopped) {
  /** Describes a process whose server, if it has one, is not stopped. */
  public ProcessStatus(
      String name,
      Role role,
      long pid,
      Endpoint address,
      String dataDirectory,
      int incarnation,
      boolean running,
      boolean ready,
      Map<UnplannedFault.Kind, Long> unplannedCounts,
      long stoppedMillis,
      long cpuNanos,
      long peakResidentBytes) {
    this(
        name,
        role,
        pid,
        address,
        dataDirectory,
        incarnation,
        running,
        ready,
        unplannedCounts,
        stoppedMillis,
        cpuNanos,
        peakResidentBytes,
        /* serverStopped= */ false);
  }

  public long getUnplannedCount(UnplannedFault.Kind kind) {
    return unplannedCounts.getOrDefault(kind, 0L);
  }
}
