package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.ArrayList;
import java.util.List;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Forecast;

/** Says before a campaign runs whether its trials can give a yes. */
public final class PlanForecast {
  private PlanForecast() {}

  /** Returns the lines for each profile under test of {@code planned}, which has no attempt. */
  public static List<String> formatLines(CampaignResult planned) {
    List<String> lines = new ArrayList<>();
    for (ProfileView view : planned.describeProfiles()) {
      if (view.getProfile().isUnderTest()) {
        lines.add(
            "Profile "
                + view.getName()
                + ": "
                + view.findForecast()
                    .map(forecast -> describeNeed(view, forecast))
                    .orElse(
                        "it can never get a yes. " + new ObstacleText(view).describeObstacles()));
      }
    }
    return lines.stream().map(Phrases::replaceUnprintable).toList();
  }

  private static String describeNeed(ProfileView view, Forecast forecast) {
    List<CampaignRow> rows = view.getProfile().rows();
    int worstIndex = 0;
    for (int index = 1; index < rows.size(); index++) {
      if (countCampaigns(rows, forecast, index) > countCampaigns(rows, forecast, worstIndex)) {
        worstIndex = index;
      }
    }
    Forecast.Row need = forecast.rows().get(worstIndex);
    long campaignCount = countCampaigns(rows, forecast, worstIndex);
    return Phrases.joinSentences(
        "a yes at %s needs %s of %s for %s, at a correlation of %s. This campaign plans %s, %s."
            .formatted(
                Phrases.formatPercent(view.getTargetBound()),
                formatCount(need.trialCount(), "clean trial"),
                formatCount(need.roundCount() / need.trialCount(), "round"),
                forecast.rows().stream().allMatch(need::equals)
                    ? "each fault"
                    : rows.get(worstIndex).formatFault(),
                Phrases.formatDecimal(view.getProfile().correlation()),
                formatCount(rows.get(worstIndex).totals().plannedTrials()),
                campaignCount == 1
                    ? "which is enough"
                    : "so it takes " + formatCount(campaignCount, "such campaign")),
        describeMissingControls(view));
  }

  private static long countCampaigns(List<CampaignRow> rows, Forecast forecast, int index) {
    int plannedCount = rows.get(index).totals().plannedTrials();
    return (forecast.rows().get(index).trialCount() + plannedCount - 1) / plannedCount;
  }

  private static String describeMissingControls(ProfileView view) {
    List<String> faults = view.listFaults(row -> row.lacksRequiredProof() && !row.controlPlanned());
    return faults.isEmpty()
        ? ""
        : "A yes also needs a loss of another profile under %s, and no control runs that; add one (expect: loss), or list the fault in accept_unproven."
            .formatted(String.join(", ", faults));
  }
}
