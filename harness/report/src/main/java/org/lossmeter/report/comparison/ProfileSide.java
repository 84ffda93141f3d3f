package org.lossmeter.report.comparison;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Lists;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.TrialSummary;

/**
 * One side of a comparison: a profile of one campaign.
 *
 * @param variants empty if the campaign lacks the profile
 */
public record ProfileSide(List<ProfileView> variants, Map<String, JsonNode> settingsByDigest) {
  public static ProfileSide of(
      List<ProfileView> views, String name, Map<String, JsonNode> settingsByDigest) {
    return new ProfileSide(
        views.stream().filter(view -> view.getProfile().name().equals(name)).toList(),
        settingsByDigest);
  }

  /** Returns the rows by their fault's label. A fault has several only if its servers differ. */
  Map<String, List<CampaignRow>> indexRows() {
    return Lists.groupBy(
        variants.stream().flatMap(view -> view.getProfile().rows().stream()).toList(),
        Phrases::describeFault);
  }

  List<TrialSummary> listTrials() {
    return variants.stream().flatMap(view -> view.getProfile().trials().stream()).toList();
  }

  List<TrialSummary> listTrials(String faultLabel) {
    return variants.stream()
        .flatMap(
            view ->
                view.getProfile().rows().stream()
                    .filter(row -> Phrases.describeFault(row).equals(faultLabel))
                    .flatMap(row -> view.listTrials(row).stream()))
        .toList();
  }

  double findCorrelation() {
    return variants.stream().mapToDouble(view -> view.getProfile().correlation()).max().orElse(0);
  }
}
