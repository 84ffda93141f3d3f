package org.lossmeter.report.campaign;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Verdict;

/** The conclusion of a campaign, which names the database and settings that it is about. */
public final class Headline {
  private Headline() {}

  /** {@code tested} holds the profiles under test, and {@code totals} covers all profiles. */
  public static String format(Verdict verdict, List<ProfileView> tested, CampaignTotals totals) {
    String conclusion = describeVerdict(verdict, tested);
    return totals.uncountedFaults() == 0
        ? conclusion
        : conclusion
            + " "
            + Numbers.formatCount(totals.uncountedFaults(), "injected fault")
            + " went uncounted.";
  }

  private static String describeVerdict(Verdict verdict, List<ProfileView> tested) {
    if (tested.isEmpty()) {
      return "No profile is under test, so this campaign supports no promise.";
    }
    List<CampaignTotals> totals = tested.stream().map(view -> view.getProfile().totals()).toList();
    return switch (verdict) {
      case LOSS ->
          joinProfiles(
              tested.stream().filter(view -> view.getProfile().totals().countWithLoss() > 0),
              "Acknowledged writes were lost by ");
      case ZERO_LOSS ->
          joinProfiles(
              tested.stream(),
              "No acknowledged write was lost in "
                  + Phrases.describeSamples(
                      totals.stream().mapToInt(CampaignTotals::failovers).sum(),
                      totals.stream().mapToInt(CampaignTotals::recoveries).sum())
                  + " of ");
      case INCONCLUSIVE, INVALID ->
          joinProfiles(tested.stream(), "The evidence does not support zero loss for ");
    };
  }

  private static String joinProfiles(Stream<ProfileView> views, String prefix) {
    return views
        .map(view -> "profile " + view.getName() + " (" + view.describeDatabase() + ")")
        .collect(Collectors.joining(" and ", prefix, "."));
  }
}
