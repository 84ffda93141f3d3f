package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifestStore;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;

/**
 * Keeps the copies of one campaign's manifest current: those of the agents, the output directory
 * and the {@link StateDirectory}. A campaign without an inventory has only the last, once it has a
 * finding. Confined to the scheduler's thread.
 */
final class CampaignManifests {
  static final String FILE_NAME = "marker.json";
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(15);

  /** Bounds the size of a manifest, which every agent receives after each new finding. */
  private static final int MAX_FINDING_COUNT = 1_000;

  private final CampaignContext context;
  private final TrialQueue queue;
  private final @Nullable Long deadlineMillis;
  private final Path stateDirectory = StateDirectory.findPath();
  private final Map<AttemptKey, CampaignManifest.OpenAttempt> openAttempts =
      new TreeMap<>(AttemptKey.ORDER);
  private final Set<Endpoint> currentAgents = new HashSet<>();
  private @Nullable CampaignManifest lastManifest;
  private List<String> collectedAttemptIds = List.of();
  private long sequenceNumber;
  private boolean stateFailureLogged;

  CampaignManifests(CampaignContext context, TrialQueue queue, @Nullable Duration deadline) {
    this.context = context;
    this.queue = queue;
    this.deadlineMillis = deadline == null ? null : Instant.now().plus(deadline).toEpochMilli();
  }

  /** Returns the merged copies of the reachable agents, by campaign ID. */
  static Map<String, CampaignManifest> listManifests(Fleet fleet, String planDigest) {
    // Every agent lists every earlier night, so no reply is retained after its merge.
    Map<String, CampaignManifest> merged = new ConcurrentHashMap<>();
    Consumer<CampaignManifest> mergeCopy =
        manifest -> merged.merge(manifest.campaignId(), manifest, CampaignManifest::mergeWith);
    fleet.callAgents(
        fleet.listAgents(),
        REPLY_TIMEOUT,
        (agent, client) ->
            client
                .getApi()
                .listCampaignManifests(planDigest)
                .thenAccept(manifests -> manifests.forEach(mergeCopy)));
    return Map.copyOf(merged);
  }

  /**
   * Adds what the campaign's earlier coordinators knew to the known findings, and returns the
   * merged copies of the marker.
   */
  Optional<CampaignManifest> loadManifest() throws IOException {
    CampaignIdentity identity = context.identity();
    Optional<CampaignManifest> remote =
        Optional.ofNullable(
            listManifests(context.getFleet(), identity.planDigest()).get(identity.campaignId()));
    Optional<CampaignManifest> merged = mergeCopies(remote, loadLocalCopy());
    merged.ifPresent(manifest -> manifest.findings().forEach(queue.getFindings()::addFinding));
    return merged;
  }

  /**
   * Returns whether {@code latest} provably lists every attempt. A coordinator writes its own
   * copies first, whereas an agent's may date from before a partition. The output directory's copy
   * proves nothing, because that directory may be a restored backup.
   */
  boolean hasLocalCopyOf(CampaignManifest latest) throws IOException {
    // A final manifest's only successor in its generation is the agents' own markEnded.
    return StateDirectory.findManifest(context.identity().campaignId())
        .map(local -> local.status() == CampaignManifest.Status.OPEN ? local : local.markEnded())
        .filter(local -> !latest.isNewerThan(local))
        .isPresent();
  }

