package org.lossmeter.report.campaign;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.report.CampaignChange;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.comparison.CampaignComparison;
import org.lossmeter.report.comparison.ChangeText;
import org.lossmeter.report.comparison.ComparisonSide;
import org.lossmeter.report.comparison.ProfileComparison;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.rules.campaign.CampaignEvaluator;
import org.lossmeter.rules.campaign.CampaignInput;

/** Describes what differs between the latest two campaigns of a pool. */
public final class CampaignChanges {
  private CampaignChanges() {}

  /**
   * {@code campaigns} are parallel to the assumptions of {@code pool}, which gives {@code views}.
   */
  public static List<CampaignChange> listChanges(
      CampaignInput pool, List<CampaignInfo> campaigns, List<ProfileView> views) {
    int count = pool.assumptions().size();
    if (count < 2) {
      return List.of();
    }
    ComparisonSide previous = createSide(pool, campaigns, count - 2);
    ComparisonSide latest = createSide(pool, campaigns, count - 1);
    List<CampaignChange> changes = new ArrayList<>();
    for (ProfileComparison whole : CampaignComparison.compareProfiles(previous, latest)) {
      String name = whole.findProfileName();
      for (ProfileView view : views) {
        ProfileSummary profile = view.getProfile();
        if (profile.name().equals(name)) {
          (profile.variant() == null
                  ? ChangeText.listSentences(whole)
                  : describeVariant(whole, profile, previous, latest))
              .forEach(text -> changes.add(new CampaignChange(name, profile.variant(), text)));
        }
      }
    }
    return changes;
  }

  /**
   * Compares {@code variant} with itself if both campaigns ran it, or else with what it replaced.
   */
  private static List<String> describeVariant(
      ProfileComparison whole,
      ProfileSummary variant,
      ComparisonSide previous,
      ComparisonSide latest) {
    ComparisonSide before = selectVariant(previous, variant);
    ComparisonSide after = selectVariant(latest, variant);
    if (after.views().isEmpty()) {
      return before.views().isEmpty() || whole.b() != null
          ? List.of()
          : ChangeText.listSentences(ProfileComparison.of(before, after));
    }
    ProfileComparison.Side replaced = whole.a();
    return ChangeText.listSentences(
        ProfileComparison.of(
            before.views().isEmpty() && replaced != null
                ? previous.selectProfile(replaced.profile())
                : before,
            after));
  }

  /** A campaign alone numbers its variants differently from the pool. */
  private static ComparisonSide selectVariant(ComparisonSide side, ProfileSummary variant) {
    Set<String> keys = listMemberKeys(variant);
    return side.selectProfile(variant.name())
        .selectViews(view -> !Collections.disjoint(keys, listMemberKeys(view.getProfile())));
  }

  /** Identifies the attempts of {@code profile}, and its trials without one. */
  private static Set<String> listMemberKeys(ProfileSummary profile) {
    return profile.trials().stream()
        .flatMap(
            trial ->
                trial.attempts().isEmpty()
                    ? Stream.of(trial.campaignId() + "/" + trial.trialId())
                    : trial.attempts().stream().map(AttemptSummary::directory))
        .collect(Collectors.toSet());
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
