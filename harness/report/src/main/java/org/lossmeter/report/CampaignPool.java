package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.common.UsageException;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.Pooling;

/**
 * Collects campaigns for one report. A campaign may be added twice, or as both a partial and a
 * finished copy. Not thread-safe.
 */
public final class CampaignPool {
  private final Path baseDirectory;
  private final Map<String, JsonNode> settingsByDigest = new HashMap<>();
  private final List<TrialSummary> trials = new ArrayList<>();
  private final Map<String, CampaignInfo> campaigns = new HashMap<>();
  private final Set<String> excludedIds = new HashSet<>();
  private boolean allTrialsPending;

  /** The pooled report refers to attempts by paths relative to {@code baseDirectory}. */
  public CampaignPool(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Adds the campaign that was read from {@code campaignDirectory}. */
  public void addCampaign(Path campaignDirectory, CampaignResult result) {
    result
        .campaigns()
        .forEach(
            campaign -> campaigns.merge(campaign.campaignId(), campaign, CampaignInfo::mergeWith));
    settingsByDigest.putAll(result.settings());
    for (TrialSummary trial : result.trials()) {
      trials.add(
          trial.withAttempts(
              trial.attempts().stream()
                  .map(attempt -> rebaseAttempt(campaignDirectory, attempt))
                  .toList()));
    }
  }

  /**
   * Stands for a campaign whose trials are unknown: it may be the rebuild of any profile's loss.
   */
  public void markAllTrialsPending() {
    allTrialsPending = true;
  }

  /**
   * Lets the report give a yes without the campaign {@code campaignId}. If that was added, the
   * report omits its attempts, unless one under test lacks an acknowledged write.
   */
  public void excludeCampaign(String campaignId) {
    excludedIds.add(CampaignSeal.parseFirstId(campaignId));
  }

  /**
   * Pools the campaigns that are not excluded.
   *
   * @throws UsageException if every campaign is excluded
   */
  public CampaignReport buildReport(double targetBound) {
    List<TrialSummary> merged = Pooling.mergeCopies(trials);
    List<CampaignInfo> ordered = applyExclusions(Lists.groupBy(merged, TrialSummary::campaignId));
    List<String> ids = ordered.stream().map(CampaignInfo::campaignId).toList();
    List<TrialSummary> included =
        merged.stream()
            .filter(trial -> ids.contains(trial.campaignId()))
            .map(trial -> allTrialsPending ? trial.withPending(true) : trial)
            .sorted(Comparator.comparingInt(trial -> ids.indexOf(trial.campaignId())))
            .toList();
    return new CampaignReport(
        CampaignResult.of(ordered, settingsByDigest, included, targetBound), baseDirectory);
  }

  /**
   * Returns the campaigns that stay, oldest first. The last one lists those that do not, and what
   * they knew.
   */
  private List<CampaignInfo> applyExclusions(Map<String, List<TrialSummary>> trialsById) {
    List<CampaignInfo> ordered =
        campaigns.values().stream()
            .sorted(
                Comparator.comparing((CampaignInfo campaign) -> Instant.parse(campaign.startedAt()))
                    .thenComparing(CampaignInfo::campaignId))
            .toList();
    List<CampaignInfo> included = new ArrayList<>();
    List<EarlierCampaign> inherited = new ArrayList<>();
    for (CampaignInfo campaign : ordered) {
      String campaignId = campaign.campaignId();
      if (excludedIds.contains(campaignId)
          && CampaignScopes.listLosingAttempts(trialsById.getOrDefault(campaignId, List.of()))
              .isEmpty()) {
        inherited.add(
            new EarlierCampaign(
                campaignId, /* collected= */ false, /* excluded= */ true, List.of()));
        inherited.addAll(campaign.earlierCampaigns());
      } else {
        included.add(campaign);
      }
    }
    if (included.isEmpty()) {
      throw new UsageException("--exclude names every campaign of the report");
    }
    CampaignInfo last = included.remove(included.size() - 1);
    included.add(
        last.withEarlierCampaigns(
            Stream.concat(last.earlierCampaigns().stream(), inherited.stream()).toList()));
    return included.stream()
        .map(
            campaign ->
                campaign.withEarlierCampaigns(
                    campaign.earlierCampaigns().stream()
                        .map(earlier -> earlier.applyExclusions(excludedIds))
                        .toList()))
        .toList();
  }

  private AttemptSummary rebaseAttempt(Path campaignDirectory, AttemptSummary attempt) {
    return attempt.withDirectory(
        AttemptReader.relativizePath(
            baseDirectory, campaignDirectory.resolve(attempt.directory())));
  }
}
