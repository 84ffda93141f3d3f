package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;

/**
 * Keeps the copies of one campaign's manifest current: those of the agents, the output directory
 * and the {@link StateDirectory}. Confined to the scheduler's thread.
 */
public final class CampaignManifests {
  public static final String FILE_NAME = "manifest.json";

  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(15);

  private final CampaignContext context;
  private final TrialQueue queue;
  private final Map<AttemptKey, CampaignManifest.OpenAttempt> openAttempts =
      new TreeMap<>(AttemptKey.ORDER);
  private final ManifestRecipients recipients = new ManifestRecipients();
  private CampaignManifest manifest;
  private boolean published;
  private boolean stateFailureLogged;

  CampaignManifests(CampaignContext context, TrialQueue queue) {
    this.context = context;
    this.queue = queue;
    this.manifest = context.identity().createManifest();
  }

  /**
   * Merges what the campaign's earlier coordinators knew. Their list of attempts is complete only
   * if the state directory has the latest copy: a coordinator writes that one first, whereas an
   * agent's may date from before a partition, and the output directory may be a restored backup.
   */
  CampaignManifest loadManifest() throws IOException {
    Optional<CampaignManifest> local =
        Optional.ofNullable(context.initialManifest())
            .or(() -> StateDirectory.findManifest(manifest.campaignId()));
    // This run may have another --bound than the earlier ones.
    manifest = mergeCopies(local).orElse(manifest).withLabels(context.identity().toLabels());
    queue.getFindings().addManifest(manifest);
    if (!StateDirectory.tryRecordOutputDirectory(manifest.campaignId(), context.directory())
        && context.getFleet().isLocal()
        && !isComplete()) {
      throw StateDirectory.createUnwritableException();
    }
    if (local.filter(copy -> !manifest.isNewerThan(copy)).isPresent()
        || (isComplete() && !manifest.open())) {
      queue.setUnlistedAgents(manifest.unlistedAgents());
    } else if (context.getFleet().isLocal() || (local.isEmpty() && hasOnlyDamagedCopies())) {
      manifest = manifest.withHistoryMissing(true);
    } else {
      queue.setUnlistedAgents(context.getFleet().listAgents());
    }
    if (manifest.historyMissing()) {
      context.logLine(
          "Warning: %s lacks the latest record of this campaign, so its directory may be a backup from before a loss. Its new trials can give a no, but no seal and no yes. For a yes, start a new campaign, and keep XDG_STATE_HOME until it ends."
              .formatted(StateDirectory.findPath()));
    }
    return manifest;
  }

  /** A damaged copy may have listed a finding whose recording no agent keeps any more. */
  private boolean hasOnlyDamagedCopies() throws IOException {
    List<CampaignManifest.Version> versions =
        new AgentManifests(context.getFleet())
            .listVersions()
            .getOrDefault(manifest.campaignId(), List.of());
    return versions.stream().allMatch(CampaignManifest.Version::damaged)
        && (!versions.isEmpty() || StateDirectory.listDamagedIds().contains(manifest.campaignId()));
  }

  /** Adds the findings of the copies that were unreachable so far. */
  void reloadFindings() throws IOException {
    mergeCopies(StateDirectory.findManifest(manifest.campaignId()))
        .ifPresent(queue.getFindings()::addManifest);
  }

  List<CampaignSeal> listSeals() {
    return manifest.seals();
  }

  /** Returns whether a seal states that no trial is left. */
  boolean isComplete() {
    return manifest.seals().stream().anyMatch(seal -> seal.remainingTrialCount() == 0);
  }

  boolean isOpen() {
    return manifest.open();
  }

  /** Lists the attempt in every later manifest, until the queue has its observed result. */
  void addOpenAttempt(AttemptInfo info) {
    AttemptKey key = AttemptKey.of(info);
    openAttempts.put(
        key,
        new CampaignManifest.OpenAttempt(
            key.attemptId(), key.trialId(), key.number(), info.selectLedgerPlacement()));
  }

  /**
   * Stores the manifest before the attempts of {@code infos} start, which opens a follow-up after a
   * seal.
   */
  void publishStart(Collection<AttemptInfo> infos) throws IOException {
    infos.forEach(this::addOpenAttempt);
    if (!manifest.open()) {
      context.logLine(
          "Starting follow-up campaign "
              + CampaignSeal.formatNextId(manifest.campaignId(), manifest.seals())
              + ".");
    }
    boolean firstStart = queue.listResults().isEmpty() && openAttempts.size() == infos.size();
    if (firstStart && context.identity().hasChosenId() && !context.getFleet().isLocal()) {
      CampaignLookup.requireHalfOfAgents(
          context.getFleet(), context.identity(), recipients.countInformedAgents());
    }
    publishUpdate(manifest.withOpen(true));
  }

  /** Sends the manifest to each agent that needs its current version. */
  void publishManifest() throws IOException {
    publishUpdate(manifest);
  }

  /** Publishes the manifest only if it lacks a finding. */
  void publishFindings() throws IOException {
    if (queue.getFindings().exceedsManifest(manifest)) {
      publishManifest();
    }
  }

