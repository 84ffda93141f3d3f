package org.lossmeter.rules.campaign;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.TrialSummary;

/**
 * Everything that the result of a campaign, or of a pool of campaigns, depends on.
 *
 * @param trials with each attempt once; see {@link Pooling#mergeCopies}
 * @param settingsByDigest the resolved trial settings without the seed
 * @param presetFaults the fault types whose steps follow from the other settings
 * @param assumptions those of each campaign that {@code trials} names, oldest first
 * @param targetBound the highest loss probability bound that a yes allows, for each fault
 */
public record CampaignInput(
    List<TrialSummary> trials,
    Map<String, JsonNode> settingsByDigest,
    Set<String> presetFaults,
    List<Assumptions> assumptions,
    CampaignScope scope,
    double targetBound) {

  /**
   * What one campaign's file lets its answers assume.
   *
   * @param correlation the highest correlation between the rounds of one trial
   * @param acceptUnproven the fault types that need no proof
   */
  public record Assumptions(String campaignId, double correlation, List<String> acceptUnproven) {}

  /** Returns the input of {@code campaign} alone. */
  public CampaignInput selectCampaign(Assumptions campaign) {
    return new CampaignInput(
        trials.stream().filter(trial -> trial.campaignId().equals(campaign.campaignId())).toList(),
        settingsByDigest,
        presetFaults,
        List.of(campaign),
        CampaignScope.of(List.of(campaign.campaignId()), List.of()),
        targetBound);
  }
}