  void setCollectedAttemptIds(List<String> attemptIds) {
    collectedAttemptIds = attemptIds;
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
   * Sends the manifest to each agent that lacks its current version, and returns whether any has
   * it.
   */
  boolean publishManifest(CampaignManifest.Status status) throws IOException {
    openAttempts.keySet().removeIf(queue::hasObservedResult);
    if (!createManifest(status).equals(lastManifest)) {
      Map<String, CampaignManifest.Finding> previousFindings =
          lastManifest == null ? Map.of() : lastManifest.findings();
      sequenceNumber++;
      lastManifest = createManifest(status);
      currentAgents.clear();
      boolean hasInventory = !context.getFleet().isLocal();
      if (hasInventory || !lastManifest.findings().equals(previousFindings)) {
        storeLocalCopy(lastManifest);
      }
      if (hasInventory) {
        JsonFiles.writeDurably(context.directory().resolve(FILE_NAME), lastManifest);
      }
    }
    Fleet fleet = context.getFleet();
    if (fleet.isLocal()) {
      // The local agent's files are part of the output directory.
      return true;
    }
    CampaignManifest manifest = Objects.requireNonNull(lastManifest).withoutInventory();
    List<Endpoint> recipients =
        fleet.listAgents().stream().filter(agent -> !currentAgents.contains(agent)).toList();
    Replies<Void> replies =
        fleet.callAgents(
            recipients,
            STORE_TIMEOUT,
            (agent, client) ->
                client.getApi().storeCampaignManifest(fleet.getGeneration(), manifest));
    currentAgents.addAll(replies.values().keySet());
    return !currentAgents.isEmpty();
  }

  private Optional<CampaignManifest> loadLocalCopy() throws IOException {
    return mergeCopies(
        JsonFiles.readIfExists(context.directory().resolve(FILE_NAME), CampaignManifest.class)
            .filter(manifest -> manifest.campaignId().equals(context.identity().campaignId())),
        new CampaignManifestStore(stateDirectory).findManifest(context.identity().campaignId()));
  }

  private static Optional<CampaignManifest> mergeCopies(
      Optional<CampaignManifest> first, Optional<CampaignManifest> second) {
    return Stream.concat(first.stream(), second.stream()).reduce(CampaignManifest::mergeWith);
  }

  /**
   * Without an inventory, the manifest only adds findings: it supersedes no other, and allows no
   * rebuild.
   */
  private CampaignManifest createManifest(CampaignManifest.Status status) throws IOException {
    boolean local = context.getFleet().isLocal();
    CampaignIdentity identity = context.identity();
    return new CampaignManifest(
        identity.campaignId(),
        identity.planDigest(),
        identity.toLabels(),
        context.directory().toRealPath().toString(),
        deadlineMillis,
        local ? 0 : context.getFleet().getGeneration(),
        sequenceNumber,
        local ? CampaignManifest.Status.ENDED : status,
        queue.getFindings().getFindings().entrySet().stream()
            .limit(MAX_FINDING_COUNT)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
        local ? List.of() : List.copyOf(openAttempts.values()),
        queue.getUnlistedAgents(),
        collectedAttemptIds,
        local ? List.of() : context.getFleet().listAgents(),
        local || status == CampaignManifest.Status.OPEN ? List.of() : listIntactCampaignIds());
  }

  private List<String> listIntactCampaignIds() {
    return StateDirectory.listAllManifests().stream()
        .filter(manifest -> manifest.status() == CampaignManifest.Status.DEADLINE_REACHED)
        .filter(manifest -> !manifest.isExpiredAt(context.getFleet().getGeneration()))
        .filter(
            manifest ->
                new IdentityLink(
                        Path.of(manifest.outputDirectory()),
                        CampaignIdentity.parseLabels(manifest.labels()))
                    .hasIntactDisk())
        .map(CampaignManifest::campaignId)
        .toList();
  }

  /** An account without a writable home directory can still run campaigns. */
  private void storeLocalCopy(CampaignManifest manifest) {
    if (!stateDirectory.isAbsolute() && !manifest.findings().isEmpty()) {
      context.logLine(
          "Without a home directory, --resume from another working directory may accept an older backup. Set XDG_STATE_HOME to a writable directory.");
    }
    try {
      new CampaignManifestStore(stateDirectory).mergeManifest(manifest);
    } catch (IOException e) {
      if (!manifest.findings().isEmpty() && !stateFailureLogged) {
        stateFailureLogged = true;
        context.logLine(
            "Cannot record the findings in %s (%s), so --resume may accept an older backup. Set XDG_STATE_HOME to a writable directory."
                .formatted(stateDirectory, e));
      }
    }
  }
}
