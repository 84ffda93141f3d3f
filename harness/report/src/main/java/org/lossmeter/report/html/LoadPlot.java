package org.lossmeter.report.html;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;

/**
 * The geometry of the plots of ack rate and ledger lag, from the samples in {@code metrics.json}.
 * They illustrate a trial and are no input to any count.
 *
 * @param ratePath SVG path data of acks per second
 * @param backlogPath SVG path data of the bytes appended to the ledger but not yet committed
 */
public record LoadPlot(
    String ratePath, long peakRate, String backlogPath, long peakBacklogBytes, TimeAxis axis) {
  public static final int HEIGHT = 50;

  private static final int MAX_INTERVALS = 250;

  private record Interval(long endMillis, long rate, long backlogBytes) {}

  /** Returns the samples by time; none if {@code metricsFile} is missing or malformed. */
  static NavigableMap<Long, JsonNode> readSamples(Path metricsFile) throws IOException {
    NavigableMap<Long, JsonNode> samples = new TreeMap<>();
    try {
      Json.getMapper()
          .readTree(Files.readAllBytes(metricsFile))
          .path("samples")
          .forEach(sample -> samples.put(getMillis(sample), sample));
      return samples;
    } catch (NoSuchFileException | JsonProcessingException e) {
      return new TreeMap<>();
    }
  }

  /** Returns the plot of the whole load, or null if there are under two samples. */
  static @Nullable LoadPlot of(NavigableMap<Long, JsonNode> samples) {
    return of(samples, new TimeAxis(0, samples.keySet().stream().reduce(1L, Math::max)));
  }

  /** Returns null if under two of {@code samples} lie on {@code axis}. */
  static @Nullable LoadPlot of(NavigableMap<Long, JsonNode> samples, TimeAxis axis) {
    List<JsonNode> visible =
        List.copyOf(samples.subMap(axis.startMillis(), axis.endMillis() + 1).values());
    List<Interval> intervals = mergeSamples(visible);
    if (intervals.isEmpty()) {
      return null;
    }
    String start = "M" + axis.toX(getMillis(visible.get(0))) + " " + HEIGHT;
    return new LoadPlot(
        start + traceSteps(intervals, Interval::rate, axis),
        findPeak(intervals, Interval::rate),
        start + traceSteps(intervals, Interval::backlogBytes, axis),
        findPeak(intervals, Interval::backlogBytes),
        axis);
  }

  /** Merges cumulative samples into intervals, each with its mean rate and its highest backlog. */
  private static List<Interval> mergeSamples(List<JsonNode> samples) {
    int stride = (samples.size() + MAX_INTERVALS - 1) / MAX_INTERVALS;
    List<Interval> intervals = new ArrayList<>();
    for (int index = 0; index + 1 < samples.size(); index += stride) {
      List<JsonNode> merged =
          samples.subList(index + 1, Math.min(index + 1 + stride, samples.size()));
      JsonNode start = samples.get(index);
      JsonNode end = merged.get(merged.size() - 1);
      long ackCount = end.path("acknowledged").asLong() - start.path("acknowledged").asLong();
      intervals.add(
          new Interval(
              getMillis(end),
              Math.max(0, ackCount) * 1000 / Math.max(1, getMillis(end) - getMillis(start)),
              merged.stream()
                  .mapToLong(sample -> sample.path("ledger_backlog_bytes").asLong())
                  .max()
                  .orElseThrow()));
    }
    return intervals;
  }

  private static String traceSteps(
      List<Interval> intervals, ToLongFunction<Interval> metric, TimeAxis axis) {
    long peak = Math.max(1, findPeak(intervals, metric));
    long[] y =
        intervals.stream()
            .mapToLong(interval -> HEIGHT - HEIGHT * metric.applyAsLong(interval) / peak)
            .toArray();
    return IntStream.range(0, y.length)
        .filter(index -> index + 1 == y.length || y[index] != y[index + 1])
        .mapToObj(index -> "V" + y[index] + "H" + axis.toX(intervals.get(index).endMillis()))
        .collect(Collectors.joining("", "", "V" + HEIGHT));
  }

  private static long findPeak(List<Interval> intervals, ToLongFunction<Interval> metric) {
    return intervals.stream().mapToLong(metric).max().orElseThrow();
  }

  private static long getMillis(JsonNode sample) {
    return sample.path("elapsed_millis").asLong();
  }
}
