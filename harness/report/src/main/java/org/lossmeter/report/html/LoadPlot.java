package org.lossmeter.report.html;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.view.Phrases;

/**
 * The geometry of the plots of ack rate and ledger lag, from the samples in {@code metrics.json}.
 * They illustrate a trial and are no input to any count.
 *
 * @param ratePath SVG path data of acks per second
 * @param peakMillis the length of the interval whose mean is {@code peakRate}
 * @param unsampledMillis the time on {@code axis} before a successor's first sample, or 0
 * @param rateLimit the rate at the plot's full height; higher rates are clipped
 * @param backlogPath SVG path data of the bytes appended to the ledger but not yet committed
 */
public record LoadPlot(
    String ratePath,
    long peakRate,
    long peakMillis,
    long unsampledMillis,
    long rateLimit,
    String backlogPath,
    long peakBacklogBytes,
    TimeAxis axis) {
  public static final int HEIGHT = 50;

  private static final int MAX_INTERVALS = 250;

  /** A successor of the attempt's controller has no samples of the time before its takeover. */
  private static final long MAX_FIRST_SAMPLE_MILLIS = 2_000;

  private record Interval(long endMillis, long lengthMillis, long rate, long backlogBytes) {}

  /** Returns the samples by time; none if {@code metricsFile} is missing or malformed. */
  static NavigableMap<Long, JsonNode> readSamples(Path metricsFile) throws IOException {
    NavigableMap<Long, JsonNode> samples = new TreeMap<>();
    try {
      Json.getMapper()
          .readTree(Files.readAllBytes(metricsFile))
          .path("samples")
          .forEach(sample -> samples.put(getMillis(sample), sample));
      removeIncompleteSamples(samples);
      return samples;
    } catch (NoSuchFileException | JsonProcessingException e) {
      return new TreeMap<>();
    }
  }

  /** In version 0.4.0, a successor also took samples before any worker had replied to it. */
  private static void removeIncompleteSamples(NavigableMap<Long, JsonNode> samples) {
    while (!samples.isEmpty()
        && samples.firstKey() > MAX_FIRST_SAMPLE_MILLIS
        && samples.firstEntry().getValue().path("acknowledged").asLong() == 0) {
      samples.pollFirstEntry();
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
    Interval peak = Collections.max(intervals, Comparator.comparingLong(Interval::rate));
    long peakRate = peak.rate();
    long rateLimit = Math.min(peakRate, 2 * findMedianRate(intervals));
    long peakBacklogBytes = findPeak(intervals, Interval::backlogBytes);
    return new LoadPlot(
        start + traceSteps(intervals, Interval::rate, rateLimit, axis),
        peakRate,
        peak.lengthMillis(),
        samples.firstKey() > Math.max(MAX_FIRST_SAMPLE_MILLIS, axis.startMillis())
            ? samples.firstKey() - axis.startMillis()
            : 0,
        rateLimit,
        start + traceSteps(intervals, Interval::backlogBytes, peakBacklogBytes, axis),
        peakBacklogBytes,
        axis);
  }

  /** Returns the end of the rate plot's title, which says whether a burst is clipped. */
  public String describeRate() {
    return "peak "
        + Numbers.formatCount(peakRate)
        + " over "
        + Phrases.formatMillis(peakMillis)
        + (rateLimit < peakRate ? ", clipped at " + Numbers.formatCount(rateLimit) : "");
  }

  /** Returns a sentence on the start of the axis that has no samples; empty if there is none. */
  public String describeUnsampled() {
    return unsampledMillis == 0
        ? ""
        : "The first %s were not sampled.".formatted(Phrases.formatMillis(unsampledMillis));
  }

  /** Returns the part of the axis that {@link #describeUnsampled} names. */
  public Timeline.Span createUnsampledSpan() {
    return Timeline.Span.of(
        axis, axis.startMillis(), axis.startMillis() + unsampledMillis, "unobserved");
  }

  /** Ignores the intervals without acks, which can be the majority. */
  private static long findMedianRate(List<Interval> intervals) {
    long[] rates =
        intervals.stream().mapToLong(Interval::rate).filter(rate -> rate > 0).sorted().toArray();
    return rates.length == 0 ? 0 : rates[rates.length / 2];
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
              getMillis(end) - getMillis(start),
              Math.max(0, ackCount) * 1000 / Math.max(1, getMillis(end) - getMillis(start)),
              merged.stream()
                  .mapToLong(sample -> sample.path("ledger_backlog_bytes").asLong())
                  .max()
                  .orElseThrow()));
    }
    return intervals;
  }

  private static String traceSteps(
      List<Interval> intervals, ToLongFunction<Interval> metric, long limit, TimeAxis axis) {
    long[] y =
        intervals.stream()
            .mapToLong(
                interval ->
                    Math.max(
                        0, HEIGHT - HEIGHT * metric.applyAsLong(interval) / Math.max(1, limit)))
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
