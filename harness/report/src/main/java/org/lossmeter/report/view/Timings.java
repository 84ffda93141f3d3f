package org.lossmeter.report.view;

import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Percentiles;

/**
 * The distributions of write downtime and steady latency over rounds. Each is null without a
 * sample.
 *
 * @param writeDowntimeMillis of each round's longest gap in acks
 * @param totalDowntimeMillis of the sum of each round's gaps
 * @param unrecoveredRounds rounds whose acks never resumed; the downtime leaves them out
 */
public record Timings(
    @Nullable Distribution writeDowntimeMillis,
    @Nullable Distribution totalDowntimeMillis,
    int unrecoveredRounds,
    @Nullable Distribution steadyLatencyP50Micros,
    @Nullable Distribution steadyLatencyP99Micros,
    @Nullable Distribution commitsPerSecond) {
  /** Percentiles by the nearest-rank method. */
  public record Distribution(int count, long min, long p50, long p90, long p99, long max) {
    static @Nullable Distribution of(
        List<Diagnosis> diagnoses, Function<Diagnosis, List<@Nullable Long>> accessor) {
      long[] sorted =
          diagnoses.stream()
              .flatMap(diagnosis -> accessor.apply(diagnosis).stream())
              .filter(Objects::nonNull)
              .mapToLong(Long::longValue)
              .sorted()
              .toArray();
      IntToLongFunction percentile = percent -> Percentiles.getPercentile(sorted, percent);
      return sorted.length == 0
          ? null
          : new Distribution(
              sorted.length,
              sorted[0],
              percentile.applyAsLong(50),
              percentile.applyAsLong(90),
              percentile.applyAsLong(99),
              percentile.applyAsLong(100));
    }
  }

  /** See {@link AttemptRules#countsForTimings}. */
  public static Timings ofAttempts(List<AttemptSummary> attempts) {
    return of(
        attempts.stream()
            .filter(AttemptRules::countsForTimings)
            .map(AttemptSummary::diagnosis)
            .toList());
  }

  public static Timings of(List<Diagnosis> diagnoses) {
    return new Timings(
        Distribution.of(diagnoses, Diagnosis::writeDowntimeMillis),
        Distribution.of(diagnoses, Diagnosis::totalDowntimeMillis),
        diagnoses.stream().mapToInt(diagnosis -> diagnosis.unrecoveredRounds().size()).sum(),
        Distribution.of(diagnoses, Diagnosis::steadyLatencyP50Micros),
        Distribution.of(diagnoses, Diagnosis::steadyLatencyP99Micros),
        Distribution.of(diagnoses, Diagnosis::commitsPerSecond));
  }

  /** Formats a statistic of the rounds' total downtimes. */
  public String formatDowntime(ToLongFunction<Distribution> statistic) {
    return totalDowntimeMillis == null
        ? Table.NO_VALUE
        : Phrases.formatMillis(statistic.applyAsLong(totalDowntimeMillis));
  }

  String formatLongestGap() {
    return writeDowntimeMillis == null
        ? Table.NO_VALUE
        : Phrases.formatMillis(writeDowntimeMillis.max());
  }

  /** Formats a statistic of the rounds' median latencies. */
  String formatMedianLatency(ToLongFunction<Distribution> statistic) {
    return formatMicros(steadyLatencyP50Micros, statistic);
  }

  /** Formats a statistic of the rounds' 99th percentiles. */
  String formatTailLatency(ToLongFunction<Distribution> statistic) {
    return formatMicros(steadyLatencyP99Micros, statistic);
  }

  /** Returns a sentence for each figure; empty if nothing was measured. */
  public String describeTimings() {
    StringJoiner text = new StringJoiner(" ");
    if (totalDowntimeMillis != null) {
      text.add(
          totalDowntimeMillis.count() == 1
              ? "Writes were down for " + formatDowntime(Distribution::max) + "."
              : "Writes were down for a median of %s per round, and at most %s."
                  .formatted(formatDowntime(Distribution::p50), formatDowntime(Distribution::max)));
      if (!formatLongestGap().equals(formatDowntime(Distribution::max))) {
        text.add("The longest single gap was " + formatLongestGap() + ".");
      }
    }
    if (unrecoveredRounds > 0) {
      text.add("Writes never resumed in " + Numbers.formatCount(unrecoveredRounds, "round") + ".");
    }
    if (steadyLatencyP50Micros != null) {
      text.add(
          "Steady write latency was %s (p99 %s)."
              .formatted(
                  formatMedianLatency(Distribution::p50), formatTailLatency(Distribution::p50)));
    }
    if (commitsPerSecond != null) {
      text.add(
          "The steady load was " + Numbers.formatCount(commitsPerSecond.p50()) + " commits/s.");
    }
    return text.toString();
  }

  private static String formatMicros(
      @Nullable Distribution micros, ToLongFunction<Distribution> statistic) {
    return micros == null ? Table.NO_VALUE : Numbers.formatMicros(statistic.applyAsLong(micros));
  }
}
