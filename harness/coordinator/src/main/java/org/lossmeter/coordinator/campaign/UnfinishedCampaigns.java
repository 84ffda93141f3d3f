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
import org.lossmeter.control.CampaignMarker;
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
    Map<String, CampaignMarker> markers =
        new HashMap<>(CampaignMarkers.listMarkers(fleet, planDigest));
    String path = outputDirectory.toRealPath().toString();
    Map<String, CampaignIdentity> stored = new HashMap<>();
    for (StoredAttempt attempt : StoredAttempt.mergeListings(listings).values()) {
      CampaignIdentity identity = CampaignIdentity.parseLabels(attempt.plan().labels());
      if (identity.planDigest().equals(planDigest)) {
        stored.put(identity.campaignId(), identity);
      }
    }
    for (CampaignMarker local : StateDirectory.listAllMarkers()) {
      if (fleet.isLocal() || local.generation() == 0 || !local.planDigest().equals(planDigest)) {
        continue;
      }
      boolean samePath = local.outputDirectory().equals(path);
      if (markers.containsKey(local.campaignId())
          || stored.containsKey(local.campaignId())
          || (samePath
              && !Collections.disjoint(Set.copyOf(local.inventory()), fleet.listAgents()))) {
        markers.merge(local.campaignId(), local, CampaignMarker::mergeWith);
      } else if (samePath && local.status() == CampaignMarker.Status.OPEN) {
        log.accept(
            "The campaign of %s is unfinished on another inventory; --resume with that inventory and an empty directory rebuilds it."
                .formatted(CampaignIdentity.parseLabels(local.labels()).startedAt()));
      }
    }
    stored.forEach(
        (campaignId, identity) -> markers.putIfAbsent(campaignId, createPlaceholder(identity)));
    // With every listing, a campaign without attempts has lost them or never started one. Its
    // findings make a rebuild fail, but must not block every later night in a new directory.
    boolean agentMissing = !listings.keySet().containsAll(fleet.listAgents());
    Predicate<CampaignMarker> rebuildable =
        marker ->
            marker.status() != CampaignMarker.Status.ENDED
                && (stored.containsKey(marker.campaignId())
                    || agentMissing
                    || (!marker.findings().isEmpty()
                        && (!directoryCreated || marker.outputDirectory().equals(path)))
                    || hasUnreachableAttempt(marker, fleet));
    Comparator<CampaignMarker> byAge = Comparator.comparingLong(CampaignMarker::generation);

    Optional<CampaignMarker> own =
        markers.values().stream()
            .filter(marker -> marker.outputDirectory().equals(path))
            .max(byAge)
            .filter(rebuildable);
    CampaignMarker marker =
        own.or(() -> markers.values().stream().max(byAge).filter(rebuildable)).orElse(null);
    if (marker == null) {
      return Optional.empty();
    }
    CampaignIdentity identity = CampaignIdentity.parseLabels(marker.labels());
    if (marker.status() == CampaignMarker.Status.DEADLINE_REACHED
        && (directoryCreated || isEarlierNight(marker, identity, directoryCreated))) {
      return Optional.empty();
    }
    if (own.isEmpty() && isEarlierNight(marker, identity, directoryCreated)) {
      log.accept(
          "The campaign of %s is unfinished; --resume with --output %s continues it."
              .formatted(identity.startedAt(), marker.outputDirectory()));
      return Optional.empty();
    }
    return Optional.of(identity);
  }

  /**
   * Stands for the marker of a campaign whose attempts reached an agent that its marker did not.
   */
  private static CampaignMarker createPlaceholder(CampaignIdentity identity) {
    return new CampaignMarker(
        identity.campaignId(),
        identity.planDigest(),
        identity.toLabels(),
        "",
        /* deadlineMillis= */ null,
        Instant.parse(identity.startedAt()).toEpochMilli(),
        /* sequenceNumber= */ 0,
        CampaignMarker.Status.OPEN,
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        List.of());
  }

  private static boolean hasUnreachableAttempt(CampaignMarker marker, Fleet fleet) {
    Set<String> reachable =
        fleet.listAgents().stream()
            .filter(agent -> !fleet.isLost(agent))
            .map(Endpoint::toString)
            .collect(Collectors.toSet());
    return marker.openAttempts().stream()
        .anyMatch(attempt -> !reachable.containsAll(attempt.ledgerPlacement().values()));
  }

  /**
   * Returns whether the campaign's directory is idle, was moved, or has left an intact disk and is
   * past its deadline. A locked directory has a coordinator, which only a rebuild in an existing
   * directory replaces.
   */
  private static boolean isEarlierNight(
      CampaignMarker marker, CampaignIdentity identity, boolean directoryCreated) {
    Path directory = Path.of(marker.outputDirectory());
    if (!directory.isAbsolute()) {
      return false;
    }
    try {
      if (CampaignIdentity.readFrom(directory).equals(Optional.of(identity))) {
        return directoryCreated || !OutputLock.isLocked(directory);
      }
      IdentityLink link = new IdentityLink(directory, identity);
      Long deadlineMillis = marker.deadlineMillis();
      boolean deadlineReached =
          marker.status() == CampaignMarker.Status.DEADLINE_REACHED
              || (deadlineMillis != null && deadlineMillis <= System.currentTimeMillis());
      return link.hasOriginalFile() || (deadlineReached && link.hasIntactDisk());
    } catch (IOException | UsageException unreadable) {
      return false;
    }
  }
}
