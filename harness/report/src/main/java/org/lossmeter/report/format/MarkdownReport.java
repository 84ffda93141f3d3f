package org.lossmeter.report.format;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.report.CampaignReport;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.Finding;
import org.lossmeter.report.view.CampaignTables;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileCause;
import org.lossmeter.report.view.ProfileTables;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Table;

/** A campaign report in GitHub-flavored Markdown, for job summaries and pull requests. */
public final class MarkdownReport {
  private static final Pattern INLINE_MARKUP =
      Pattern.compile("[\\\\`*\\[\\]|~#$]|(?<!\\p{Alnum})_|_(?!\\p{Alnum})");

  private final StringBuilder text = new StringBuilder();

  private MarkdownReport() {}

  public static String format(CampaignReport report) {
    CampaignResult result = report.result();
    MarkdownReport markdown = new MarkdownReport();
    List<ProfileView> views = result.describeProfiles();
    markdown.addBlock("# ", Phrases.QUESTION);
    CampaignTables.listAnswers(views).forEach(line -> markdown.addBlock("", line));
    markdown.addBlock("## ", "lossmeter verdict: " + result.verdict().getLabel());
    markdown.addBlock("", result.headline());
    markdown.addBlock("", CampaignTables.describeTotals(result));
    markdown.addTable("Profiles compared", CampaignTables.tabulateProfiles(views));
    markdown.addList("Findings", result.findings().stream().map(Finding::message).toList());
    markdown.addList("Warnings", result.warnings());
    markdown.addList("Calibration", CampaignTables.describeCalibration(result).stream().toList());
    markdown.addList("Since the previous campaign", report.changes());
    for (ProfileCause cause : ProfileCause.listCauses(views, result.settings())) {
      markdown.addList("Cause of loss. " + cause.formatHeading(), cause.cause().listLines());
    }
    markdown.addTable("Can each fault expose loss?", CampaignTables.tabulateControlProofs(result));
    for (ProfileView view : views) {
      markdown.addTable(CampaignTables.describeProfile(view), ProfileTables.tabulateCounts(view));
      markdown.addTable("Evidence for " + view.getName(), ProfileTables.tabulateEvidence(view));
      markdown.addTable(
          "Downtime and latency of " + view.getName(), ProfileTables.tabulateTimings(view));
    }
    markdown.addTable(
        "Invalid and inconclusive attempts", CampaignTables.tabulateUnusableAttempts(result));
    markdown.addList(
        "Settings that the servers reported", CampaignTables.listServerSettings(views));
    markdown.addList("Columns", ProfileTables.COLUMN_NOTES);
    return markdown.text.toString();
  }

  private void addBlock(String markup, String content) {
    text.append(markup).append(escapeText(content)).append("\n\n");
  }

  private void addList(String heading, List<String> items) {
    if (!items.isEmpty()) {
      addBlock("## ", heading);
      items.forEach(item -> text.append("- ").append(escapeText(item)).append('\n'));
      text.append('\n');
    }
  }

  private void addTable(String heading, Table table) {
    if (!table.rows().isEmpty()) {
      addBlock("## ", heading);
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
