package org.lossmeter.cli;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.Threshold;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses {@code METRIC=LIMIT}, with {@code <=} or {@code <} as synonyms of {@code =}. */
final class ThresholdConverter implements ITypeConverter<Threshold> {
  private static final Pattern SYNTAX = Pattern.compile("\\s*([\\w.-]+)\\s*(<=|<|=)(.+)");

  @Override
  public Threshold convert(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw createError(text);
    }
    String name = matcher.group(1).toLowerCase(Locale.ROOT).replaceAll("[.-]", "_");
    long limitMicros = TimeUnit.MICROSECONDS.convert(Main.parseDuration(matcher.group(3)));
    return switch (name) {
      case "downtime_p50" -> new Threshold(name, RoundMetric.DOWNTIME, 50, limitMicros);
      case "downtime_p90" -> new Threshold(name, RoundMetric.DOWNTIME, 90, limitMicros);
      case "downtime_p99" -> new Threshold(name, RoundMetric.DOWNTIME, 99, limitMicros);
      case "downtime_max", "downtime" ->
          new Threshold("downtime_max", RoundMetric.DOWNTIME, 100, limitMicros);
      case "latency_p50", "latency" ->
          new Threshold("latency_p50", RoundMetric.LATENCY_P50, 50, limitMicros);
      case "latency_p99" -> new Threshold(name, RoundMetric.LATENCY_P99, 50, limitMicros);
      default -> throw createError(text);
    };
  }

  private static TypeConversionException createError(String text) {
    return new TypeConversionException(
        "'%s' is no threshold; expected METRIC=LIMIT, such as latency_p99=20ms, with one of downtime_p50, downtime_p90, downtime_p99, downtime_max, latency_p50 and latency_p99"
            .formatted(text));
  }
}
