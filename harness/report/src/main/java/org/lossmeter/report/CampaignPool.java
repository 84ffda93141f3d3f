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
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;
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
   * report omits its attempts, unless one under test lacks an acknowledged write, or one of a
   * control does on a system that may be that of a profile under test.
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
    return new CampaignReport(
        evaluateCampaigns(applyExclusions(listRetainedIds(merged)), merged, targetBound),
        baseDirectory);
  }

  private CampaignResult evaluateCampaigns(
      List<CampaignInfo> ordered, List<TrialSummary> merged, double targetBound) {
    List<String> ids = ordered.stream().map(CampaignInfo::campaignId).toList();
    List<TrialSummary> included =
        merged.stream()
            .filter(trial -> ids.contains(trial.campaignId()))
            .map(trial -> allTrialsPending ? trial.withPending(true) : trial)
            .sorted(Comparator.comparingInt(trial -> ids.indexOf(trial.campaignId())))
            .toList();
    return CampaignResult.of(ordered, settingsByDigest, included, targetBound);
  }

  /** Returns the campaigns with a loss that an exclusion must not remove. */
  private Set<String> listRetainedIds(List<TrialSummary> merged) {
    if (excludedIds.isEmpty()) {
      return Set.of();
    }
    List<ProfileSummary> profiles =
        evaluateCampaigns(listCampaigns(), merged, Answer.DEFAULT_TARGET)
            .describeProfiles()
            .stream()
            .map(ProfileView::getProfile)
            .toList();
    Set<ProfileSummary.Reference> blockers =
        profiles.stream()
            .filter(
                profile -> !excludedIds.containsAll(TrialSummary.listCampaignIds(profile.trials())))
            .flatMap(profile -> profile.blockingProfiles().stream())
            .collect(Collectors.toSet());
    return TrialSummary.listCampaignIds(
        profiles.stream()
            .filter(
                profile ->
                    profile.isUnderTest()
                        || blockers.contains(
                            new ProfileSummary.Reference(profile.name(), profile.variant())))
            .flatMap(profile -> profile.trials().stream())
            .filter(trial -> trial.attempts().stream().anyMatch(AttemptRules::hasMissingAck))
            .toList());
  }

  /** Returns all added campaigns, oldest first. */
  private List<CampaignInfo> listCampaigns() {
    return campaigns.values().stream()
        .sorted(
            Comparator.comparing((CampaignInfo campaign) -> Instant.parse(campaign.startedAt()))
                .thenComparing(CampaignInfo::campaignId))
        .toList();
  }

  /**
   * Returns the campaigns that stay, oldest first. The last one lists those that do not, and what
   * they knew.
   */
  private List<CampaignInfo> applyExclusions(Set<String> retainedIds) {
    List<CampaignInfo> included = new ArrayList<>();
    List<EarlierCampaign> inherited = new ArrayList<>();
    for (CampaignInfo campaign : listCampaigns()) {
      String campaignId = campaign.campaignId();
      if (excludedIds.contains(campaignId) && !retainedIds.contains(campaignId)) {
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
