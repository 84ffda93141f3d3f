package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.lossmeter.common.Lists;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Forecast;
import org.lossmeter.result.TrialSummary;

/** Says before a campaign runs whether its trials can give a yes. */
public final class PlanForecast {
  private PlanForecast() {}

  /** Returns the lines for each profile under test of {@code planned}, which has no attempt. */
  public static List<String> formatLines(CampaignResult planned) {
    List<String> lines = new ArrayList<>();
    for (ProfileView view : planned.describeProfiles()) {
      if (view.getProfile().isUnderTest()) {
        String obstacles =
            view.findForecast().isEmpty()
                ? new ObstacleText(view).describeObstacles()
                : Phrases.joinSentences(
                    describeEmptyFaults(view, planned), describeMatchingControls(view, planned));
        lines.add(
            "Profile "
                + view.getName()
                + ": "
                + view.findForecast()
                    .filter(forecast -> obstacles.isEmpty())
                    .map(forecast -> describeNeed(view, forecast))
                    .orElse("it can never get a yes. " + obstacles));
      }
    }
    return lines.stream().map(Phrases::replaceUnprintable).toList();
  }

  private static String describeEmptyFaults(ProfileView view, CampaignResult planned) {
    List<String> faults =
        view.listFaults(
            row ->
                RecordedSettings.findSettings(row, planned.settings())
                    .at("/fault/steps")
                    .isEmpty());
    return faults.isEmpty()
        ? ""
        : "The fault %s has no steps, so none of its rounds is conclusive; remove it from the profile."
            .formatted(String.join(", ", faults));
  }

  /** Such a control must lose writes to pass, and that loss counts against the profile. */
  private static String describeMatchingControls(ProfileView view, CampaignResult planned) {
    Set<JsonNode> systems = listSystems(view.getProfile().trials(), planned);
    List<String> controls =
        Lists.groupBy(planned.trials(), TrialSummary::profile).entrySet().stream()
            .filter(entry -> entry.getValue().get(0).expectation() == Expectation.LOSS)
            .filter(entry -> !Collections.disjoint(systems, listSystems(entry.getValue(), planned)))
            .map(Map.Entry::getKey)
            .sorted()
            .toList();
    return controls.isEmpty()
        ? ""
        : "The control %s runs the same system, so the loss that it needs counts against this profile; give it other server or failover settings."
            .formatted(String.join(", ", controls));
  }

  /** Returns the settings of {@code trials} without those that no fingerprint depends on. */
  private static Set<JsonNode> listSystems(List<TrialSummary> trials, CampaignResult planned) {
    Set<JsonNode> systems = new HashSet<>();
    for (String digest : trials.stream().map(TrialSummary::settingsDigest).distinct().toList()) {
      ObjectNode system = Objects.requireNonNull(planned.settings().get(digest)).deepCopy();
      system.retain("database", "replication", "failover", "load");
      system.withObjectProperty("database").remove("log_retention_bytes");
      system.withObjectProperty("failover").remove(List.of("deadline", "settle_time"));
      system
          .withObjectProperty("load")
          .retain("on_timeout", "retries", "wait_for_fsync", "sql", "application");
      systems.add(system);
    }
    return systems;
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
