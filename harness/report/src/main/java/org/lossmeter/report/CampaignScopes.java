package org.lossmeter.report;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.KnownLoss;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;

/**
 * Derives which campaigns an answer covers from their seals and their lists of earlier campaigns.
 */
final class CampaignScopes {
  private CampaignScopes() {}

  static CampaignScope findScope(List<CampaignInfo> campaigns, List<TrialSummary> trials) {
    Map<String, List<TrialSummary>> trialsById = Lists.groupBy(trials, TrialSummary::campaignId);
    Set<String> includedIds = new LinkedHashSet<>();
    List<String> unsealedIds = new ArrayList<>();
    for (CampaignInfo campaign : campaigns) {
      includedIds.add(campaign.campaignId());
      campaign.seals().forEach(seal -> includedIds.add(seal.campaignId()));
      if (!isSealed(campaign, trialsById.getOrDefault(campaign.campaignId(), List.of()))) {
        unsealedIds.add(CampaignSeal.formatNextId(campaign.campaignId(), campaign.seals()));
        includedIds.addAll(unsealedIds);
      }
    }
    List<EarlierCampaign> earlier =
        campaigns.stream().flatMap(campaign -> campaign.earlierCampaigns().stream()).toList();
    List<EarlierCampaign> absent =
        earlier.stream()
            .filter(campaign -> !includedIds.contains(campaign.campaignId()))
            .filter(campaign -> !campaign.collected() || !campaign.unresolved().isEmpty())
            .toList();
    List<String> missingIds =
        listIds(absent.stream().filter(campaign -> !campaign.collected() && !campaign.excluded()));
    List<String> countedIds = listIds(absent.stream().filter(campaign -> !campaign.excluded()));
    return new CampaignScope(
        List.copyOf(includedIds),
        unsealedIds,
        missingIds,
        listIds(absent.stream().filter(campaign -> !countedIds.contains(campaign.campaignId()))),
        listOmittedLosses(earlier, trialsById),
        absent.stream()
            .filter(campaign -> !campaign.excluded() || !countedIds.contains(campaign.campaignId()))
            .flatMap(campaign -> campaign.unresolved().stream())
            .distinct()
            .toList());
  }

  /** Attempts that no seal covers belong to an open follow-up, whatever the campaign states. */
  private static boolean isSealed(CampaignInfo campaign, List<TrialSummary> trials) {
    if (campaign.open() || trials.stream().anyMatch(TrialSummary::pending)) {
      return false;
    }
    String digest = CampaignSeal.computeDigest(TrialSummary.listAttempts(trials));
    return campaign.planDigest() == null
        || campaign.seals().stream().anyMatch(seal -> seal.digest().equals(digest));
  }

  /**
   * Returns each profile's largest known losses, unless the pool's copy of its campaign has as
   * many.
   */
  private static List<KnownLoss> listOmittedLosses(
      List<EarlierCampaign> earlier, Map<String, List<TrialSummary>> trialsById) {
    List<KnownLoss> omitted = new ArrayList<>();
    Lists.groupBy(earlier, campaign -> CampaignSeal.parseFirstId(campaign.campaignId()))
        .forEach(
            (firstId, copies) ->
                Lists.groupBy(
                        EarlierCampaign.selectLargestLosses(copies),
                        loss -> loss.fingerprint().profile())
                    .forEach(
                        (profile, losses) -> {
                          if (!hasLosses(
                              trialsById.getOrDefault(firstId, List.of()), profile, losses)) {
                            omitted.addAll(losses);
                          }
                        }));
    return omitted;
  }

  private static boolean hasLosses(
      List<TrialSummary> trials, String profile, List<KnownLoss> losses) {
    List<AttemptSummary> losing =
        trials.stream()
            .filter(trial -> trial.profile().equals(profile))
            .flatMap(trial -> trial.attempts().stream())
            .filter(AttemptRules::hasMissingAck)
            .toList();
    return !losing.isEmpty()
        && losing.stream().mapToLong(attempt -> ProfileView.sumLossBounds(attempt).lower()).sum()
            >= EarlierCampaign.countLost(losses);
  }

  private static List<String> listIds(Stream<EarlierCampaign> campaigns) {
    return campaigns.map(EarlierCampaign::campaignId).distinct().sorted().toList();
  }
}
