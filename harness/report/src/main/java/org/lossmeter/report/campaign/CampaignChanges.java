package org.lossmeter.report.campaign;

import java.util.List;
import org.lossmeter.report.CampaignChange;
import org.lossmeter.report.comparison.CampaignComparison;
import org.lossmeter.report.comparison.ChangeText;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.rules.campaign.CampaignEvaluator;
import org.lossmeter.rules.campaign.CampaignInput;

/** Describes what differs between the latest two campaigns of a pool. */
public final class CampaignChanges {
  private CampaignChanges() {}

  public static List<CampaignChange> listChanges(CampaignInput pool) {
    int count = pool.assumptions().size();
    if (count < 2) {
      return List.of();
    }
    return CampaignComparison.compareProfiles(
            createViews(pool, count - 2),
            pool.settingsByDigest(),
            createViews(pool, count - 1),
            pool.settingsByDigest())
        .stream()
        .flatMap(
            profile ->
                ChangeText.listSentences(profile).stream()
                    .map(sentence -> new CampaignChange(profile.findProfileName(), sentence)))
        .toList();
  }

  /** Returns the profiles of one campaign alone. */
  private static List<ProfileView> createViews(CampaignInput pool, int campaignIndex) {
    CampaignInput campaign = pool.selectCampaign(pool.assumptions().get(campaignIndex));
    return ProfileView.createViews(campaign, CampaignEvaluator.evaluateCampaign(campaign));
  }
}
