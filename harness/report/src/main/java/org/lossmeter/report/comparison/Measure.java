package org.lossmeter.report.comparison;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.Table;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Estimate;

/**
 * The wording of one compared figure.
 *
 * @param formatter formats a value that is not negative
 */
record Measure(String title, Difference difference, DoubleFunction<String> formatter) {

  /** Machines differ by this share between nights, which no interval within a night shows. */
  private static final double MIN_NOTABLE_CHANGE = 0.1;

  static Measure ofLossRate(ProfileComparison.Fault fault) {
    return new Measure(
        "Rounds with loss under " + fault.fault(), fault.lossRate(), Measure::formatShare);
  }

  /** Returns the latencies, the throughput, and each fault's downtime. */
  static List<Measure> listTimings(ProfileComparison profile) {
    DoubleFunction<String> micros = value -> Numbers.formatMicros(Math.round(value));
    List<Measure> measures = new ArrayList<>();
    measures.add(new Measure("Median latency", profile.latencyP50Micros(), micros));
    measures.add(new Measure("99th percentile of latency", profile.latencyP99Micros(), micros));
    measures.add(
        new Measure(
            "Throughput",
            profile.writesPerSecond(),
            value -> Numbers.formatCount(Math.round(value)) + "/s"));
    profile
        .faults()
        .forEach(
            fault ->
                measures.add(
                    new Measure(
                        "Downtime under " + fault.fault(), fault.downtimeMicros(), micros)));
    return measures;
  }

  boolean isNotable() {
    Double share = difference.computeRelativeChange();
    return isClear() && (share == null || Math.abs(share) >= MIN_NOTABLE_CHANGE);
  }

  /** Requires {@link #isNotable}. */
  String describeChange() {
    return "%s %s from %s to %s."
        .formatted(
            title,
            difference.direction() == Difference.Direction.HIGHER ? "rose" : "fell",
            formatter.apply(Objects.requireNonNull(difference.a()).value()),
            formatter.apply(Objects.requireNonNull(difference.b()).value()));
  }

  String formatSide(@Nullable Estimate estimate) {
    return formatEstimate(estimate, formatter);
  }

  String formatChange() {
    return formatEstimate(
        difference.change(),
        value ->
            (value > 0 ? "+" : "") + (value < 0 ? "-" : "") + formatter.apply(Math.abs(value)));
  }

  String describeDirection() {
    Double share = difference.computeRelativeChange();
    String amount = share == null ? "" : formatShare(Math.abs(share)) + " ";
    return switch (difference.direction()) {
      case HIGHER -> amount + "higher";
      case LOWER -> amount + "lower";
      case UNCLEAR -> "no clear change";
      case TOO_FEW_SAMPLES -> "too few trials";
    };
  }

  private boolean isClear() {
    return difference.direction() == Difference.Direction.HIGHER
        || difference.direction() == Difference.Direction.LOWER;
  }

  private static String formatEstimate(
      @Nullable Estimate estimate, DoubleFunction<String> formatter) {
    if (estimate == null) {
      return Table.NO_VALUE;
    }
    String value = formatter.apply(estimate.value());
    return estimate.lower() == null || estimate.upper() == null
        ? value
        : "%s (%s to %s)"
            .formatted(value, formatter.apply(estimate.lower()), formatter.apply(estimate.upper()));
  }

  private static String formatShare(double share) {
    return Phrases.formatPercent(BigDecimal.valueOf(share).round(new MathContext(3)).doubleValue());
  }
}
