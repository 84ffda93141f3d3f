package org.lossmeter.controller.round;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.LoadObservation;

/** The interval before a fault's first injection in which the primary must acknowledge the load. */
final class LoadWindow {
  static final long LENGTH_MILLIS = 5_000;

  /** A longer window could hide an idle primary just before the fault, so it is marked again. */
  private static final long MAX_LENGTH_MILLIS = 5_500;

  private static final long MAX_START_DELAY_MILLIS = 100;
  private static final long MAX_MARKER_DELAY_MILLIS = 250;

  /** Exceeds the time for which a step waits for its first marker. */
  private static final long MAX_INJECTION_DELAY_MILLIS = 2_500;

  private final TrialContext context;
  private final int round;
  private long startMillis;
  private @Nullable LoadObservation startCounters;
  private boolean cancelled;

  LoadWindow(TrialContext context, int round) {
    this.round = round;
    this.context = context;
  }

  /**
   * Marks the window of an injection at {@code injectionMillis}, but not before {@code
   * earliestMillis}, and completes at its end. A window that starts late gets the full length,
   * because it no longer covers all of the load. So does one after a takeover or a slow start of
   * the workers, whose length the clock may omit.
   */
  CompletableFuture<Void> runWindow(long earliestMillis, long injectionMillis) {
    long lengthMillis = Math.min(LENGTH_MILLIS, injectionMillis - earliestMillis);
    return context
        .clock()
        .awaitTime(injectionMillis - lengthMillis)
        .thenCompose(
            unused -> {
              boolean late =
                  context.clock().getMillis()
                          > injectionMillis - lengthMillis + MAX_START_DELAY_MILLIS
                      || context
                          .monitor()
                          .hasGapSince(
                              Math.min(
                                  earliestMillis, Math.max(0, injectionMillis - LENGTH_MILLIS)))
                      || (earliestMillis == 0 && context.clock().hasLateStart());
              return cancelled
                  ? Futures.createCompleted()
                  : markAndWait(late ? LENGTH_MILLIS : lengthMillis);
            });
  }

  /**
   * Repeats the window while it is too long, as after a slow snapshot or a stop of the controller.
   */
  CompletableFuture<Void> renewIfTooLong() {
    return isTooLong()
        ? repeatWindow().thenCompose(unused -> renewIfTooLong())
        : Futures.createCompleted();
  }

  boolean isTooLong() {
    return context.clock().getMillis() - startMillis > MAX_LENGTH_MILLIS;
  }

  CompletableFuture<Void> repeatWindow() {
    return markAndWait(LENGTH_MILLIS);
  }

  void cancelMarker() {
    cancelled = true;
  }

  /**
   * Returns null unless every worker took the marker and the window, which ended at {@code
   * endMillis}, still describes the current load.
   */
  @Nullable LoadObservation getStartCounters(long endMillis) {
    return context.clock().getMillis() - endMillis <= MAX_INJECTION_DELAY_MILLIS
        ? startCounters
        : null;
  }

  private CompletableFuture<Void> markAndWait(long lengthMillis) {
    startMillis = context.clock().getMillis();
    return context
        .workers()
        .markWindowStart(round)
        .thenAccept(counters -> startCounters = counters.orElse(null))
        .thenCompose(
            unused -> {
              if (startCounters != null
                  && context.clock().getMillis() - startMillis > MAX_MARKER_DELAY_MILLIS) {
                // The outage of a worker that took the marker late would otherwise lie outside its
                // window.
                startMillis = context.clock().getMillis();
                return context.clock().awaitTime(startMillis + LENGTH_MILLIS);
              }
              return context.clock().awaitTime(startMillis + lengthMillis);
            });
  }
}
