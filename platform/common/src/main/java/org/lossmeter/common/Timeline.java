package org.lossmeter.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Elements in the order of their times, with lookups by binary search. Not thread-safe. */
public final class Timeline<T> {
  private final List<T> elements = new ArrayList<>();
  private final ToLongFunction<T> toTime;

  public Timeline(ToLongFunction<T> toTime) {
    this.toTime = toTime;
  }

  /** Appends {@code element}, which must not precede the last one. */
  public void add(T element) {
    elements.add(element);
  }

  /** Returns the elements after {@code afterTime}, up to and including {@code untilTime}. */
  public List<T> listBetween(long afterTime, long untilTime) {
    return streamBetween(afterTime, untilTime).toList();
  }

  /** Like {@link #listBetween}, without a copy. No element may be added while it is in use. */
  public Stream<T> streamBetween(long afterTime, long untilTime) {
    return elements
        .subList(countUntil(Math.min(afterTime, untilTime)), countUntil(untilTime))
        .stream();
  }

  /** Like {@link #listBetween}, preceded by the last element up to {@code fromTime}. */
  public List<T> listInForce(long fromTime, long untilTime) {
    int firstIndex = Math.max(0, countUntil(Math.min(fromTime, untilTime)) - 1);
    return List.copyOf(elements.subList(firstIndex, countUntil(untilTime)));
  }

  /** Returns the last element up to and including {@code time} that meets {@code condition}. */
  public Optional<T> findLast(long time, Predicate<T> condition) {
    for (int index = countUntil(time) - 1; index >= 0; index--) {
      if (condition.test(elements.get(index))) {
        return Optional.of(elements.get(index));
      }
    }
    return Optional.empty();
  }

  private int countUntil(long time) {
    int low = 0;
    int high = elements.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (toTime.applyAsLong(elements.get(middle)) <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
