package org.lossmeter.report.campaign;

import java.util.List;
import org.lossmeter.report.CampaignChange;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.comparison.CampaignComparison;
import org.lossmeter.report.comparison.ChangeText;
import org.lossmeter.report.comparison.ComparisonSide;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.rules.campaign.CampaignEvaluator;
import org.lossmeter.rules.campaign.CampaignInput;

/** Describes what differs between the latest two campaigns of a pool. */
public final class CampaignChanges {
  private CampaignChanges() {}

  /** {@code campaigns} are parallel to the assumptions of {@code pool}. */
  public static List<CampaignChange> listChanges(CampaignInput pool, List<CampaignInfo> campaigns) {
    int count = pool.assumptions().size();
    if (count < 2) {
      return List.of();
    }
    return CampaignComparison.compareProfiles(
            createSide(pool, campaigns, count - 2), createSide(pool, campaigns, count - 1))
        .stream()
        .flatMap(
            profile ->
                ChangeText.listSentences(profile).stream()
                    .map(sentence -> new CampaignChange(profile.findProfileName(), sentence)))
        .toList();
  }

  /** Returns the profiles of one campaign alone. */
  private static ComparisonSide createSide(
      CampaignInput pool, List<CampaignInfo> campaigns, int campaignIndex) {
    CampaignInput campaign = pool.selectCampaign(pool.assumptions().get(campaignIndex));
    return new ComparisonSide(
        ProfileView.createViews(campaign, CampaignEvaluator.evaluateCampaign(campaign)),
        pool.settingsByDigest(),
        campaigns.get(campaignIndex).untilAnswer());
  }
}
