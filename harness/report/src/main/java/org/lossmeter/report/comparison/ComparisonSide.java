package org.lossmeter.report.comparison;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.settings.reader.FaultReader;

/**
 * One side of a comparison: profiles of one campaign.
 *
 * @param views after {@link #selectProfile}, that profile's variants; empty if the campaign lacks
 *     it
 */
public record ComparisonSide(
    List<ProfileView> views, Map<String, JsonNode> settingsByDigest, boolean untilAnswer) {
  static ComparisonSide of(CampaignResult result) {
    return new ComparisonSide(
        result.describeProfiles(), result.settings(), result.campaigns().get(0).untilAnswer());
  }

  public ComparisonSide selectProfile(String name) {
    return selectViews(view -> view.getProfile().name().equals(name));
  }

  public ComparisonSide selectViews(Predicate<ProfileView> condition) {
    return new ComparisonSide(
        views.stream().filter(condition).toList(), settingsByDigest, untilAnswer);
  }

  List<String> listNames(Predicate<ProfileView> condition) {
    return views.stream()
        .filter(condition)
        .map(view -> view.getProfile().name())
        .distinct()
        .toList();
  }

  /** Returns the first row of each fault. A fault has several only if its servers differ. */
  List<CampaignRow> listFaults() {
    return Lists.groupBy(
            views.stream().flatMap(view -> view.getProfile().rows().stream()).toList(),
            Phrases::describeFault)
        .values()
        .stream()
        .map(rows -> rows.get(0))
        .toList();
  }

  /** Omits a preset's steps and the servers' sizes, which follow from other settings. */
  Map<String, String> readSettings(CampaignRow row) {
    Map<String, String> values =
        RecordedSettings.flattenEffectiveSettings(
            RecordedSettings.findSettings(row, settingsByDigest));
    values.keySet().removeIf(name -> name.startsWith("database.sizes."));
    if (FaultReader.isPreset(row.fault())) {
      values.remove("fault.steps");
    }
    return values;
  }

  List<TrialSummary> listTrials() {
    return views.stream().flatMap(view -> view.getProfile().trials().stream()).toList();
  }

  /** Returns the trials of all rows with the label of {@code fault}; empty if it is null. */
  List<TrialSummary> listTrials(@Nullable CampaignRow fault) {
    if (fault == null) {
      return List.of();
    }
    String faultLabel = Phrases.describeFault(fault);
    return views.stream()
        .flatMap(
            view ->
                view.getProfile().rows().stream()
                    .filter(row -> Phrases.describeFault(row).equals(faultLabel))
                    .flatMap(row -> view.listTrials(row).stream()))
        .toList();
  }

  double findCorrelation() {
    return views.stream().mapToDouble(view -> view.getProfile().correlation()).max().orElse(0);
  }
}
