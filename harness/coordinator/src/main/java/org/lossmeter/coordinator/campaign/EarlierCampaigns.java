package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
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
 * The other campaigns that stand between a campaign and a yes: those that its agents know as
 * unsealed, as uncollected, or with a loss. Confined to the scheduler's thread.
 */
final class EarlierCampaigns {
  private final CampaignContext context;
  private final TrialQueue queue;

  /** By the ID of the first campaign of each directory. */
  private final Map<String, EarlierCampaign> campaigns = new TreeMap<>();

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
            "Campaign %s is unsealed or uncollected, which withholds a yes. Continue it with --id %s, or name it in --exclude."
                .formatted(
                    campaign.campaignId(), CampaignSeal.parseFirstId(campaign.campaignId())));
      }
    }
  }

  /** Most campaigns have a losing control, so those on other systems are omitted. */
  List<EarlierCampaign> listCampaigns() {
    return campaigns.values().stream()
        .map(
            campaign ->
                campaign.filterLosses(
                    loss -> !loss.control() || queue.mayHaveTested(loss.fingerprint())))
        .filter(EarlierCampaign::mayWithholdYes)
        .map(campaign -> campaign.applyExclusions(context.excludedIds()))
        .toList();
  }

  /** Asks the agents. The agent of a campaign without an inventory knows no other. */
  void updateCampaigns() throws IOException {
    Fleet fleet = context.getFleet();
    if (fleet.isLocal()) {
      return;
    }
    AgentManifests agents = new AgentManifests(fleet);
    Map<String, List<Version>> versionsById = agents.listVersions();
    Map<String, List<StoredAttempt>> attemptsById =
        Lists.groupBy(
            StoredAttempt.listAttempts(fleet).values().stream()
                .filter(attempt -> AttemptKey.isUnderTestOrControl(attempt.plan().labels()))
                .toList(),
            attempt -> CampaignIdentity.parseLabels(attempt.plan().labels()).campaignId());
    Map<String, CampaignManifest> localCopies =
        StateDirectory.listManifests().stream()
            .filter(
                local ->
                    versionsById.containsKey(local.campaignId())
                        || attemptsById.containsKey(local.campaignId())
                        || agents.isAnySilent(local.inventory()))
            .collect(
                Collectors.toMap(
                    CampaignManifest::campaignId,
                    Function.identity(),
                    CampaignManifest::mergeWith));
    Set<String> campaignIds = new TreeSet<>(versionsById.keySet());
    campaignIds.addAll(attemptsById.keySet());
    campaignIds.addAll(localCopies.keySet());
    campaignIds.remove(context.identity().campaignId());
    for (String campaignId : campaignIds) {
      List<Version> versions = versionsById.getOrDefault(campaignId, List.of());
      List<StoredAttempt> attempts = attemptsById.getOrDefault(campaignId, List.of());
      // The manifest of a sealed campaign without losses or attempts adds nothing to its version.
      boolean needed =
          !attempts.isEmpty()
              || campaigns.containsKey(campaignId)
              || versions.stream().anyMatch(version -> version.open() || version.hasLoss());
      List<CampaignManifest> copies =
          new ArrayList<>(needed ? agents.fetchManifests(versions) : List.of());
      Optional.ofNullable(localCopies.get(campaignId)).ifPresent(copies::add);
      if (needed || !copies.isEmpty()) {
        mergeCampaign(campaignId, describeCampaign(campaignId, copies, attempts));
      }
    }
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
    collected &= !findings.exceedsManifest(manifest);
    List<CampaignSeal> seals = manifest.seals();
    String campaignId =
        collected && !seals.isEmpty()
            ? seals.get(seals.size() - 1).campaignId()
            : CampaignSeal.formatNextId(firstId, seals);
    return new EarlierCampaign(
        campaignId, collected, /* excluded= */ false, findings.listLosses(firstId));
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
