package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.AttemptListing;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.StoredAttempt;

/**
 * Decides which campaign on the agents, if any, {@code --resume} rebuilds in an empty directory.
 */
public final class UnfinishedCampaigns {
  private UnfinishedCampaigns() {}

  /**
   * Returns the latest campaign of {@code outputDirectory} if it has not ended. Otherwise returns
   * the latest of all if it is open and has lost its own directory; a nightly job must not continue
   * the previous night.
   *
   * @param directoryCreated whether this run created {@code outputDirectory}. A deleted workspace
   *     is indistinguishable from a lost disk, so only an existing directory selects a campaign
   *     that reached its deadline
   */
  public static Optional<CampaignIdentity> selectCampaign(
      Fleet fleet,
      Map<Endpoint, List<AttemptListing>> listings,
      String planDigest,
      Path outputDirectory,
      boolean directoryCreated,
      Consumer<String> log)
      throws IOException {
    Map<String, CampaignManifest> manifests =
        new HashMap<>(CampaignManifests.listManifests(fleet, planDigest));
    String path = outputDirectory.toRealPath().toString();
    Map<String, CampaignIdentity> stored = new HashMap<>();
    for (StoredAttempt attempt : StoredAttempt.mergeListings(listings).values()) {
      CampaignIdentity identity = CampaignIdentity.parseLabels(attempt.plan().labels());
      if (identity.planDigest().equals(planDigest)) {
        stored.put(identity.campaignId(), identity);
      }
    }
    for (CampaignManifest local : StateDirectory.listAllManifests()) {
      if (fleet.isLocal() || local.generation() == 0 || !local.planDigest().equals(planDigest)) {
        continue;
      }
      boolean samePath = local.outputDirectory().equals(path);
      if (manifests.containsKey(local.campaignId())
          || stored.containsKey(local.campaignId())
          || (samePath
              && !Collections.disjoint(Set.copyOf(local.inventory()), fleet.listAgents()))) {
        manifests.merge(local.campaignId(), local, CampaignManifest::mergeWith);
      } else if (samePath && local.status() == CampaignManifest.Status.OPEN) {
        log.accept(
            "The campaign of %s is unfinished on another inventory; --resume with that inventory and an empty directory rebuilds it."
                .formatted(CampaignIdentity.parseLabels(local.labels()).startedAt()));
      }
    }
    stored.forEach(
        (campaignId, identity) -> manifests.putIfAbsent(campaignId, createPlaceholder(identity)));
    // With every listing, a campaign without attempts has lost them or never started one. Its
    // findings make a rebuild fail, but must not block every later night in a new directory.
    boolean agentMissing = !listings.keySet().containsAll(fleet.listAgents());
    Predicate<CampaignManifest> rebuildable =
        manifest ->
            manifest.status() != CampaignManifest.Status.ENDED
                && (stored.containsKey(manifest.campaignId())
                    || agentMissing
                    || (!manifest.findings().isEmpty()
                        && (!directoryCreated || manifest.outputDirectory().equals(path)))
                    || hasUnreachableAttempt(manifest, fleet));
    Comparator<CampaignManifest> byAge = Comparator.comparingLong(CampaignManifest::generation);

    Optional<CampaignManifest> own =
        manifests.values().stream()
            .filter(manifest -> manifest.outputDirectory().equals(path))
            .max(byAge)
            .filter(rebuildable);
    CampaignManifest manifest =
        own.or(() -> manifests.values().stream().max(byAge).filter(rebuildable)).orElse(null);
    if (manifest == null) {
      return Optional.empty();
    }
    CampaignIdentity identity = CampaignIdentity.parseLabels(manifest.labels());
    if (manifest.status() == CampaignManifest.Status.DEADLINE_REACHED
        && (directoryCreated || isEarlierNight(manifest, identity, directoryCreated))) {
      return Optional.empty();
    }
    if (own.isEmpty() && isEarlierNight(manifest, identity, directoryCreated)) {
      log.accept(
          "The campaign of %s is unfinished; --resume with --output %s continues it."
              .formatted(identity.startedAt(), manifest.outputDirectory()));
      return Optional.empty();
    }
    return Optional.of(identity);
  }

  /**
   * Stands for the manifest of a campaign whose attempts reached an agent that its manifest did
   * not.
   */
  private static CampaignManifest createPlaceholder(CampaignIdentity identity) {
    return new CampaignManifest(
        identity.campaignId(),
        identity.planDigest(),
        identity.toLabels(),
        "",
        /* deadlineMillis= */ null,
        Instant.parse(identity.startedAt()).toEpochMilli(),
        /* sequenceNumber= */ 0,
        CampaignManifest.Status.OPEN,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  private static boolean hasUnreachableAttempt(CampaignManifest manifest, Fleet fleet) {
    Set<String> reachable =
        fleet.listAgents().stream()
            .filter(agent -> !fleet.isLost(agent))
            .map(Endpoint::toString)
            .collect(Collectors.toSet());
    return manifest.openAttempts().stream()
        .anyMatch(attempt -> !reachable.containsAll(attempt.ledgerPlacement().values()));
  }

  /**
   * Returns whether the campaign's directory is idle, was moved, or has left an intact disk and is
   * past its deadline. A locked directory has a coordinator, which only a rebuild in an existing
   * directory replaces.
   */
  private static boolean isEarlierNight(
      CampaignManifest manifest, CampaignIdentity identity, boolean directoryCreated) {
    Path directory = Path.of(manifest.outputDirectory());
    if (!directory.isAbsolute()) {
      return false;
    }
    try {
      if (CampaignIdentity.readFrom(directory).equals(Optional.of(identity))) {
        return directoryCreated || !OutputLock.isLocked(directory);
      }
      IdentityLink link = new IdentityLink(directory, identity);
      Long deadlineMillis = manifest.deadlineMillis();
      boolean deadlineReached =
          manifest.status() == CampaignManifest.Status.DEADLINE_REACHED
              || (deadlineMillis != null && deadlineMillis <= System.currentTimeMillis());
      return link.hasOriginalFile() || (deadlineReached && link.hasIntactDisk());
    } catch (IOException | UsageException unreadable) {
      return false;
    }
  }
}
