package org.lossmeter.report;

import java.util.List;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.report.view.TrialView;
import org.lossmeter.result.TrialResult;

/**
 * A trial's summary for the terminal. It leads with the verdict, the loss bounds and the loss
 * windows.
 */
public final class TrialText {
  private static final int MAX_WINDOWS = 8;

  private TrialText() {}

  /** Returns the summary, ending with a line feed. */
  public static String format(TrialResult result) {
    TrialView view = new TrialView(result);
    TextBuilder text = new TextBuilder();
    text.addLine("Verdict: " + result.verdict().getLabel());
    text.addLine(view.describeLoss());
    text.addList("Reasons", view.listReasons());
    text.addList("Caveats", view.listCaveats());
    if (!result.lossWindows().isEmpty()) {
      text.addHeading("Loss windows (offset 0 is the client's last write before the fault)");
      text.addTable(view.tabulateWindows(MAX_WINDOWS));
      int omittedCount = result.lossWindows().size() - MAX_WINDOWS;
      if (omittedCount > 0) {
        text.addLine("  " + Numbers.formatCount(omittedCount, "more client") + " in result.json");
      }
    }
    text.addList("Cause", view.listCauses());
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
