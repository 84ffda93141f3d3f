package org.lossmeter.report;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import org.lossmeter.common.Lists;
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
    return new EarlierCampaign(
        latest.campaignId,
        latest.collected,
        excluded || update.excluded,
        stale || !update.collected ? selectLargestLosses(List.of(update, this)) : update.losses);
  }

  public EarlierCampaign filterLosses(Predicate<KnownLoss> predicate) {
    return new EarlierCampaign(
        campaignId, collected, excluded, losses.stream().filter(predicate).toList());
  }

  public boolean mayWithholdYes() {
    return !collected || !losses.isEmpty();
  }

  /**
   * Returns each profile's losses from the first of one campaign's {@code copies} that has the
   * most. Across profiles, a control's count could hide the loss of another profile.
   */
  static List<KnownLoss> selectLargestLosses(List<EarlierCampaign> copies) {
    Map<String, List<KnownLoss>> largest = new TreeMap<>();
    for (EarlierCampaign copy : copies) {
      Lists.groupBy(copy.losses, loss -> loss.fingerprint().profile())
          .forEach(
              (profile, losses) ->
                  largest.merge(
                      profile,
                      losses,
                      BinaryOperator.maxBy(Comparator.comparingLong(EarlierCampaign::countLost))));
    }
    return largest.values().stream().flatMap(List::stream).toList();
  }

  static long countLost(List<KnownLoss> losses) {
    return losses.stream().mapToLong(KnownLoss::lostCount).sum();
  }
}
