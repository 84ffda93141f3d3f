package org.lossmeter.report.html;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.lossmeter.report.view.AttemptEntry;
import org.lossmeter.report.view.FaultResult;
import org.lossmeter.rules.campaign.CampaignRules;

/**
 * One bar of the chart of lost writes by fault and profile.
 *
 * @param anchor the bar's ID, to which its attempts link back
 * @param entries the worst first
 * @param axisMaximum the number of writes at the full width, which all bars share
 */
public record LossBar(
    FaultResult result, String anchor, List<AttemptEntry> entries, long axisMaximum) {
  /** Orders by the worst attempt, those that stand against zero loss first. */
  static final Comparator<LossBar> WORST_FIRST =
      Comparator.comparing(
          bar -> bar.entries.isEmpty() ? null : bar.entries.get(0),
          Comparator.nullsLast(
              Comparator.comparing(
                      (AttemptEntry entry) -> CampaignRules.decideTrialVerdict(entry.trial()))
                  .thenComparing(AttemptEntry.WORST_FIRST)));

  static List<LossBar> listBars(List<FaultResult> results) {
    long axisMaximum =
        results.stream().mapToLong(result -> result.getBounds().upper()).reduce(1, Math::max);
    List<LossBar> bars = new ArrayList<>();
    for (FaultResult result : results) {
      bars.add(new LossBar(result, "bar-" + bars.size(), result.listAttempts(), axisMaximum));
    }
    return bars;
  }

  /** Returns the width of {@code writeCount}, rounded up so that a single write is visible. */
  public String formatWidth(long writeCount) {
    return (long) Math.ceil(100.0 * writeCount / axisMaximum) + "%";
  }
}
