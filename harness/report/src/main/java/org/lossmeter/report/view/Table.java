package org.lossmeter.report.view;

import java.util.List;

/** Formatted, unescaped cells that the text, Markdown and HTML formats lay out. */
public record Table(List<Column> columns, List<List<String>> rows) {
  /** A column's title and alignment. */
  public record Column(String title, boolean rightAligned) {
    public static Column ofText(String title) {
      return new Column(title, false);
    }

    public static Column ofNumbers(String title) {
      return new Column(title, true);
    }
  }
}
