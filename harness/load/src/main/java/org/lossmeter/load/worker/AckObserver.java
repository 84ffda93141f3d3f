package org.lossmeter.load.worker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.Marker;

/**
 * Records, as events, when each node's acks start and stop, and the write latency before each
 * fault. They give the downtime and explain losses, and bound the acks whose node is unknown.
 * Confined to the worker's event loop.
 */
public final class AckObserver {
  static final long MIN_GAP_MICROS = 80_000;

  /** After this many gaps near the threshold it doubles, which bounds a slow load's events. */
  static final int MAX_SHORT_GAP_COUNT = 500;

  /** The threshold returns to {@link #MIN_GAP_MICROS} after this long without such a gap. */
  private static final long STEADY_MICROS = 1_000_000;

  /** The shortest gap in the acks that {@link #getLongGapCount} counts. */
  private static final long LONG_GAP_MICROS = 250_000;

  private static final int SIGNIFICANT_DIGITS = 2;

  /** Takes an event that happened at {@code micros} on the worker's clock. Must not block. */
  public interface Listener {
    void recordEvent(String kind, String node, Map<String, String> details, long micros);
  }

  /** The acks from one node since its last gap. */
  private static final class Run {
    final String node;
    long lastMicros;
    long afterCancelCount;
    long duplicateKeyCount;

    Run(String node) {
      this.node = node;
    }
  }

  private final Listener listener;
  private final List<Run> runs = new ArrayList<>();
  private final Map<String, Long> stopMicrosByNode = new HashMap<>();
  private long gapMicros = MIN_GAP_MICROS;
  private int shortGapCount;
  private long lastAckMicros;
  private long steadyStartMicros;
  private @Nullable Histogram windowMicros;
  private long windowStartMicros;
  private long windowCommitCount;
  private boolean duplicateKey;
  private long longGapCount;

  public AckObserver(Listener listener) {
    this.listener = listener;
  }

  public void recordAck(String node, long sentMicros, long nowMicros, boolean afterCancel) {
    longGapCount += lastAckMicros > 0 && nowMicros - lastAckMicros >= LONG_GAP_MICROS ? 1 : 0;
    resetThresholdIfSteady(nowMicros);
    stopIdleRuns(nowMicros);
    Run run = findOrStartRun(node, nowMicros);
    run.lastMicros = nowMicros;
    run.afterCancelCount += afterCancel ? 1 : 0;
    run.duplicateKeyCount += duplicateKey ? 1 : 0;
    duplicateKey = false;
    if (windowMicros != null) {
      windowMicros.recordValue(Math.max(0, nowMicros - sentMicros));
    }
  }

  private void resetThresholdIfSteady(long nowMicros) {
    if (nowMicros - lastAckMicros >= MIN_GAP_MICROS) {
      steadyStartMicros = nowMicros;
    } else if (nowMicros - steadyStartMicros >= STEADY_MICROS) {
      gapMicros = MIN_GAP_MICROS;
      shortGapCount = 0;
    }
    lastAckMicros = nowMicros;
  }

  /** Returns the number of long gaps that an ack has ended. */
  long getLongGapCount() {
    return longGapCount;
  }

  void recordCommit() {
    windowCommitCount++;
  }

  /** Applies to the next ack. */
  void recordDuplicateKey() {
    duplicateKey = true;
  }

  public void stopIdleRuns(long nowMicros) {
    for (int index = runs.size() - 1; index >= 0; index--) {
      if (nowMicros - runs.get(index).lastMicros >= gapMicros) {
        stopRun(runs.remove(index));
      }
    }
  }

  private void stopRun(Run run) {
    stopMicrosByNode.put(run.node, run.lastMicros);
    Map<String, String> details = new TreeMap<>();
    details.put("after_cancel", Long.toString(run.afterCancelCount));
    if (run.duplicateKeyCount > 0) {
      details.put("duplicate_keys", Long.toString(run.duplicateKeyCount));
    }
    listener.recordEvent(EventKinds.ACKS_STOPPED, run.node, details, run.lastMicros);
  }

  /** The latency window lasts from a window marker to the next marker. */
  void handleMarker(String step, long nowMicros) {
    Histogram finished = windowMicros;
    windowMicros = step.endsWith(Marker.WINDOW_STEP) ? new Histogram(SIGNIFICANT_DIGITS) : null;
    if (windowMicros == null && finished != null && finished.getTotalCount() > 0) {
      Map<String, String> details = new HashMap<>();
      details.put("p50_micros", Long.toString(finished.getValueAtPercentile(50)));
      details.put("p99_micros", Long.toString(finished.getValueAtPercentile(99)));
      if (windowCommitCount > 0) {
        details.put(
            "commits_per_second",
            Long.toString(
                Math.round(windowCommitCount * 1e6 / Math.max(1, nowMicros - windowStartMicros))));
      }
      listener.recordEvent(EventKinds.STEADY_LATENCY, "", details, nowMicros);
    }
    windowStartMicros = nowMicros;
    windowCommitCount = 0;
  }

  private Run findOrStartRun(String node, long nowMicros) {
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index).node.equals(node)) {
        return runs.get(index);
      }
    }
    Long stopMicros = stopMicrosByNode.get(node);
    if (stopMicros != null
        && nowMicros - stopMicros < 2 * gapMicros
        && ++shortGapCount % MAX_SHORT_GAP_COUNT == 0) {
      gapMicros *= 2;
    }
    listener.recordEvent(EventKinds.ACKS_STARTED, node, Map.of(), nowMicros);
    Run run = new Run(node);
    runs.add(run);
    return run;
  }
}
