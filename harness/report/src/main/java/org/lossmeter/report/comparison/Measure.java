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

  static Measure ofShare(String title, Difference difference) {
    return new Measure(title, difference, Measure::formatShare);
  }

  static Measure ofTime(String title, Difference micros) {
    return new Measure(title, micros, value -> Numbers.formatMicros(Math.round(value)));
  }

  static Measure ofLossRate(ProfileComparison.Fault fault) {
    return ofShare("Rounds with loss under " + fault.fault(), fault.lossRate());
  }

  /** Returns the latencies, the throughput, and each fault's downtime. */
  static List<Measure> listTimings(ProfileComparison profile) {
    List<Measure> measures =
        new ArrayList<>(
            listLoadTimings(
                profile.latencyP50Micros(), profile.latencyP99Micros(), profile.writesPerSecond()));
    profile
        .faults()
        .forEach(
            fault ->
                measures.add(
                    ofTime("Mean downtime under " + fault.fault(), fault.downtimeMicros())));
    return measures;
  }

  static List<Measure> listLoadTimings(
      Difference latencyP50Micros, Difference latencyP99Micros, Difference writesPerSecond) {
    return List.of(
        ofTime("Mean p50 latency", latencyP50Micros),
        ofTime("Mean p99 latency", latencyP99Micros),
        new Measure(
            "Mean throughput",
            writesPerSecond,
            value -> Numbers.formatCount(Math.round(value)) + "/s"));
  }

  static Table createTable(List<Measure> measures, String titleA, String titleB) {
    return new Table.Builder<>(measures)
        .addText("Measure", Measure::title)
        .addText(titleA, measure -> measure.formatSide(measure.difference().a()))
        .addText(titleB, measure -> measure.formatSide(measure.difference().b()))
        .addText("Change", Measure::formatChange)
        .addText("Result", Measure::describeDirection)
        .build();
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
        value -> {
          String magnitude = formatter.apply(Math.abs(value));
          return magnitude.equals(formatter.apply(0))
              ? magnitude
              : (value > 0 ? "+" : "-") + magnitude;
        });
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
