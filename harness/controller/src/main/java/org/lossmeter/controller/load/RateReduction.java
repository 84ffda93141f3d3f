package org.lossmeter.controller.load;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.settings.DatabaseSettings;
import org.lossmeter.settings.LoadSettings;

/**
 * Lowers the rate on real servers while a round's read and restore overrun their planned time.
 * Otherwise the writes of one overrun lengthen the next; see journal/round-length.md.
 */
public final class RateReduction {
  /** The planned time if the rounds leave less between them. */
  private static final long MIN_PLANNED_MILLIS = 15_000;

  private static final double MIN_FACTOR = 0.1;

  /** At a lower rate, the gaps between a worker's acks could count as downtime. */
  private static final double MIN_WORKER_RATE = 100;

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

  /** The workers return to the full rate by themselves if the controller fails. */
  private static final long EXPIRY_MILLIS = 15_000;

  private final TrialContext context;

  /** Null unless a read or restore is being monitored. */
  private @Nullable CompletableFuture<Void> monitorEnd;

  public RateReduction(TrialContext context) {
    this.context = context;
  }

  /**
   * Reduces the rate from {@code plannedEndMillis} until {@link #restoreRate}. Has no effect while
   * an earlier call is in force.
   */
  public void monitorOverrun(int round, long plannedEndMillis) {
    if (monitorEnd != null
        || context.plan().settings().database().type().equals(DatabaseSettings.DEFAULT_TYPE)) {
      return;
    }
    CompletableFuture<Void> end = new CompletableFuture<>();
    monitorEnd = end;
    long startMillis = Math.max(plannedEndMillis, context.clock().getMillis() + MIN_PLANNED_MILLIS);
    context
        .timers()
        .superviseTask(
            context.clock().awaitTime(startMillis).thenRun(() -> reduceRate(round, end)));
  }

  /**
   * Ends any reduction, also an earlier controller's.
   *
   * @return when the last one ended, unless a burst has followed it
   */
  public OptionalLong restoreRate() {
    if (monitorEnd != null) {
      monitorEnd.complete(null);
      monitorEnd = null;
    }
    RateSchedule.Burst burst = context.workers().getSchedule().burst();
    if (burst == null || burst.factor() >= 1) {
      return OptionalLong.empty();
    }
    long nowMillis = context.clock().getMillis();
    if (burst.endMillis() > nowMillis) {
      applyFactor(burst.factor(), 0);
    }
    return OptionalLong.of(Math.min(nowMillis, burst.endMillis()));
  }

  private void reduceRate(int round, CompletableFuture<Void> end) {
    double factor = computeFactor();
    if (end.isDone() || factor >= 1) {
      return;
    }
    context.progress().recordRateReduction(round);
    context
        .timers()
        .repeatInBackground(
            RENEWAL_INTERVAL,
            () -> {
              if (!end.isDone()) {
                applyFactor(factor, EXPIRY_MILLIS);
              }
              return CompletableFuture.completedFuture(end.isDone());
            });
  }

  private double computeFactor() {
    LoadSettings load = context.plan().settings().load();
    RateSchedule steady = new RateSchedule(context.workers().getSchedule().changes(), null);
    Duration now = Duration.ofMillis(context.clock().getMillis());
    double rate =
        steady.computeSlotsThrough(load, now.plusSeconds(1).toNanos())
            - steady.computeSlotsThrough(load, now.toNanos());
    return Math.max(MIN_FACTOR, MIN_WORKER_RATE * load.workers() / rate);
  }

  private void applyFactor(double factor, long durationMillis) {
    WorkerGroup workers = context.workers();
    long nowMillis = context.clock().getMillis();
    workers.setSchedule(
        workers
            .getSchedule()
            .withBurst(
                context.plan().settings().load(), nowMillis, nowMillis + durationMillis, factor));
  }
}
