package org.lossmeter.common;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Converts between {@link Duration} and text such as {@code 10s}, {@code 1.5h} or {@code 250us}.
 */
public final class Durations {
  private static final Pattern SYNTAX =
      Pattern.compile("([0-9][0-9_]{0,24}(?:\\.[0-9]{1,9})?) ?(h|m|s|ms|us|ns)");

  /** Ordered from the largest unit to the smallest. */
  private enum Unit {
    H(3_600_000_000_000L),
    M(60_000_000_000L),
    S(1_000_000_000),
    MS(1_000_000),
    US(1_000),
    NS(1);

    private final long nanos;

    Unit(long nanos) {
      this.nanos = nanos;
    }
  }

  private Durations() {}

  /**
   * Parses a non-negative number followed by a unit. Only {@code 0} may omit the unit.
   *
   * @throws UsageException if {@code text} is malformed or is not a 64-bit count of nanoseconds
   */
  public static Duration parse(String text) {
    String normalized = text.strip().toLowerCase(Locale.ROOT);
    if (normalized.equals("0")) {
      return Duration.ZERO;
    }
    Matcher matcher = SYNTAX.matcher(normalized);
    if (!matcher.matches()) {
      throw new UsageException(
          "invalid duration '"
              + text
              + "': expected a non-negative number and a unit (h, m, s, ms, us, ns), such as 10s");
    }
    BigDecimal amount = new BigDecimal(matcher.group(1).replace("_", ""));
    Unit unit = Unit.valueOf(matcher.group(2).toUpperCase(Locale.ROOT));
    try {
      return Duration.ofNanos(amount.multiply(BigDecimal.valueOf(unit.nanos)).longValueExact());
    } catch (ArithmeticException e) {
      throw new UsageException(
          "invalid duration '" + text + "': expected whole nanoseconds, up to 292 years", e);
    }
  }

  /** Formats {@code duration} in the largest unit that represents it exactly. */
  public static String format(Duration duration) {
    long nanos = duration.toNanos();
    if (nanos == 0) {
      return "0s";
    }
    Unit unit =
        Arrays.stream(Unit.values())
            .filter(candidate -> nanos % candidate.nanos == 0)
            .findFirst()
            .orElseThrow();
    return nanos / unit.nanos + unit.name().toLowerCase(Locale.ROOT);
  }
}
