package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.StoredAttempt;

/** Finds the campaign that an ID names, for an output directory that holds none. */
public final class CampaignLookup {
  private CampaignLookup() {}

  /**
   * Registers {@code fresh} as a campaign without an inventory, and returns its first manifest.
   *
   * @throws UsageException if its ID is in use, or the state directory is not writable
   */
  public static CampaignManifest createLocalCampaign(CampaignIdentity fresh) throws IOException {
    requireUndamaged(fresh, StateDirectory.listDamagedIds());
    StateDirectory.findManifest(fresh.campaignId())
        .filter(
            manifest ->
                manifest.isNewerThan(fresh.createManifest())
                    || !manifest.findings().isEmpty()
                    || !fresh.matchesLabels(manifest.labels()))
        .ifPresent(
            manifest -> {
              throw new UsageException(
                  "campaign %s exists according to %s, and cannot be rebuilt without agents; %s, or choose another --id"
                      .formatted(
                          fresh.campaignId(),
                          StateDirectory.findPath(),
                          manifest.inventory().isEmpty()
                              ? "pass its directory as --output"
                              : "pass its --inventory"));
            });
    if (!StateDirectory.tryMergeManifest(fresh.createManifest())) {
      throw StateDirectory.createUnwritableException();
    }
    return fresh.createManifest();
  }

  /**
   * Returns the campaign with the ID of {@code fresh} that the agents or their {@code attempts}
   * know, or that the state directory knows for this fleet.
   *
   * @throws UsageException if it has another plan, or ran without an inventory
   */
  public static Optional<CampaignIdentity> findCampaign(
      Fleet fleet, CampaignIdentity fresh, Collection<StoredAttempt> attempts) throws IOException {
    Optional<CampaignIdentity> known =
        resolveId(fleet, fresh, attempts)
            .flatMap(
                campaignId -> fetchIdentity(fleet, fresh.withCampaignId(campaignId), attempts));
    if (known.isEmpty()) {
      requireUndamaged(fresh, StateDirectory.listDamagedIds());
      requireUndamaged(fresh, new AgentManifests(fleet).listDamagedIds());
    }
    return known;
  }

  /** Returns {@code identity} with its campaign's latest goal, which a backup may lack. */
  public static CampaignIdentity updateGoal(Fleet fleet, Path directory, CampaignIdentity identity)
      throws IOException {
    AgentManifests agents = new AgentManifests(fleet);
    List<CampaignManifest> copies =
        new ArrayList<>(
            agents.fetchManifests(
                agents.listVersions().getOrDefault(identity.campaignId(), List.of())));
    StateDirectory.findManifest(identity.campaignId()).ifPresent(copies::add);
    return identity.withGoal(RecordedCampaigns.findLatestGoal(directory, identity, copies));
  }

  /** A new campaign would replace the damaged manifest, which may have listed a loss. */
  private static void requireUndamaged(CampaignIdentity fresh, List<String> damagedIds) {
    if (damagedIds.contains(fresh.campaignId())) {
      throw new UsageException(
          "campaign %s exists, but its manifest is damaged; pass its directory as --output, or choose another --id"
              .formatted(fresh.campaignId()));
    }
  }

  private static Optional<CampaignIdentity> fetchIdentity(
      Fleet fleet, CampaignIdentity fresh, Collection<StoredAttempt> attempts) {
    Optional<CampaignManifest> local = StateDirectory.findManifest(fresh.campaignId());
    if (local
        .filter(manifest -> manifest.generation() > 0 && manifest.inventory().isEmpty())
        .isPresent()) {
      throw new UsageException(
          "campaign %s ran without an inventory according to %s; choose another --id"
              .formatted(fresh.campaignId(), StateDirectory.findPath()));
    }
    List<CampaignIdentity> known =
        Stream.concat(
                Stream.concat(
                        local.stream(),
                        AgentManifests.fetchCopies(fleet, fresh.campaignId())
                            .values()
                            .values()
                            .stream()
                            .flatMap(List::stream))
                    .map(CampaignManifest::labels),
                attempts.stream().map(attempt -> attempt.plan().labels()))
            .map(CampaignIdentity::parseLabels)
            .filter(identity -> identity.campaignId().equals(fresh.campaignId()))
            .toList();
    known.forEach(identity -> requireSamePlan(fresh, identity.planDigest()));
    return known.stream().findFirst();
  }

