package org.lossmeter.coordinator.placement;

import java.time.Duration;

/**
 * An upper bound on a trial's disk use over time, as a share of its disk reservation.
 *
 * @param initialShare the share at the trial's start, from which the use grows linearly
 * @param growthDuration the earliest time at which the use reaches the reservation
 * @param trialDuration the trial's probable length
 */
public record DiskGrowth(double initialShare, Duration growthDuration, Duration trialDuration) {
  /** A trial may hold its files for this fraction of its length longer than estimated. */
  private static final int OVERRUN_DIVISOR = 20;

  private static final Duration TEARDOWN_TIME = Duration.ofSeconds(30);

  /** Above this mean share, staggering gains too little for its slower beginning. */
  private static final double MAX_MEAN_SHARE = 0.85;

  public boolean allowsStaggering() {
    return computeMeanShare() <= MAX_MEAN_SHARE;
  }

  /** Returns the share at {@code age}, if the trial still holds its files then. */
  public double computeShare(Duration age) {
    double progress = Math.min(1, (double) age.toMillis() / Math.max(1, growthDuration.toMillis()));
    return initialShare + (1 - initialShare) * progress;
  }

  /**
   * Returns by how much the share rises in {@code interval} of load, at the mean rate of the whole
   * trial. The bound's own slope is no estimate: it is near 0 for a trial of few rounds.
   */
  public double computeShareIncrease(Duration interval) {
    return (double) interval.toMillis() / Math.max(1, growthDuration.toMillis());
  }

  /** Returns the age at which the trial's files are expected to be deleted. */
  public Duration computeReleaseAge() {
    return trialDuration.plus(trialDuration.dividedBy(OVERRUN_DIVISOR)).plus(TEARDOWN_TIME);
  }

  /** Returns the most reservations that {@code trialCount} evenly staggered trials fill at once. */
  public double computePeakShare(long trialCount) {
    return Math.min((double) trialCount, (double) trialCount * computeMeanShare() + 0.5);
  }

  /** The inverse of {@link #computePeakShare}. */
  public double computeTrialCount(double peakShare) {
    return peakShare < 1 ? peakShare : Math.max(peakShare, (peakShare - 0.5) / computeMeanShare());
  }

  private double computeMeanShare() {
    double unusedMillis = (1 - initialShare) * (double) growthDuration.toMillis() / 2;
    return ((double) computeReleaseAge().toMillis() - unusedMillis)
        / (double) trialDuration.toMillis();
  }
}
