package org.lossmeter.benchmarks;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The measurements of all rounds, by name, in order of first appearance. */
final class Figures {
  private final Map<String, List<Double>> valuesByName = new LinkedHashMap<>();

  /** Records one round's value and returns it. */
  double addValue(String name, double value) {
    System.err.printf(Locale.ROOT, "%s: %.3f%n", name, value);
    valuesByName.computeIfAbsent(name, unused -> new ArrayList<>()).add(value);
    return value;
  }

  String formatTable() {
    StringBuilder table = new StringBuilder("| Figure | Median (range) |\n|---|---|\n");
    valuesByName.forEach(
        (name, values) -> {
          double[] sorted = values.stream().mapToDouble(Double::doubleValue).sorted().toArray();
          double median = (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2;
          table.append(
              String.format(
                  Locale.ROOT,
                  "| %s | %.2f (%.2f to %.2f) |%n",
                  name,
                  median,
                  sorted[0],
                  sorted[sorted.length - 1]));
        });
    return table.toString();
  }
}
