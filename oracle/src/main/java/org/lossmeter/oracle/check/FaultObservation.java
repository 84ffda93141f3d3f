package org.lossmeter.oracle.check;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.lossmeter.oracle.tap.TapServer;

/**
 * Locates a stop or kill of the primary in each client's sequence numbers, by alternately sampling
 * the tap and the process's state in Linux's /proc.
 *
 * @param sentBeforeFault sequence numbers seen before the process was last found running
 * @param sentAfterFault sequence numbers seen after it was first found stopped or dead
 * @param faultMillis when it was first found stopped or dead
 */
public record FaultObservation(
    Map<Integer, Long> sentBeforeFault, Map<Integer, Long> sentAfterFault, long faultMillis) {
  private static final long SIGKILL_MASK = 1L << 8;

  /** The kernel's task flags PF_EXITING and PF_SIGNALED. */
  private static final long EXITING_FLAGS = 0x4 | 0x400;

  /** Blocks until process {@code pid} is stopped or dead. Empty if it already was. */
  public static Optional<FaultObservation> awaitFault(long pid, TapServer tap)
      throws InterruptedException {
    Map<Integer, Long> confirmed = null;
    for (Map<Integer, Long> sample = tap.copyLastSequences();
        isRunning(pid);
        sample = tap.copyLastSequences()) {
      confirmed = sample;
      Thread.sleep(1);
    }
    long faultMillis = System.currentTimeMillis();
    tap.awaitPendingReads();
    return Optional.ofNullable(confirmed)
        .map(before -> new FaultObservation(before, tap.copyLastSequences(), faultMillis));
  }

  /** Checks that each client's markers of the reference step enclose the observed position. */
  void checkMarkers(Map<Integer, Marker> markers, IdentitySet sent, CheckReport report) {
    IdentitySet lateMarkers = new IdentitySet();
    IdentitySet earlyMarkers = new IdentitySet();
    markers.forEach(
        (clientId, marker) -> {
          Long before = marker.before();
          Long after = marker.after();
          if (before == null || after == null) {
            return;
          }
          long earliest = sentBeforeFault.getOrDefault(clientId, 0L);
          long latest = sentAfterFault.getOrDefault(clientId, 0L);
          if (before > latest) {
            lateMarkers.addRange(clientId, latest + 1, before);
          }
          if (after < earliest) {
            earlyMarkers.addRange(clientId, after, after);
          }
          report.figures().merge("markers_checked", 1L, Long::sum);
          report.figures().merge("marker_interval_writes", after - before, Long::sum);
          report.figures().merge("observed_interval_writes", latest - earliest, Long::sum);
        });
    // A write that expired in a driver's queue never reached the wire and has no position.
    report.expectEmpty(
        Promise.LOSS_WINDOWS, lateMarkers.intersectWith(sent), "before marker follows the fault");
    report.expectEmpty(Promise.LOSS_WINDOWS, earlyMarkers, "after marker precedes the fault");
  }

  private static boolean isRunning(long pid) {
    try {
      String stat = Files.readString(Path.of("/proc", Long.toString(pid), "stat"));
      // After the command name: state at index 0, flags at 6, pending signals at 28.
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      return !fields[0].equals("T")
          && (Long.parseLong(fields[6]) & EXITING_FLAGS) == 0
          && (Long.parseLong(fields[28]) & SIGKILL_MASK) == 0;
    } catch (IOException processExited) {
      return false;
    }
  }
}