  /**
   * Seals what the campaign has gained since its last seal, unless an attempt may be missing.
   *
   * @param collectedAttemptIds the attempts that the agents may delete
   */
  void sealCampaign(Supplier<List<String>> collectedAttemptIds) throws IOException {
    List<AttemptSummary> results = queue.listResults();
    String digest = CampaignSeal.computeDigest(results);
    List<String> keptIds = CampaignSeal.listAttemptsWithKeptRounds(results);
    List<CampaignSeal> seals = new ArrayList<>(manifest.seals());
    if (!manifest.open()
        && !manifest.historyMissing()
        && !queue.getFindings().exceedsManifest(manifest)
        && seals.stream()
            .anyMatch(
                seal ->
                    seal.digest().equals(digest)
                        && seal.attemptsWithKeptRounds().containsAll(keptIds))) {
      publishManifest();
    } else if (manifest.historyMissing() || queue.hasUncollectedAttempt()) {
      publishUpdate(manifest.withOpen(true));
    } else {
      seals.add(
          new CampaignSeal(
              CampaignSeal.formatNextId(manifest.campaignId(), seals),
              Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
              digest,
              (int) results.stream().filter(result -> result.counts() != null).count(),
              isComplete() ? 0 : queue.countQueuedTrials(),
              keptIds));
      publishUpdate(
          manifest
              .with()
              .seals(seals)
              .open(false)
              .collectedAttemptIds(collectedAttemptIds.get())
              .build());
    }
  }

  private Optional<CampaignManifest> mergeCopies(Optional<CampaignManifest> local)
      throws IOException {
    List<CampaignManifest> copies = new ArrayList<>(local.stream().toList());
    JsonFiles.readIfExists(context.directory().resolve(FILE_NAME), CampaignManifest.class)
        .filter(copy -> copy.campaignId().equals(manifest.campaignId()))
        .ifPresent(copies::add);
    AgentManifests agents = new AgentManifests(context.getFleet());
    copies.addAll(
        agents.fetchManifests(
            agents.listVersions().getOrDefault(manifest.campaignId(), List.of())));
    copies.forEach(copy -> CampaignLookup.requireSamePlan(context.identity(), copy.planDigest()));
    return copies.stream().reduce(CampaignManifest::mergeWith);
  }

  /** Adds the queue's state to {@code update}, and stores the result if it is new. */
  private void publishUpdate(CampaignManifest update) throws IOException {
    Fleet fleet = context.getFleet();
    openAttempts.keySet().removeIf(queue::hasObservedResult);
    KnownFindings findings = queue.getFindings();
    boolean newSeal = update.seals().size() > manifest.seals().size();
    CampaignManifest next =
        findings
            .copyTo(update)
            .with()
            .open(update.open() || (!newSeal && findings.exceedsManifest(manifest)))
            // The attempts of a local agent end with their coordinator.
            .openAttempts(fleet.isLocal() ? List.of() : List.copyOf(openAttempts.values()))
            .uncountedAttemptIds(
                queue.listResults().stream()
                    .filter(result -> result.counts() == null)
                    .flatMap(result -> Stream.ofNullable(result.attemptId()))
                    .toList())
            .unlistedAgents(queue.getUnlistedAgents())
            .inventory(fleet.isLocal() ? List.of() : fleet.listAgents())
            .build();
    if (!published || !next.equals(manifest)) {
      // A clock that was set back must not make this run's manifests look old.
      CampaignManifest previous = manifest;
      manifest =
          next.with()
              .generation(Math.max(fleet.getGeneration(), manifest.generation()))
              .sequenceNumber(manifest.sequenceNumber() + 1)
              .build();
      published = true;
      recipients.recordUpdate(previous, manifest);
      storeLocalCopies();
    }
    if (!fleet.isLocal()) {
      // With the inventory, the agents' copies together would be quadratic in its size.
      CampaignManifest agentCopy = manifest.withInventory(List.of());
      Replies<Void> replies =
          fleet.callAgents(
              recipients.listRecipients(
                  fleet.listAgents().stream().filter(agent -> !fleet.isLost(agent)).toList()),
              STORE_TIMEOUT,
              (agent, client) ->
                  client.getApi().storeCampaignManifest(fleet.getGeneration(), agentCopy));
      recipients.recordStored(replies.values().keySet());
    }
  }

  /** The agents or the output directory keep what the state directory cannot. */
  private void storeLocalCopies() throws IOException {
    if (!(StateDirectory.tryMergeManifest(manifest) && StateDirectory.findPath().isAbsolute())
        && !stateFailureLogged) {
      stateFailureLogged = true;
      context.logLine(
          "Warning: cannot record the campaign in %s, so --resume cannot tell its directory from an older backup. Keep that directory in place until a later campaign or report has read its findings. Set XDG_STATE_HOME to a writable directory."
              .formatted(StateDirectory.findPath()));
    }
    JsonFiles.writeDurably(context.directory().resolve(FILE_NAME), manifest);
  }
}
