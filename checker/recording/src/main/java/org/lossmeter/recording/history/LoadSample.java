package org.lossmeter.recording.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * What one worker did in an interval. It covers one sampling period of about 100 ms, or several
 * consecutive ones in which the same nodes acknowledged writes. Times are in milliseconds since the
 * start of the load.
 *
 * @param scheduled the writes that were due
 * @param offered those that were sent, or skipped because the database was unreachable or full
 * @param stalled those that {@code conditions} left without an ack on purpose
 * @param acknowledgedByNode the acks that arrived, for each node that sent any
 * @param repliesStalled whether {@code conditions} withheld almost all of the worker's replies
 */
public record LoadSample(
    String worker,
    long startMillis,
    long endMillis,
    long scheduled,
    long offered,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long stalled,
    Map<String, Long> acknowledgedByNode,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean repliesStalled) {
  /** Connections with a smaller share of the load may send nothing during a fault. */
  public static final double NEGLIGIBLE_LOAD_SHARE = 0.05;

  /** Limits the time over which a sample averages its counts. */
  private static final long MAX_LENGTH_MILLIS = 5_000;

  /** The same for a sample with dropped writes. */
  private static final long MAX_DROPPING_LENGTH_MILLIS = 500;

  /** Fewer writes can lack their acks by chance. */
  private static final int MIN_WRITE_COUNT = 10;

  public LoadSample {
    Objects.requireNonNull(worker, "worker");
    acknowledgedByNode = Collections.unmodifiableMap(new TreeMap<>(acknowledgedByNode));
  }

  public long countAcks() {
    return acknowledgedByNode.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the scheduled writes that the worker missed. */
  public long countDropped() {
    return Math.max(0, scheduled - offered);
  }

  /** Returns whether one sample can represent this one and {@code next}, which follows it. */
  public boolean isContinuedBy(LoadSample next) {
    boolean dropping = countDropped() > 0;
    return next.endMillis - startMillis
            <= (dropping ? MAX_DROPPING_LENGTH_MILLIS : MAX_LENGTH_MILLIS)
        && dropping == next.countDropped() > 0
        && (scheduled > 0) == (next.scheduled > 0)
        && repliesStalled == next.repliesStalled
        && acknowledgedByNode.keySet().equals(next.acknowledgedByNode.keySet())
        && (next.scheduled < MIN_WRITE_COUNT || lacksMostAcks() == next.lacksMostAcks());
  }

  /** Returns whether fewer acks arrived than the schedule expects. */
  public boolean lacksAcks() {
    return countAcks() < scheduled - stalled;
  }

  private boolean lacksMostAcks() {
    return 2 * countAcks() < scheduled - stalled;
  }

  /** Requires {@link #isContinuedBy}. */
  public LoadSample extendBy(LoadSample next) {
    Map<String, Long> ackCounts = new TreeMap<>(acknowledgedByNode);
    next.acknowledgedByNode.forEach((node, count) -> ackCounts.merge(node, count, Long::sum));
    return new LoadSample(
        worker,
        startMillis,
        next.endMillis,
        scheduled + next.scheduled,
        offered + next.offered,
        stalled + next.stalled,
        ackCounts,
        repliesStalled);
  }

  public LoadSample shiftMillis(long offsetMillis) {
    return new LoadSample(
        worker,
        startMillis + offsetMillis,
        endMillis + offsetMillis,
        scheduled,
        offered,
        stalled,
        acknowledgedByNode,
        repliesStalled);
  }
}
