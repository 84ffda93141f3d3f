package org.lossmeter.report.html;

/** A labelled position on a plot's horizontal axis, in plot units from the left edge. */
public record AxisTick(int x, String label) {}
