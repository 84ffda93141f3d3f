package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.Lists;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.control.CampaignManifest.Version;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;

/** Reads the agents' copies of the campaigns' manifests. */
final class AgentManifests {
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);

  private final Fleet fleet;

  /** Every agent lists every campaign, so no reply is retained after its merge. */
  private final Map<Version, Endpoint> holders = new ConcurrentHashMap<>();

  /** The agents that replied, by the IDs of their intact copies. Most agents have the same ones. */
  private final Map<Set<String>, Set<Endpoint>> agentsByIds = new ConcurrentHashMap<>();

  private final Set<Endpoint> silentAgents;

  /** Asks every agent which campaigns it knows. */
  AgentManifests(Fleet fleet) {
    this.fleet = fleet;
    this.silentAgents =
        fleet
            .callAgents(
                fleet.listAgents(),
                REPLY_TIMEOUT,
                (agent, client) ->
                    client
                        .getApi()
                        .listCampaigns()
                        .thenAccept(versions -> addListing(agent, versions)))
            .failures()
            .keySet();
  }

  private void addListing(Endpoint agent, List<Version> versions) {
    versions.forEach(version -> holders.putIfAbsent(version, agent));
    agentsByIds
        .computeIfAbsent(
            versions.stream()
                .filter(version -> !version.damaged())
                .map(Version::campaignId)
                .collect(Collectors.toSet()),
            ids -> ConcurrentHashMap.newKeySet())
        .add(agent);
  }

  /**
   * Sends {@code manifest} to the agents that replied without an intact copy. The next campaign
   * tries again for one that fails to store it.
   */
  void replicateManifest(CampaignManifest manifest) {
    List<Endpoint> recipients =
        agentsByIds.entrySet().stream()
            .filter(entry -> !entry.getKey().contains(manifest.campaignId()))
            .flatMap(entry -> entry.getValue().stream())
            .toList();
    CampaignManifest agentCopy = manifest.withInventory(List.of());
    fleet.callAgents(
        recipients,
        REPLY_TIMEOUT,
        (agent, client) -> client.getApi().storeCampaignManifest(fleet.getGeneration(), agentCopy));
  }

  /** Returns each agent's copy, or none if it does not know the campaign. */
  static Replies<List<CampaignManifest>> fetchCopies(Fleet fleet, String campaignId) {
    return fleet.callAgents(
        fleet.listAgents(),
        REPLY_TIMEOUT,
        (agent, client) -> client.getApi().listCampaignManifests(List.of(campaignId)));
  }

  /** Returns the distinct versions of the agents' copies, by campaign ID. */
  Map<String, List<Version>> listVersions() {
    return Lists.groupBy(List.copyOf(holders.keySet()), Version::campaignId);
  }

  List<String> listDamagedIds() {
    return holders.keySet().stream().filter(Version::damaged).map(Version::campaignId).toList();
  }

  int countSilentAgents() {
    return silentAgents.size();
  }

  boolean isAnySilent(Collection<Endpoint> agents) {
    return !Collections.disjoint(silentAgents, agents);
  }

  /** Returns a copy of each of {@code versions} that an agent still delivers. */
  List<CampaignManifest> fetchManifests(List<Version> versions) {
    List<CampaignManifest> manifests = new ArrayList<>();
    for (Version version : versions) {
      Replies<List<CampaignManifest>> replies =
          fleet.callAgents(
              List.of(Objects.requireNonNull(holders.get(version))),
              REPLY_TIMEOUT,
              (agent, client) ->
                  client.getApi().listCampaignManifests(List.of(version.campaignId())));
      (replies.failures().isEmpty() ? replies : fetchCopies(fleet, version.campaignId()))
          .values()
          .values()
          .forEach(manifests::addAll);
    }
    return manifests;
  }
}