  /**
   * Registers {@code fresh} as a campaign on the agents, and returns its first manifest. Half of
   * the inventory stores a chosen ID before its first attempt, so a majority that lacks the ID
   * proves it new. Without that proof, the campaign stays unsealed until every agent has replied.
   * If another fleet has used the ID, it gets a suffix, so that the state directory and pooled
   * reports keep the two campaigns apart.
   */
  public static CampaignManifest createRemoteCampaign(
      Fleet fleet, CampaignIdentity fresh, boolean requestedId) {
    List<Endpoint> unlistedAgents =
        !requestedId || isProvenNew(fleet, fresh) ? List.of() : fleet.listAgents();
    return StateDirectory.registerCampaign(
        () -> {
          boolean usedByOtherFleet =
              StateDirectory.findManifest(fresh.campaignId())
                  .filter(manifest -> belongsToOtherFleet(manifest, fleet, fresh))
                  .isPresent();
          return (usedByOtherFleet ? fresh.withRandomSuffix() : fresh)
              .createManifest()
              .withInventory(fleet.listAgents())
              .withUnlistedAgents(unlistedAgents);
        });
  }

  private static boolean isProvenNew(Fleet fleet, CampaignIdentity fresh) {
    AgentManifests agents = new AgentManifests(fleet);
    int replyCount = fleet.listAgents().size() - agents.countSilentAgents();
    requireHalfOfAgents(fleet, fresh, replyCount);
    return replyCount > agents.countSilentAgents()
        && fresh.hasChosenId()
        && agents.listVersions().keySet().stream()
            .noneMatch(id -> CampaignIdentity.matchesRequest(id, fresh.campaignId()));
  }

  /**
   * Returns the full ID of the campaign that {@code requested} means on {@code fleet}. An exact
   * match takes precedence, because no other {@code --id} selects that campaign.
   */
  private static Optional<String> resolveId(
      Fleet fleet, CampaignIdentity requested, Collection<StoredAttempt> attempts)
      throws IOException {
    Set<String> ids = new TreeSet<>(new AgentManifests(fleet).listVersions().keySet());
    attempts.forEach(
        attempt -> ids.add(CampaignIdentity.parseLabels(attempt.plan().labels()).campaignId()));
    StateDirectory.listManifests().stream()
        .filter(manifest -> !belongsToOtherFleet(manifest, fleet, requested))
        .forEach(manifest -> ids.add(manifest.campaignId()));
    if (ids.contains(requested.campaignId())) {
      return Optional.of(requested.campaignId());
    }
    ids.removeIf(id -> !CampaignIdentity.matchesRequest(id, requested.campaignId()));
    if (ids.size() > 1) {
      throw new UsageException(
          "--id %s matches the campaigns %s on this inventory; pass one of those as --id"
              .formatted(requested.campaignId(), String.join(", ", ids)));
    }
    return ids.stream().findFirst();
  }

  /** Two inventories are one fleet if they share an agent. */
  private static boolean belongsToOtherFleet(
      CampaignManifest manifest, Fleet fleet, CampaignIdentity requested) {
    return requested.hasReusableId()
        && !manifest.inventory().isEmpty()
        && Collections.disjoint(Set.copyOf(fleet.listAgents()), manifest.inventory());
  }

  static void requireHalfOfAgents(Fleet fleet, CampaignIdentity identity, int agentCount) {
    if (2 * agentCount < fleet.listAgents().size()) {
      throw new UsageException(
          "only %s of %s agents can record campaign %s, and the others may already know that ID; restore them, or remove them from the inventory"
              .formatted(agentCount, fleet.listAgents().size(), identity.campaignId()));
    }
  }

  static void requireSamePlan(CampaignIdentity identity, String planDigest) {
    if (!identity.planDigest().equals(planDigest)) {
      throw new UsageException(
          "campaign %s exists with other settings or another build of lossmeter; use those, or choose another --id"
              .formatted(identity.campaignId()));
    }
  }
}
