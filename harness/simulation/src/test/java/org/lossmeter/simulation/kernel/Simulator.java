package org.lossmeter.simulation.kernel;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Virtual time, the event queue, and the run's only source of randomness. Only the code that draws
 * a run's scenario uses the unnamed stream, and each simulated component has a named one.
 */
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

  private final long seed;
  private final RandomStream scenarioRandom;
  private final Map<String, RandomStream> randomByComponent = new HashMap<>();
  private final PriorityQueue<ScheduledTask> queue = new PriorityQueue<>();
  private long nowNanos;
  private long scheduledCount;

  public Simulator(long seed) {
    this.seed = seed;
    scenarioRandom = new RandomStream(seed);
  }

  public RandomStream getRandom() {
    return scenarioRandom;
  }

  /** Returns the stream that depends only on the seed and {@code component}. */
  public RandomStream getRandom(String component) {
    return randomByComponent.computeIfAbsent(
        component,
        name ->
            new RandomStream(
                new SplittableRandom(seed).nextLong()
                    + new SplittableRandom(name.hashCode()).nextLong()));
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
    return scenarioRandom.drawBoolean(probability);
  }

  public <T> T drawElement(List<T> elements) {
    return scenarioRandom.drawElement(elements);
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
