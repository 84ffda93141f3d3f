package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.lossmeter.common.Lists;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifest.Finding;
import org.lossmeter.control.CampaignManifest.Version;
import org.lossmeter.coordinator.attempt.AttemptInspection;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.StoredAttempt;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.EarlierCampaign;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;

/**
 * The other campaigns that stand between a campaign and a yes: those with a loss or an unresolved
 * round that its agents or the state directory know of, and those that are unsealed or uncollected
 * on its agents. Confined to the scheduler's thread.
 */
final class EarlierCampaigns {
  private final CampaignContext context;
  private final TrialQueue queue;

  /** By the ID of the first campaign of each directory. */
  private final Map<String, EarlierCampaign> campaigns = new TreeMap<>();

  /** The keys of {@code campaigns} that only the state directory knows. */
  private final Set<String> foreignIds = new HashSet<>();

  EarlierCampaigns(CampaignContext context, TrialQueue queue) {
    this.context = context;
    this.queue = queue;
  }

  /** Reads what an earlier run has published, which stays until the agents show something else. */
  void loadCampaigns() throws IOException {
    if (Files.exists(context.directory().resolve(CampaignFiles.CAMPAIGN_JSON))) {
      CampaignFiles.read(context.directory()).campaigns().stream()
          .flatMap(campaign -> campaign.earlierCampaigns().stream())
          .forEach(
              campaign ->
                  campaigns.put(CampaignSeal.parseFirstId(campaign.campaignId()), campaign));
    }
    updateCampaigns();
    for (EarlierCampaign campaign : listCampaigns()) {
      if (!campaign.collected() && !campaign.excluded()) {
        context.logLine(
            "Campaign %s is unsealed or uncollected, or its manifest is damaged, which withholds a yes. Continue it with --id %s, or name it in --exclude."
                .formatted(
                    campaign.campaignId(), CampaignSeal.parseFirstId(campaign.campaignId())));
      }
    }
  }

  /**
   * Most campaigns have a losing control, and the state directory spans all of an account's
   * systems, so those findings are omitted unless they may concern this campaign.
   */
  List<EarlierCampaign> listCampaigns() {
    return campaigns.entrySet().stream()
        .map(
            entry ->
                foreignIds.contains(entry.getKey())
                    ? entry.getValue().filterFindings(queue::mayHaveTested)
                    : entry
                        .getValue()
                        .filterLosses(
                            loss -> !loss.control() || queue.mayHaveTested(loss.fingerprint())))
        .filter(EarlierCampaign::mayWithholdYes)
        .map(campaign -> campaign.applyExclusions(context.excludedIds()))
        .toList();
  }

  /** Asks the agents and the state directory. The agent without an inventory knows no campaign. */
  void updateCampaigns() throws IOException {
    Map<String, CampaignManifest> localCopies = new TreeMap<>();
    StateDirectory.listManifests()
        .forEach(
            local -> localCopies.merge(local.campaignId(), local, CampaignManifest::mergeWith));
    Set<String> handledIds = new HashSet<>(Set.of(context.identity().campaignId()));
    if (!context.getFleet().isLocal()) {
      handledIds.addAll(updateFromAgents(localCopies));
    }
    localCopies.keySet().removeAll(handledIds);
    localCopies.values().forEach(this::mergeForeignCampaign);
    StateDirectory.listDamagedIds().stream()
        .filter(campaignId -> !handledIds.contains(campaignId))
        .forEach(
            campaignId -> mergeCampaign(campaignId, EarlierCampaign.createUncollected(campaignId)));
  }

