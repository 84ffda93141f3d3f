package org.lossmeter.report.html;

import java.math.BigDecimal;

/** A labelled position on a plot's horizontal axis, in plot units from the left edge. */
public record AxisTick(int x, String label) {
  /** The width of every plot, in plot units. */
  public static final int WIDTH = 500;

  /** Positions are percentages, so that text keeps its size at any width. */
  public static String formatPercent(long x) {
    return BigDecimal.valueOf(x * 1000 / WIDTH, 1) + "%";
  }
}
