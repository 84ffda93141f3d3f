package org.lossmeter.common;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;

/** Formats numbers for people, identically in every locale. */
public final class Numbers {
  private Numbers() {}

  /** Returns, for example, {@code 4,112}. */
  public static String formatCount(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  /**
   * Returns, for example, {@code 1 write} or {@code 4,112 writes}. {@code noun} has a regular
   * plural.
   */
  public static String formatCount(long count, String noun) {
    return formatCount(count) + " " + noun + (count == 1 ? "" : "s");
  }

  /** Returns, for example, {@code -12}, {@code 0} or {@code +4,112}. */
  public static String formatOffset(long offset) {
    return (offset > 0 ? "+" : "") + formatCount(offset);
  }

  /** Returns, for example, {@code 7.31 GB}: three significant digits of a decimal unit. */
  public static String formatBytes(long bytes) {
    return formatScaled(bytes, List.of("B", "kB", "MB", "GB", "TB"));
  }

  /** Returns, for example, {@code 19.4 ms} or {@code 2.8 s}: three significant digits. */
  public static String formatMicros(long micros) {
    return micros == 0 ? "0 s" : formatScaled(micros, List.of("us", "ms", "s"));
  }

  private static String formatScaled(long value, List<String> units) {
    BigDecimal rounded = BigDecimal.valueOf(value).round(new MathContext(3));
    int index = Math.min((rounded.precision() - rounded.scale() - 1) / 3, units.size() - 1);
    return rounded.movePointLeft(3 * index).stripTrailingZeros().toPlainString()
        + " "
        + units.get(index);
  }
}
