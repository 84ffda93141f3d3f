package org.lossmeter.report.comparison;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;

/** The result of {@code compare}, and its JSON format. */
public record CampaignComparison(
    int formatVersion, Side a, Side b, List<ProfileComparison> profiles) {
  public static final int FORMAT_VERSION = 1;

  /**
   * One argument of {@code compare}.
   *
   * @param profile null to select every profile
   */
  public record Selection(Path directory, @Nullable String profile, CampaignResult result) {}

  /** Describes one of the two campaigns. */
  public record Side(
      String directory, String campaignId, String startedAt, boolean sealed, double targetBound) {
    static Side of(Selection selection) {
      CampaignResult result = selection.result();
      CampaignInfo campaign = result.campaigns().get(0);
      return new Side(
          selection.directory().toString(),
          campaign.campaignId(),
          campaign.startedAt(),
          result.scope().unsealedIds().isEmpty(),
          result.targetBound());
    }
  }

  /**
   * A profile that only one selection names is selected on both sides.
   *
   * @throws UsageException if a campaign lacks the selected profile
   */
  public static CampaignComparison of(Selection a, Selection b) {
    String selected = a.profile() == null ? b.profile() : a.profile();
    List<ProfileComparison> profiles =
        selected == null
            ? compareProfiles(ComparisonSide.of(a.result()), ComparisonSide.of(b.result()))
            : List.of(
                ProfileComparison.of(
                    selectProfile(a, selected),
                    selectProfile(b, Objects.requireNonNullElse(b.profile(), selected))));
    return new CampaignComparison(FORMAT_VERSION, Side.of(a), Side.of(b), profiles);
  }

  /** Pairs profiles by name. If each side has one under test, those two are a pair anyway. */
  public static List<ProfileComparison> compareProfiles(ComparisonSide a, ComparisonSide b) {
    Map<String, String> namesAByB = new LinkedHashMap<>();
    b.listNames(view -> true).forEach(name -> namesAByB.put(name, name));
    List<String> testedA = a.listNames(view -> view.getProfile().isUnderTest());
    List<String> testedB = b.listNames(view -> view.getProfile().isUnderTest());
    List<String> allA = a.listNames(view -> true);
    if (testedA.size() == 1
        && testedB.size() == 1
        && !namesAByB.containsKey(testedA.get(0))
        && !allA.contains(testedB.get(0))) {
      namesAByB.put(testedB.get(0), testedA.get(0));
    }
    allA.stream()
        .filter(name -> !namesAByB.containsValue(name))
        .toList()
        .forEach(name -> namesAByB.put(name, name));
    return namesAByB.entrySet().stream()
        .map(
            pair ->
                ProfileComparison.of(
                    a.selectProfile(pair.getValue()), b.selectProfile(pair.getKey())))
        .toList();
  }

  private static ComparisonSide selectProfile(Selection selection, String name) {
    ComparisonSide campaign = ComparisonSide.of(selection.result());
    ComparisonSide profile = campaign.selectProfile(name);
    if (profile.views().isEmpty()) {
      throw new UsageException(
          "%s has no profile '%s'; expected one of %s"
              .formatted(
                  selection.directory(),
                  name,
                  String.join(", ", campaign.listNames(view -> true))));
    }
    return profile;
  }
}
