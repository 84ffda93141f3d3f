package org.lossmeter.load;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Chooses the rate for {@code load.rate: auto}. It doubles the rate each second until the cluster
 * falls behind, takes two thirds of the last sustained rate, and confirms that the backlog is gone.
 * Performs no I/O and reads no clock. Not thread-safe.
 */
public final class RateSearch {
  /** The search finishes at the first sample after this time, whatever the cluster does. */
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final double HEADROOM_FACTOR = 1.5;
  private static final int MAX_DOUBLING_COUNT = 8;
  private static final long MIN_RATE = 50;
  private static final long WINDOW_MILLIS = 500;
  private static final long MIN_STEP_MILLIS = 900;

  /** A rate gets this long to be sustained, so that one slow fsync does not end the search. */
  private static final long MAX_STEP_MILLIS = 2_000;

  private static final double MIN_ACKNOWLEDGED_SHARE = 0.95;
  private static final double MIN_APPLIED_SHARE = 0.9;
  private static final long MAX_QUEUEING_MILLIS = 100;

  /**
   * The state of the load and of replication at one time.
   *
   * @param slots the sum over all worker processes
   * @param inFlightCount the sum of {@link WorkerStatus#inFlight} over the running workers
   * @param primaryOffset the primary's log position in any unit; 0 if unknown
   * @param replicaOffset the lowest applied position of any replica in that unit; 0 if unknown
   */
  public record Sample(
      long elapsedMillis,
      SlotCounters slots,
      long inFlightCount,
      long primaryOffset,
      long replicaOffset) {}

  private enum Phase {
    INCREASING,
    CONFIRMING,
    FINISHED
  }

  private final long maxRate;
  private final long maxLatencyMillis;
  private final long deadlineMillis;
  private final NavigableMap<Long, Sample> stepSamples = new TreeMap<>();
  private RateSchedule schedule;
  private Phase phase = Phase.INCREASING;
  private double rate;
  private long stepStartMillis;

  /**
   * @param linkLatency the one-way delay between database nodes
   * @param schedule the changes before {@code startMillis}, if an earlier search was interrupted
   */
  public RateSearch(long maxRate, Duration linkLatency, RateSchedule schedule, long startMillis) {
    this.maxRate = maxRate;
    // A write may wait for its predecessor's replication round trip, and then for its own.
    this.maxLatencyMillis = MAX_QUEUEING_MILLIS + linkLatency.multipliedBy(4).toMillis();
    this.deadlineMillis = startMillis + TIMEOUT.toMillis();
    this.schedule = schedule;
    startStep(startMillis, maxRate * HEADROOM_FACTOR / (1 << MAX_DOUBLING_COUNT));
  }

  /** Returns the schedule that the workers must follow now. */
  public RateSchedule getSchedule() {
    return schedule;
  }

  /** Returns the current rate in writes/s, which is the result once the search has finished. */
  public long getRate() {
    return Math.round(rate);
  }

  public boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  /** Takes the next sample. Samples should be 100 to 250 ms apart. */
  public void acceptSample(Sample sample) {
    long nowMillis = sample.elapsedMillis();
    if (isFinished() || nowMillis < stepStartMillis) {
      return;
    }
    stepSamples.put(nowMillis, sample);
    Map.Entry<Long, Sample> windowStart = stepSamples.floorEntry(nowMillis - WINDOW_MILLIS);
    if (nowMillis >= deadlineMillis) {
      lowerRate(nowMillis);
      phase = Phase.FINISHED;
    } else if (windowStart != null && nowMillis - stepStartMillis >= MIN_STEP_MILLIS) {
      evaluateWindow(windowStart.getValue(), sample);
    }
  }

  private void evaluateWindow(Sample first, Sample last) {
    long nowMillis = last.elapsedMillis();
    if (hasFullThroughput(first, last) && !hasBacklog(first, last)) {
      if (phase == Phase.CONFIRMING) {
        phase = Phase.FINISHED;
      } else if (rate < maxRate * HEADROOM_FACTOR) {
        startStep(nowMillis, rate * 2);
      } else {
        phase = Phase.CONFIRMING;
        startStep(nowMillis, (double) maxRate);
      }
    } else if (nowMillis - stepStartMillis >= MAX_STEP_MILLIS
        && !(phase == Phase.CONFIRMING && isCatchingUp(first, last))) {
      lowerRate(nowMillis);
    }
  }

  private static boolean hasFullThroughput(Sample first, Sample last) {
    SlotCounters slots = last.slots().subtract(first.slots());
    return slots.acknowledged() > 0
        && slots.acknowledged() >= MIN_ACKNOWLEDGED_SHARE * (slots.scheduled() - slots.stalled())
        && last.replicaOffset() - first.replicaOffset()
            >= MIN_APPLIED_SHARE * (last.primaryOffset() - first.primaryOffset());
  }

  /** By Little's law, the mean latency is the number of writes in flight divided by the rate. */
  private boolean hasBacklog(Sample first, Sample last) {
    return last.inFlightCount() > rate * maxLatencyMillis / 1000
        || last.replicaOffset() < first.primaryOffset();
  }

  /** Returns whether the backlog that a higher rate left is shrinking. */
  private static boolean isCatchingUp(Sample first, Sample last) {
    boolean replicaLags = last.replicaOffset() < first.primaryOffset();
    return hasFullThroughput(first, last)
        && (replicaLags
            ? last.primaryOffset() - last.replicaOffset()
                < MIN_APPLIED_SHARE * (first.primaryOffset() - first.replicaOffset())
            : last.inFlightCount() < MIN_APPLIED_SHARE * first.inFlightCount());
  }

  private void lowerRate(long nowMillis) {
    double divisor = phase == Phase.INCREASING ? 2 * HEADROOM_FACTOR : 2;
    phase = rate <= MIN_RATE ? Phase.FINISHED : Phase.CONFIRMING;
    startStep(nowMillis, rate / divisor);
  }

  private void startStep(long nowMillis, double newRate) {
    rate = Math.max((double) Math.min(MIN_RATE, maxRate), newRate);
    stepStartMillis = nowMillis;
    stepSamples.clear();
    schedule = schedule.withChange(nowMillis, getRate());
  }
}
