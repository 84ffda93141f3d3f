package org.lossmeter.load.worker;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.RateSearch;
import org.lossmeter.settings.LoadSettings;

/**
 * Sizes the clients' reservations for the writes of the next {@code ledger.reservation}. The loss
 * of the worker's machine leaves every reserved number uncovered.
 */
final class ReservationWindows {
  private final LoadSettings load;
  private final ClientAssignment assignment;
  private final long reservationNanos;
  private final long maxWriteCount;
  private long writeCount;

  ReservationWindows(LoadSettings load, ClientAssignment assignment, Duration reservation) {
    this.load = load;
    this.assignment = assignment;
    this.reservationNanos = reservation.toNanos();
    this.maxWriteCount = Math.round(load.getPeakRate() * (reservationNanos / 1e9));
    RateSchedule firstSchedule =
        load.autoRate()
            ? new RateSearch(load.rate(), Duration.ZERO, RateSchedule.UNCHANGED, 0).getSchedule()
            : RateSchedule.UNCHANGED;
    this.writeCount = countWrites(firstSchedule, 0);
  }

  /**
   * Returns the size of each client's reservation, by client index. The clients that follow the
   * assignment's, up to {@code clientCount}, are the application's.
   */
  long[] computeSizes(int clientCount) {
    long[] probeSizes = assignment.computeWindowSizes(writeCount);
    long[] sizes = Arrays.copyOf(probeSizes, clientCount);
    double applicationWriteCount = load.applicationRate() * (reservationNanos / 1e9);
    for (int index = probeSizes.length; index < clientCount; index++) {
      sizes[index] =
          ClientAssignment.computeWindowSize(applicationWriteCount / load.applicationClients());
    }
    return sizes;
  }

  /** Returns whether the sizes have changed. A difference of one write is a rounding error. */
  boolean followSchedule(RateSchedule schedule, long elapsedMicros) {
    long newCount = countWrites(schedule, TimeUnit.MICROSECONDS.toNanos(elapsedMicros));
    boolean changed = Math.abs(newCount - writeCount) > 1;
    if (changed) {
      writeCount = newCount;
    }
    return changed;
  }

  /**
   * A burst does not exceed the peak rate's reservation, which would outlast that burst. A reduced
   * rate keeps the steady rate's, because it can end at any time.
   */
  private long countWrites(RateSchedule schedule, long elapsedNanos) {
    if (load.isSaturating()) {
      return maxWriteCount;
    }
    RateSchedule.Burst burst = schedule.burst();
    RateSchedule rates =
        burst != null && burst.factor() < 1 ? new RateSchedule(schedule.changes(), null) : schedule;
    double slots =
        rates.computeSlotsThrough(load, elapsedNanos + reservationNanos)
            - rates.computeSlotsThrough(load, elapsedNanos);
    return Math.min(maxWriteCount, Math.round(slots));
  }
}
