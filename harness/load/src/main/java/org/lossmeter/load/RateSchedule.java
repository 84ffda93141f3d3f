package org.lossmeter.load;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.settings.LoadSettings;

/**
 * The changes of a running load's rate, oldest first. The settings' rate or stages apply before the
 * first change.
 *
 * @param burst the latest burst, which multiplies that rate. A factor below 1 reduces it
 */
public record RateSchedule(List<Change> changes, @Nullable Burst burst) {
  public static final RateSchedule UNCHANGED = new RateSchedule(List.of(), null);

  /** From {@code elapsedMillis} on, all workers together schedule {@code rate} writes/s. */
  public record Change(long elapsedMillis, long rate) {}

  /** {@code number} counts from 1, and {@code earlierSlots} are those that earlier bursts added. */
  public record Burst(
      int number, double earlierSlots, long startMillis, long endMillis, double factor) {}

  public RateSchedule {
    changes = List.copyOf(changes);
    long previousMillis = 0;
    for (Change change : changes) {
      if (change.elapsedMillis() < previousMillis || change.rate() < 1) {
        throw new IllegalArgumentException(
            "changes must have ascending elapsedMillis and a positive rate: " + changes);
      }
      previousMillis = change.elapsedMillis();
    }
  }

  public RateSchedule withChange(long elapsedMillis, long rate) {
    return new RateSchedule(
        Stream.concat(changes.stream(), Stream.of(new Change(elapsedMillis, rate))).toList(),
        burst);
  }

  /** Ends any burst that still lasts at {@code startMillis}. */
  public RateSchedule withBurst(
      LoadSettings load, long startMillis, long endMillis, double factor) {
    return new RateSchedule(
        changes,
        new Burst(
            burst == null ? 1 : burst.number() + 1,
            computeBurstSlots(load, TimeUnit.MILLISECONDS.toNanos(startMillis)),
            startMillis,
            endMillis,
            factor));
  }

  /** Returns a number that grows with every change and every burst. */
  public int countRevisions() {
    return changes.size() + (burst == null ? 0 : burst.number());
  }

  /** Returns how many slots of all workers are due by {@code elapsedNanos}. */
  public double computeSlotsThrough(LoadSettings load, long elapsedNanos) {
    return computeSteadySlots(load, elapsedNanos) + computeBurstSlots(load, elapsedNanos);
  }

  private double computeBurstSlots(LoadSettings load, long elapsedNanos) {
    if (burst == null) {
      return 0;
    }
    long endNanos = Math.min(elapsedNanos, TimeUnit.MILLISECONDS.toNanos(burst.endMillis()));
    long startNanos = Math.min(endNanos, TimeUnit.MILLISECONDS.toNanos(burst.startMillis()));
    return burst.earlierSlots()
        + (burst.factor() - 1)
            * (computeSteadySlots(load, endNanos) - computeSteadySlots(load, startNanos));
  }

  private double computeSteadySlots(LoadSettings load, long elapsedNanos) {
    double slots = 0;
    long endNanos = elapsedNanos;
    for (int index = changes.size() - 1; index >= 0; index--) {
      Change change = changes.get(index);
      long startNanos = Math.min(endNanos, TimeUnit.MILLISECONDS.toNanos(change.elapsedMillis()));
      slots += (endNanos - startNanos) / 1e9 * change.rate();
      endNanos = startNanos;
    }
    return slots + load.computeSlotsThrough(endNanos);
  }
}
