package org.lossmeter.load;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.lossmeter.settings.LoadSettings;

/**
 * The changes of a running load's rate, oldest first. The settings' rate or stages apply before the
 * first change.
 */
public record RateSchedule(List<Change> changes) {
  public static final RateSchedule UNCHANGED = new RateSchedule(List.of());

  /** From {@code elapsedMillis} on, all workers together schedule {@code rate} writes/s. */
  public record Change(long elapsedMillis, long rate) {}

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
        Stream.concat(changes.stream(), Stream.of(new Change(elapsedMillis, rate))).toList());
  }

  /** Returns how many slots of all workers are due by {@code elapsedNanos}. */
  public double computeSlotsThrough(LoadSettings load, long elapsedNanos) {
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
