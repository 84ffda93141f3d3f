package org.lossmeter.common;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Aggregates of lists. */
public final class Lists {
  private Lists() {}

  public static <T> int countMatches(List<T> elements, Predicate<T> condition) {
    return (int) elements.stream().filter(condition).count();
  }

  /** Returns the groups in the order of their first elements. */
  public static <T, K> Map<K, List<T>> groupBy(List<T> elements, Function<T, K> classifier) {
    return elements.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()));
  }
}
