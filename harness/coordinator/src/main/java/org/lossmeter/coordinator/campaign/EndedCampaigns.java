package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.coordinator.fleet.Fleet;

/** The agents' record of the campaigns whose run has ended. One agent's copy suffices. */
public record EndedCampaigns(Fleet fleet) {
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(1);

  public Set<String> listCampaignIds() {
    return fleet
        .callAgents(
            fleet.listAgents(),
            REPLY_TIMEOUT,
            (agent, client) -> client.getApi().listEndedCampaigns())
        .values()
        .values()
        .stream()
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  /** Returns whether any agent stored {@code ended}. */
  boolean setEnded(CampaignIdentity identity, boolean ended) {
    return !fleet
        .callAgents(
            fleet.listAgents(),
            REPLY_TIMEOUT,
            (agent, client) ->
                client
                    .getApi()
                    .setCampaignEnded(fleet.getGeneration(), identity.campaignId(), ended))
        .values()
        .isEmpty();
  }
}
