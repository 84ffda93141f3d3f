package org.lossmeter.simulation.kernel;

import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Virtual time, the event queue, and the run's only source of randomness. */
public final class Simulator {
  public static final long MILLISECOND = 1_000_000;

  private record ScheduledTask(long timeNanos, long sequence, Runnable task)
      implements Comparable<ScheduledTask> {
    @Override
    public int compareTo(ScheduledTask other) {
      return timeNanos == other.timeNanos
          ? Long.compare(sequence, other.sequence)
          : Long.compare(timeNanos, other.timeNanos);
    }
  }

  private final Random random;
  private final PriorityQueue<ScheduledTask> queue = new PriorityQueue<>();
  private long nowNanos;
  private long scheduledCount;

  public Simulator(long seed) {
    // The first values of Random are correlated for consecutive seeds.
    random = new Random(new SplittableRandom(seed).nextLong());
  }

  public Random getRandom() {
    return random;
  }

  public long getNowNanos() {
    return nowNanos;
  }

  public long getNowMillis() {
    return nowNanos / MILLISECOND;
  }

  public long getEventCount() {
    return scheduledCount - queue.size();
  }

  public boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }

  /** Returns a duration of up to {@code maxMillis}; short ones are more likely. */
  public long drawNanos(long maxMillis) {
    return (long)
        (TimeUnit.MILLISECONDS.toNanos(maxMillis) * random.nextDouble() * random.nextDouble());
  }

  public <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public void scheduleTask(long delayNanos, Runnable task) {
    queue.add(new ScheduledTask(nowNanos + delayNanos, scheduledCount++, task));
  }

  public CompletableFuture<Void> awaitDelay(long delayNanos) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    scheduleTask(delayNanos, () -> elapsed.complete(null));
    return elapsed;
  }

  public void runNextEvent() {
    ScheduledTask next = queue.remove();
    nowNanos = next.timeNanos();
    next.task().run();
  }
}
