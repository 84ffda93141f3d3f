package org.lossmeter.report.format;

import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.view.Block;
import org.lossmeter.report.view.CampaignView;
import org.lossmeter.report.view.Paragraph;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.Section;
import org.lossmeter.report.view.Table;

/** A campaign report in GitHub-flavored Markdown, for job summaries and pull requests. */
public final class MarkdownReport {
  private static final Pattern INLINE_MARKUP =
      Pattern.compile("[\\\\`*\\[\\]|~#$]|(?<!\\p{Alnum})_|_(?!\\p{Alnum})");

  private final StringBuilder text = new StringBuilder();

  private MarkdownReport() {}

  public static String format(CampaignReport report) {
    CampaignView view = CampaignView.of(report);
    MarkdownReport markdown = new MarkdownReport();
    markdown.addText("# ", "lossmeter campaign report");
    markdown.addText("", view.summarizeCampaign());
    for (Section section : view.listSections()) {
      markdown.addText("## ", section.heading());
      section.blocks().forEach(markdown::addBlock);
      section.notes().forEach(note -> markdown.addText("", note));
    }
    return markdown.text.toString();
  }

  private void addText(String markup, String content) {
    if (!content.isEmpty()) {
      text.append(markup).append(escapeText(content)).append("\n\n");
    }
  }

  private void addBlock(Block block) {
    addText("### ", block.heading());
    for (Paragraph paragraph : block.paragraphs()) {
      if (paragraph.kind() == Paragraph.Kind.COMMAND) {
        addText("", paragraph.label() + ":");
        // An indented code block has no escapes, and only a line break ends it.
        text.append("    ").append(Phrases.replaceUnprintable(paragraph.text())).append("\n\n");
      } else {
        addText("", paragraph.formatLine());
      }
    }
    Table table = block.table();
    if (!table.rows().isEmpty()) {
      addRow(table.columns().stream().map(Table.Column::title));
      addRow(table.columns().stream().map(column -> column.rightAligned() ? "---:" : "---"));
      table.rows().forEach(row -> addRow(row.stream()));
      text.append('\n');
    }
  }

  private void addRow(Stream<String> cells) {
    text.append(
        cells.map(MarkdownReport::escapeText).collect(Collectors.joining(" | ", "| ", " |\n")));
  }

  /**
   * Escapes inline markup. Block markup needs no escape, because users' text never starts a line.
   */
  private static String escapeText(String content) {
    return INLINE_MARKUP
        .matcher(Phrases.replaceUnprintable(content))
        .replaceAll("\\\\$0")
        .replace("&", "&amp;")
        .replace("<", "&lt;")
        .replace(">", "&gt;");
  }
}
