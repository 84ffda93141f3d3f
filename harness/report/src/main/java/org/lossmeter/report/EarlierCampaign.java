package org.lossmeter.report;

import java.util.Collection;
import java.util.List;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.KnownLoss;

/**
 * Another campaign that the agents knew as unsealed, uncollected or losing.
 *
 * @param collected whether it was sealed, and the agents held no finding that it lacked
 * @param excluded whether the user named it in {@code --exclude}
 */
public record EarlierCampaign(
    String campaignId, boolean collected, boolean excluded, List<KnownLoss> losses) {
  public EarlierCampaign {
    losses = List.copyOf(losses);
  }

  /** A campaign and its follow-ups are excluded together. */
  public EarlierCampaign applyExclusions(Collection<String> excludedIds) {
    return new EarlierCampaign(
        campaignId,
        collected,
        excluded
            || excludedIds.stream()
                .map(CampaignSeal::parseFirstId)
                .anyMatch(CampaignSeal.parseFirstId(campaignId)::equals),
        losses);
  }

  /** Returns {@code update}, except where it knows of fewer follow-ups or lost writes. */
  public EarlierCampaign mergeWith(EarlierCampaign update) {
    boolean stale =
        CampaignSeal.parseNumber(update.campaignId) < CampaignSeal.parseNumber(campaignId);
    EarlierCampaign latest = stale ? this : update;
    // Only a sealed campaign can have withdrawn a loss.
    boolean lossOmitted =
        (stale || !update.collected)
            && (update.countLost() < countLost() || update.losses.isEmpty());
    return new EarlierCampaign(
        latest.campaignId,
        latest.collected,
        excluded || update.excluded,
        lossOmitted ? losses : update.losses);
  }

  long countLost() {
    return losses.stream().mapToLong(KnownLoss::lostCount).sum();
  }
}
