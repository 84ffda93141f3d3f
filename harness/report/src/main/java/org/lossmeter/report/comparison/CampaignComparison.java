package org.lossmeter.report.comparison;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.view.ProfileView;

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
    List<ProfileView> viewsA = a.result().describeProfiles();
    List<ProfileView> viewsB = b.result().describeProfiles();
    String selected = a.profile() == null ? b.profile() : a.profile();
    List<ProfileComparison> profiles =
        selected == null
            ? compareProfiles(viewsA, a.result().settings(), viewsB, b.result().settings())
            : List.of(
                ProfileComparison.of(
                    selectProfile(a, viewsA, selected),
                    selectProfile(b, viewsB, Objects.requireNonNullElse(b.profile(), selected))));
    return new CampaignComparison(FORMAT_VERSION, Side.of(a), Side.of(b), profiles);
  }

  /** Pairs profiles by name. If each side has one under test, those two are a pair anyway. */
  public static List<ProfileComparison> compareProfiles(
      List<ProfileView> viewsA,
      Map<String, JsonNode> settingsA,
      List<ProfileView> viewsB,
      Map<String, JsonNode> settingsB) {
    Map<String, String> namesA = new LinkedHashMap<>();
    listNames(viewsB, view -> true).forEach(name -> namesA.put(name, name));
    List<String> testedA = listNames(viewsA, view -> view.getProfile().isUnderTest());
    List<String> testedB = listNames(viewsB, view -> view.getProfile().isUnderTest());
    List<String> allA = listNames(viewsA, view -> true);
    if (testedA.size() == 1
        && testedB.size() == 1
        && !namesA.containsKey(testedA.get(0))
        && !allA.contains(testedB.get(0))) {
      namesA.put(testedB.get(0), testedA.get(0));
    }
    allA.stream()
        .filter(name -> !namesA.containsValue(name))
        .toList()
        .forEach(name -> namesA.put(name, name));
    return namesA.entrySet().stream()
        .map(
            pair ->
                ProfileComparison.of(
                    ProfileSide.of(viewsA, pair.getValue(), settingsA),
                    ProfileSide.of(viewsB, pair.getKey(), settingsB)))
        .toList();
  }

  private static ProfileSide selectProfile(
      Selection selection, List<ProfileView> views, String name) {
    ProfileSide side = ProfileSide.of(views, name, selection.result().settings());
    if (side.variants().isEmpty()) {
      throw new UsageException(
          "%s has no profile '%s'; expected one of %s"
              .formatted(
                  selection.directory(), name, String.join(", ", listNames(views, view -> true))));
    }
    return side;
  }

  private static List<String> listNames(List<ProfileView> views, Predicate<ProfileView> condition) {
    return views.stream()
        .filter(condition)
        .map(view -> view.getProfile().name())
        .distinct()
        .toList();
  }
}