  /** Returns the IDs of the campaigns that the agents know, or that a silent one may know. */
  private Set<String> updateFromAgents(Map<String, CampaignManifest> localCopies)
      throws IOException {
    Fleet fleet = context.getFleet();
    AgentManifests agents = new AgentManifests(fleet);
    Map<String, List<Version>> versionsById = agents.listVersions();
    Map<String, List<StoredAttempt>> attemptsById =
        Lists.groupBy(
            StoredAttempt.listAttempts(fleet).values().stream()
                .filter(attempt -> AttemptKey.isUnderTestOrControl(attempt.plan().labels()))
                .toList(),
            attempt -> CampaignIdentity.parseLabels(attempt.plan().labels()).campaignId());
    Set<String> campaignIds = new TreeSet<>(versionsById.keySet());
    campaignIds.addAll(attemptsById.keySet());
    localCopies.values().stream()
        .filter(local -> agents.isAnySilent(local.inventory()))
        .forEach(local -> campaignIds.add(local.campaignId()));
    campaignIds.remove(context.identity().campaignId());
    for (String campaignId : campaignIds) {
      List<Version> versions = versionsById.getOrDefault(campaignId, List.of());
      List<StoredAttempt> attempts = attemptsById.getOrDefault(campaignId, List.of());
      // The manifest of a sealed campaign without findings or attempts adds nothing to its version.
      boolean needed =
          !attempts.isEmpty()
              || campaigns.containsKey(campaignId)
              || versions.stream().anyMatch(version -> version.open() || version.hasLoss());
      List<CampaignManifest> copies =
          new ArrayList<>(needed ? agents.fetchManifests(versions) : List.of());
      copies.stream()
          .reduce(CampaignManifest::mergeWith)
          .filter(CampaignManifest::hasLossOrUnresolvedRound)
          .ifPresent(
              manifest -> {
                // The findings must outlast the machines that have them now.
                agents.replicateManifest(manifest);
                StateDirectory.storeForeignManifest(manifest.withInventory(fleet.listAgents()));
              });
      Optional.ofNullable(localCopies.get(campaignId)).ifPresent(copies::add);
      if (needed || !copies.isEmpty()) {
        foreignIds.remove(campaignId);
        mergeCampaign(campaignId, describeCampaign(campaignId, copies, attempts));
      }
    }
    return campaignIds;
  }

  /**
   * A campaign that ran elsewhere counts by its findings alone. Otherwise each interrupted
   * experiment of an account would withhold all its later answers.
   */
  private void mergeForeignCampaign(CampaignManifest manifest) {
    String firstId = manifest.campaignId();
    EarlierCampaign known = campaigns.get(firstId);
    EarlierCampaign current = RecordedCampaigns.describeManifest(manifest);
    EarlierCampaign merged = known == null ? current : known.mergeWith(current);
    // The agents that showed an earlier run an unsealed campaign may hold a finding of it.
    boolean awaited = known != null && !known.collected();
    campaigns.remove(firstId);
    if (known == null) {
      foreignIds.add(firstId);
    }
    mergeCampaign(firstId, awaited ? merged : merged.markCollected());
  }

  /** The agents that told an earlier run of a loss or a follow-up may be unreachable now. */
  private void mergeCampaign(String firstId, EarlierCampaign current) {
    EarlierCampaign merged = campaigns.getOrDefault(firstId, current).mergeWith(current);
    if (merged.mayWithholdYes()) {
      campaigns.put(firstId, merged);
    } else {
      campaigns.remove(firstId);
    }
  }

  /** A campaign whose manifest no agent delivers counts as unsealed. */
  private EarlierCampaign describeCampaign(
      String firstId, List<CampaignManifest> copies, List<StoredAttempt> attempts)
      throws IOException {
    CampaignManifest manifest =
        copies.stream()
            .reduce(CampaignManifest::mergeWith)
            .orElseGet(() -> CampaignManifest.createInitial(firstId, "", Map.of()));
    KnownFindings findings = new KnownFindings();
    findings.addManifest(manifest);
    boolean collected = !manifest.open();
    for (StoredAttempt attempt : attempts) {
      if (mayBeUncollected(attempt, manifest)) {
        Optional<AttemptSummary> summary =
            AttemptInspection.fetchSummary(context.getFleet(), attempt);
        summary.ifPresent(
            fetched ->
                findings.addUncollectedAttempt(AttemptKey.parseTrial(attempt.plan()), fetched));
        collected &= summary.isPresent();
      }
    }
    boolean hasNewFinding = findings.exceedsManifest(manifest);
    if (hasNewFinding && manifest.open() && !copies.isEmpty()) {
      // No coordinator has stored this finding, and it must outlast the agents too.
      CampaignManifest extended = findings.copyTo(manifest);
      Map<String, Finding> added = new TreeMap<>(extended.findings());
      added.keySet().removeAll(manifest.findings().keySet());
      added.replaceAll((attemptId, finding) -> finding.markUncollected());
      StateDirectory.tryMergeManifest(
          extended.withFindings(added).withGeneration(0).withSequenceNumber(0));
    }
    return findings.describeCampaign(manifest, collected && !hasNewFinding);
  }

  /** Returns whether the agents may hold evidence that the campaign's coordinators never saw. */
  private static boolean mayBeUncollected(StoredAttempt attempt, CampaignManifest manifest) {
    String attemptId = attempt.plan().attemptId();
    Finding finding = manifest.findings().get(attemptId);
    if (finding != null && finding.revision() == Finding.FINAL_REVISION) {
      return false;
    }
    return (attempt.hasSegments() || attempt.committedDigest() != null)
        && (manifest.generation() == 0
            || manifest.uncountedAttemptIds().contains(attemptId)
            || manifest.openAttempts().stream()
                .anyMatch(open -> open.attemptId().equals(attemptId)));
  }
}
