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
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.Fingerprint;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Fingerprints;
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
  private final Set<String> requestedExclusions = new HashSet<>();
  private final List<EarlierCampaign> knownCampaigns = new ArrayList<>();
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
   * Adds what a manifest states. The report lists it unless it concerns other systems, or the added
   * campaigns already show it.
   */
  public void addKnownCampaign(EarlierCampaign campaign) {
    knownCampaigns.add(campaign);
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
    requestedExclusions.add(campaignId);
  }

  /**
   * Pools the campaigns that are not excluded.
   *
   * @throws UsageException if every campaign is excluded
   */
  public CampaignReport buildReport(double targetBound) {
    List<TrialSummary> merged = Pooling.mergeCopies(trials);
    List<CampaignInfo> included = applyExclusions(listRetainedIds(merged));
    return new CampaignReport(
        evaluateCampaigns(addKnownFindings(included, merged), merged, targetBound), baseDirectory);
  }

  /** Returns whether the report omits the added campaign {@code firstId}, unless it has a loss. */
  public boolean isExcluded(String firstId) {
    return listExcludedIds().contains(firstId);
  }

  /** The exclusion of a follow-up that no added copy has leaves the campaigns before it. */
  private Set<String> listExcludedIds() {
    return requestedExclusions.stream()
        .filter(
            campaignId -> {
              CampaignInfo added = campaigns.get(CampaignSeal.parseFirstId(campaignId));
              return added == null
                  || added.open()
                  || CampaignSeal.parseNumber(campaignId) <= Math.max(1, added.seals().size());
            })
        .map(CampaignSeal::parseFirstId)
        .collect(Collectors.toSet());
  }

  /** Returns {@code included}, whose last campaign also lists the relevant known campaigns. */
  private List<CampaignInfo> addKnownFindings(
      List<CampaignInfo> included, List<TrialSummary> merged) {
    Set<String> ids = included.stream().map(CampaignInfo::campaignId).collect(Collectors.toSet());
    List<TrialSummary> includedTrials =
        merged.stream().filter(trial -> ids.contains(trial.campaignId())).toList();
    Set<Fingerprint> tested = listTestedFingerprints(includedTrials);
    CampaignScope scope = CampaignScopes.findScope(included, includedTrials);
    // An exclusion that a campaign's own command stated also holds for its reports.
    Set<String> exclusions = new HashSet<>(requestedExclusions);
    exclusions.addAll(scope.excludedIds());
    List<EarlierCampaign> additions =
        knownCampaigns.stream()
            .map(
                known ->
                    known
                        .filterFindings(
                            other ->
                                tested.stream().anyMatch(own -> Fingerprints.mayMatch(own, other)))
                        .applyExclusions(exclusions))
            .filter(EarlierCampaign::mayWithholdYes)
            .distinct()
            .filter(
                known ->
                    !CampaignScopes.findScope(
                            appendEarlier(included, List.of(known)), includedTrials)
                        .equals(scope))
            .toList();
    return appendEarlier(included, additions);
  }

  private Set<Fingerprint> listTestedFingerprints(List<TrialSummary> includedTrials) {
    return includedTrials.stream()
        .filter(trial -> trial.expectation() == Expectation.ZERO_LOSS)
        .flatMap(
            trial ->
                trial.attempts().stream()
                    .map(
                        attempt ->
                            Fingerprints.ofAttempt(
                                trial,
                                Objects.requireNonNull(
                                    settingsByDigest.get(trial.settingsDigest())),
                                attempt)))
        .collect(Collectors.toSet());
  }

  /** Returns {@code included}, whose last campaign also lists {@code additions}. */
  private static List<CampaignInfo> appendEarlier(
      List<CampaignInfo> included, List<EarlierCampaign> additions) {
    List<CampaignInfo> extended = new ArrayList<>(included);
    CampaignInfo last = extended.remove(extended.size() - 1);
    extended.add(
        last.withEarlierCampaigns(
            Stream.concat(last.earlierCampaigns().stream(), additions.stream()).toList()));
    return extended;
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
    Set<String> excludedIds = listExcludedIds();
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
      if (isExcluded(campaignId) && !retainedIds.contains(campaignId)) {
        inherited.add(EarlierCampaign.createUncollected(campaignId));
        inherited.addAll(campaign.earlierCampaigns());
      } else {
        included.add(campaign);
      }
    }
    if (included.isEmpty()) {
      throw new UsageException("--exclude names every campaign of the report");
    }
    return appendEarlier(included, inherited).stream()
        .map(
            campaign ->
                campaign.withEarlierCampaigns(
                    campaign.earlierCampaigns().stream()
                        .map(earlier -> earlier.applyExclusions(requestedExclusions))
                        .toList()))
        .toList();
  }

  private AttemptSummary rebaseAttempt(Path campaignDirectory, AttemptSummary attempt) {
    return attempt.withDirectory(
        AttemptReader.relativizePath(
            baseDirectory, campaignDirectory.resolve(attempt.directory())));
  }
}
