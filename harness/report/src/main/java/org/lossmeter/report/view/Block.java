package org.lossmeter.report.view;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Unescaped paragraphs, followed by a table.
 *
 * @param heading may be empty
 * @param style the HTML format's CSS class; empty for none
 * @param attemptDirectory the worst attempt, to which the HTML format links
 */
public record Block(
    String heading,
    String style,
    List<Paragraph> paragraphs,
    Table table,
    @Nullable String attemptDirectory) {
  public Block {
    paragraphs = paragraphs.stream().filter(paragraph -> !paragraph.text().isEmpty()).toList();
  }

  public static Block ofTable(String heading, Table table) {
    return new Block(heading, "", List.of(), table, null);
  }

  public static Block ofLines(String heading, List<String> lines) {
    return new Block(
        heading,
        "",
        lines.stream().map(line -> Paragraph.of("", line)).toList(),
        Table.EMPTY,
        null);
  }

  boolean isEmpty() {
    return paragraphs.isEmpty() && table.rows().isEmpty();
  }
}
