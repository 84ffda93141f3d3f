package org.lossmeter.common;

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
}
