package org.lossmeter.report;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.Block;
import org.lossmeter.report.view.Paragraph;
import org.lossmeter.report.view.Section;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.TrialResult;

/** A trial's result as plain text, which leads with the verdict and ends with a line feed. */
public final class TrialText {
  private static final int MAX_TABLE_ROWS = 8;

  private TrialText() {}

  /** Returns what the terminal shows after a trial: the verdict, one table and the causes. */
  public static String formatSummary(TrialResult result) {
    TrialView view = new TrialView(result);
    return createSummary(view, view.listTables(MAX_TABLE_ROWS).stream().limit(1).toList())
        .toString();
  }

  /** Returns the summary with every table and the rerun command. */
  public static String format(TrialResult result) {
    TrialView view = new TrialView(result);
    TextBuilder text = createSummary(view, view.listTables(MAX_TABLE_ROWS));

    text.addList("Rerun", view.formatRerunCommand().stream().toList());
    return text.toString();
  }

  private static TextBuilder createSummary(TrialView view, List<Section> tables) {
    TextBuilder text = new TextBuilder();
    text.addLine("Verdict: " + view.result().verdict().getLabel());
    text.addLine(view.describeLoss());
    view.summarizeSetup().paragraphs().forEach(paragraph -> text.addLine(paragraph.formatLine()));
    Stream.of(view.describeRounds(), view.describeTimings())
        .filter(line -> !line.isEmpty())
        .forEach(text::addLine);
    text.addList("Reasons", view.listReasons());
    text.addList("Caveats", view.listCaveats());
    text.addList("Anomalies", view.listAnomalies());
    tables.forEach(text::addSection);
    for (Block cause : view.listCauses()) {
      text.addList(
          cause.heading(), cause.paragraphs().stream().map(Paragraph::formatLine).toList());
    }
    text.addList("Trial", view.listEvidence());
    return text;
  }
}
