package org.lossmeter.report;

import java.util.List;
import java.util.stream.Stream;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.Paragraph;
import org.lossmeter.report.view.RoundView;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.TrialResult;

/**
 * A trial's summary for the terminal. It leads with the verdict, the loss bounds and the loss
 * windows.
 */
public final class TrialText {
  private static final int MAX_WINDOWS = 8;
  private static final int MAX_ROUNDS = 8;

  private TrialText() {}

  /** Returns the summary, ending with a line feed. */
  public static String format(TrialResult result) {
    TrialView view = new TrialView(result);
    TextBuilder text = new TextBuilder();
    text.addLine("Verdict: " + result.verdict().getLabel());
    text.addLine(view.describeLoss());
    view.listFindings().forEach(text::addLine);
    Stream.of(view.describeRounds(), view.describeTimings())
        .filter(line -> !line.isEmpty())
        .forEach(text::addLine);
    text.addList("Reasons", view.listReasons());
    text.addList("Caveats", view.listCaveats());
    if (!result.lossWindows().isEmpty()) {
      text.addHeading("Loss windows (offset 0 is the client's last write before the fault)");
      text.addTable(view.tabulateWindows(MAX_WINDOWS));
      String omitted = view.describeOmittedWindows(MAX_WINDOWS);
      if (!omitted.isEmpty()) {
        text.addLine("  " + omitted);
      }
    }
    if (view.hasRounds()) {
      text.addHeading("Worst rounds");
      text.addTable(
          RoundView.tabulateRounds(view.listRounds().stream().limit(MAX_ROUNDS).toList()));
    }
    view.listCauses()
        .forEach(
            cause ->
                text.addList(
                    cause.heading(),
                    cause.paragraphs().stream().map(Paragraph::formatLine).toList()));
    text.addList("Anomalies", view.listAnomalies());
    if (result.counts() != null) {
      text.addHeading("Writes");
      text.addTable(TrialView.tabulateCounts(result.counts()));
    }
    text.addList("Trial", view.listEvidence());
    view.formatRerunCommand().ifPresent(command -> text.addList("Rerun", List.of(command)));
    return text.toString();
  }
}
