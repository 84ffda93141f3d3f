package org.lossmeter.report.view;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Formatted, unescaped cells that the text, Markdown and HTML formats lay out. */
public record Table(List<Column> columns, List<List<String>> rows) {
  public static final Table EMPTY = new Table(List.of(), List.of());
  public static final String NO_VALUE = "-";

  /** A column's title and alignment. */
  public record Column(String title, boolean rightAligned) {
    public static Column ofText(String title) {
      return new Column(title, false);
    }

    public static Column ofNumbers(String title) {
      return new Column(title, true);
    }
  }

  /** Builds a table column by column, with a row for each element. */
  public static final class Builder<T> {
    private final List<T> elements;
    private final Map<Column, Function<T, String>> formatters = new LinkedHashMap<>();

    public Builder(List<T> elements) {
      this.elements = elements;
    }

    public Builder<T> addText(String title, Function<T, String> formatter) {
      formatters.put(Column.ofText(title), formatter);
      return this;
    }

    public Builder<T> addNumbers(String title, Function<T, String> formatter) {
      formatters.put(Column.ofNumbers(title), formatter);
      return this;
    }

    /** Omits each column without a value, and returns no rows if only the row labels remain. */
    public Table build() {
      formatters
          .values()
          .removeIf(formatter -> elements.stream().map(formatter).allMatch(NO_VALUE::equals));
      if (formatters.size() <= 1) {
        return EMPTY;
      }
      return new Table(
          List.copyOf(formatters.keySet()),
          elements.stream()
              .map(
                  element ->
                      formatters.values().stream()
                          .map(formatter -> formatter.apply(element))
                          .toList())
              .toList());
    }
  }
}
