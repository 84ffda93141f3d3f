package org.lossmeter.simulation.kernel;

import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A range of seeds, which the properties {@code NAME.firstSeed} and {@code NAME.seeds} replace. */
public record Seeds(long first, long count) {
  public static Seeds readProperties(String name, long defaultFirst, long defaultCount) {
    return new Seeds(
        Long.getLong(name + ".firstSeed", defaultFirst),
        Long.getLong(name + ".seeds", defaultCount));
  }

  /** Runs the seeds in parallel. Prints every failure, and then throws one of them. */
  public <T> List<T> runAll(LongFunction<T> simulation) {
    Queue<AssertionError> failures = new ConcurrentLinkedQueue<>();
    List<T> results =
        LongStream.range(first, first + count)
            .parallel()
            .boxed()
            .<T>mapMulti(
                (seed, output) -> {
                  try {
                    output.accept(simulation.apply(seed));
                  } catch (AssertionError failure) {
                    System.out.println(failure.getMessage());
                    failures.add(failure);
                  }
                })
            .toList();
    if (!failures.isEmpty()) {
      throw new AssertionError(
          failures.size()
              + " of "
              + count
              + " seeds failed, among them "
              + failures.element().getMessage().lines().findFirst().orElse(""),
          failures.element());
    }
    return results;
  }

  public static <T> Map<T, Long> countValues(Stream<T> values) {
    return values.collect(
        Collectors.groupingBy(value -> value, TreeMap::new, Collectors.counting()));
  }
}
