package org.lossmeter.report.format;

import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.lossmeter.report.view.Block;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.Section;
import org.lossmeter.report.view.Table;

/**
 * Lays out headings, lists and tables for a terminal. Control characters in any input become
 * spaces.
 */
public final class TextBuilder {
  private static final String INDENT = "  ";

  private final StringBuilder text = new StringBuilder();

  public void addLine(String line) {
    text.append(Phrases.replaceUnprintable(line).stripTrailing()).append('\n');
  }

  public void addHeading(String heading) {
    text.append('\n');
    addLine(heading);
  }

  /** Adds {@code items} under {@code heading}, or nothing if there are none. */
  public void addList(String heading, List<String> items) {
    if (!items.isEmpty()) {
      addHeading(heading);
      items.forEach(item -> addLine(INDENT + item));
    }
  }

  /** Adds the heading and blocks of {@code section}, without its notes. */
  public void addSection(Section section) {
    addHeading(section.heading());
    for (Block block : section.blocks()) {
      if (!block.heading().isEmpty()) {
        addLine(INDENT + block.heading());
      }
      String indent = block.heading().isEmpty() ? INDENT : INDENT + INDENT;
      block.paragraphs().forEach(paragraph -> addLine(indent + paragraph.formatLine()));
      if (!block.table().rows().isEmpty()) {
        addTable(block.table(), indent);
      }
    }
  }

  /** Adds aligned columns. A title of several words wraps before its last word. */
  public void addTable(Table table) {
    addTable(table, INDENT);
  }

  private void addTable(Table table, String indent) {
    List<String> titles = table.columns().stream().map(Table.Column::title).toList();
    List<List<String>> lines = new ArrayList<>();
    if (titles.stream().anyMatch(title -> title.contains(" "))) {
      lines.add(
          titles.stream()
              .map(title -> title.substring(0, Math.max(0, title.lastIndexOf(' '))))
              .toList());
    }
    lines.add(titles.stream().map(title -> title.substring(title.lastIndexOf(' ') + 1)).toList());
    lines.addAll(table.rows());
    int[] widths =
        IntStream.range(0, titles.size())
            .map(
                index ->
                    lines.stream().mapToInt(cells -> cells.get(index).length()).max().orElseThrow())
            .toArray();
    for (List<String> cells : lines) {
      StringJoiner line = new StringJoiner(INDENT, indent, "");
      for (int index = 0; index < cells.size(); index++) {
        String cell = cells.get(index);
        String padding = " ".repeat(widths[index] - cell.length());
        line.add(table.columns().get(index).rightAligned() ? padding + cell : cell + padding);
      }
      addLine(line.toString());
    }
  }

  @Override
  public String toString() {
    return text.toString();
  }
}
