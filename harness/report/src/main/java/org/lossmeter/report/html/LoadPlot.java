package org.lossmeter.report.html;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;

/**
 * The geometry of the plots of ack rate and ledger lag, from the samples in {@code metrics.json}.
 * They illustrate a trial and are no input to any count.
 *
 * @param ratePoints SVG polygon points of acks per second
 * @param backlogPoints SVG polygon points of the bytes appended to the ledger but not yet committed
 * @param faultPositions the x coordinate of each fault's first step
 */
public record LoadPlot(
    String ratePoints,
    long peakRate,
    String backlogPoints,
    long peakBacklogBytes,
    long durationSeconds,
    List<Long> faultPositions) {
  public static final int WIDTH = 500;
  public static final int HEIGHT = 50;

  private static final int MAX_INTERVALS = 100;

  private record Interval(long endMillis, long rate, long backlogBytes) {}

  /**
   * Returns the plot, or null if {@code metricsFile} is missing, malformed or has under two
   * samples.
   */
  static @Nullable LoadPlot read(Path metricsFile, List<Long> faultMillis) throws IOException {
    if (!Files.exists(metricsFile)) {
      return null;
    }
    JsonNode samples;
    try {
      samples = Json.fromBytes(Files.readAllBytes(metricsFile), JsonNode.class).path("samples");
    } catch (UncheckedIOException e) {
      return null;
    }
    List<Interval> intervals = mergeSamples(samples);
    if (intervals.size() < 2) {
      return null;
    }
    long durationMillis = findPeak(intervals, Interval::endMillis);
    return new LoadPlot(
        tracePolygon(intervals, Interval::rate),
        findPeak(intervals, Interval::rate),
        tracePolygon(intervals, Interval::backlogBytes),
        findPeak(intervals, Interval::backlogBytes),
        Math.round(durationMillis / 1000.0),
        faultMillis.stream()
            .map(millis -> Math.min(WIDTH, WIDTH * millis / durationMillis))
            .toList());
  }

  /** Merges cumulative samples into intervals, each with its mean rate and its highest backlog. */
  private static List<Interval> mergeSamples(JsonNode samples) {
    int stride = (samples.size() + MAX_INTERVALS - 1) / MAX_INTERVALS;
    List<Interval> intervals = new ArrayList<>();
    long startMillis = 0;
    long startAcknowledged = 0;
    long backlogBytes = 0;
    for (int index = 0; index < samples.size(); index++) {
      JsonNode sample = samples.path(index);
      long endMillis = sample.path("elapsed_millis").asLong();
      backlogBytes = Math.max(backlogBytes, sample.path("ledger_backlog_bytes").asLong());
      if (((index + 1) % stride == 0 || index + 1 == samples.size()) && endMillis > startMillis) {
        long acknowledged = sample.path("acknowledged").asLong();
        intervals.add(
            new Interval(
                endMillis,
                Math.max(0, acknowledged - startAcknowledged) * 1000 / (endMillis - startMillis),
                backlogBytes));
        startMillis = endMillis;
        startAcknowledged = acknowledged;
        backlogBytes = 0;
      }
    }
    return intervals;
  }

  private static String tracePolygon(List<Interval> intervals, ToLongFunction<Interval> metric) {
    long durationMillis = findPeak(intervals, Interval::endMillis);
    long peak = Math.max(1, findPeak(intervals, metric));
    ToLongFunction<Interval> toY =
        interval -> HEIGHT - HEIGHT * metric.applyAsLong(interval) / peak;
    return intervals.stream()
        .map(
            interval ->
                WIDTH * interval.endMillis() / durationMillis + "," + toY.applyAsLong(interval))
        .collect(
            Collectors.joining(
                " ",
                "0," + HEIGHT + " 0," + toY.applyAsLong(intervals.get(0)) + " ",
                " " + WIDTH + "," + HEIGHT));
  }

  private static long findPeak(List<Interval> intervals, ToLongFunction<Interval> metric) {
    return intervals.stream().mapToLong(metric).max().orElseThrow();
  }
}
