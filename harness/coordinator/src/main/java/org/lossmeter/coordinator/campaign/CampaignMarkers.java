package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.CampaignMarker;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.coordinator.fleet.Replies;

/**
 * Keeps the agents' copies of one campaign's marker current. Confined to the scheduler's thread.
 */
final class CampaignMarkers {
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(15);

  /** Bounds the size of a marker, which every agent receives after each new finding. */
  private static final int MAX_FINDING_COUNT = 1_000;

  private final CampaignContext context;
  private final KnownFindings findings;
  private final Set<Endpoint> currentAgents = new HashSet<>();
  private @Nullable CampaignMarker lastMarker;

  CampaignMarkers(CampaignContext context, KnownFindings findings) {
    this.context = context;
    this.findings = findings;
  }

  /** Returns the merged copies of the reachable agents, by campaign ID. */
  static Map<String, CampaignMarker> listMarkers(Fleet fleet, String planDigest) {
    return fleet
        .callAgents(
            fleet.listAgents(),
            REPLY_TIMEOUT,
            (agent, client) -> client.getApi().listCampaignMarkers(planDigest))
        .values()
        .values()
        .stream()
        .flatMap(List::stream)
        .collect(
            Collectors.toMap(
                CampaignMarker::campaignId, Function.identity(), CampaignMarker::mergeWith));
  }

  /** Adds what the campaign's earlier coordinators knew to the known findings. */
  void loadFindings() {
    CampaignIdentity identity = context.identity();
    CampaignMarker marker =
        listMarkers(context.getFleet(), identity.planDigest()).get(identity.campaignId());
    if (marker != null) {
      marker.findings().forEach(findings::addFinding);
    }
  }

  /**
   * Sends the marker to each agent that lacks its current version, and returns whether any has it.
   */
  boolean publishMarker(CampaignMarker.Status status) throws IOException {
    Fleet fleet = context.getFleet();
    if (fleet.isLocal()) {
      // The local agent's files are part of the output directory.
      return true;
    }
    CampaignIdentity identity = context.identity();
    CampaignMarker marker =
        new CampaignMarker(
            identity.campaignId(),
            identity.planDigest(),
            identity.toLabels(),
            context.directory().toRealPath().toString(),
            fleet.getGeneration(),
            status,
            findings.getFindings().entrySet().stream()
                .limit(MAX_FINDING_COUNT)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
    if (!marker.equals(lastMarker)) {
      lastMarker = marker;
      currentAgents.clear();
    }
    List<Endpoint> recipients =
        fleet.listAgents().stream().filter(agent -> !currentAgents.contains(agent)).toList();
    Replies<Void> replies =
        fleet.callAgents(
            recipients,
            STORE_TIMEOUT,
            (agent, client) -> client.getApi().storeCampaignMarker(fleet.getGeneration(), marker));
    currentAgents.addAll(replies.values().keySet());
    return !currentAgents.isEmpty();
  }
}
