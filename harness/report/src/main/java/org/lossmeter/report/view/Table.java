package org.lossmeter.report.view;

import java.util.List;

/** Formatted, unescaped cells that the text, Markdown and HTML formats lay out. */
public record Table(List<Column> columns, List<List<String>> rows) {
  /** A column's title and alignment. */
  public record Column(String title, boolean rightAligned) {
    static Column ofText(String title) {
      return new Column(title, false);
    }

    static Column ofNumbers(String title) {
      return new Column(title, true);
    }
  }
}
