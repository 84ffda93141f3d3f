package org.lossmeter.controller.load;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.load.RateSchedule;
import org.lossmeter.load.WorkerStatus;
import org.lossmeter.settings.LoadSettings;

/**
 * Runs a load burst on the workers' own clocks, so that slow replies neither shorten nor hide it.
 */
public record BurstRun(TrialContext context) {
  /**
   * Multiplies the rate by {@code factor} for {@code duration}. Then returns a lower bound of the
   * additional writes that the workers offered. The step's marker must have just been taken.
   */
  public CompletableFuture<Long> runBurst(int factor, Duration duration) {
    WorkerGroup workers = context.workers();
    Map<String, WorkerStatus> before = workers.getHistory().getStatusByStream();
    // A worker whose clock is ahead would drop the slots of an earlier start as late.
    long startMillis =
        before.values().stream()
            .mapToLong(WorkerStatus::elapsedMillis)
            .reduce(context.clock().getMillis(), Math::max);
    workers.setSchedule(
        workers
            .getSchedule()
            .withBurst(
                context.plan().settings().load(),
                startMillis,
                startMillis + duration.toMillis(),
                factor));
    return context
        .timers()
        .awaitDelay(duration)
        .thenCompose(unused -> workers.observeLoad())
        .thenApply(
            unused ->
                workers.getHistory().getStatusByStream().entrySet().stream()
                    .mapToLong(
                        after ->
                            countExtraWrites(
                                before.getOrDefault(after.getKey(), after.getValue()),
                                after.getValue()))
                    .sum());
  }

  /** Returns the slots that one worker offered beyond its share of the steady rate. */
  private long countExtraWrites(WorkerStatus before, WorkerStatus after) {
    RateSchedule schedule = after.rateSchedule();
    double totalCount = countSlots(schedule, before, after);
    if (totalCount <= 0) {
      return 0;
    }
    double steadyShare =
        countSlots(new RateSchedule(schedule.changes(), null), before, after) / totalCount;
    return after.offeredSlots()
        - before.offeredSlots()
        - (long) Math.ceil((after.scheduledSlots() - before.scheduledSlots()) * steadyShare);
  }

  private double countSlots(RateSchedule schedule, WorkerStatus before, WorkerStatus after) {
    LoadSettings load = context.plan().settings().load();
    return schedule.computeSlotsThrough(load, TimeUnit.MILLISECONDS.toNanos(after.elapsedMillis()))
        - schedule.computeSlotsThrough(load, TimeUnit.MILLISECONDS.toNanos(before.elapsedMillis()));
  }
}
