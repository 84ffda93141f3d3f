package org.lossmeter.coordinator.campaign;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.control.CampaignManifest;

/**
 * Decides which agents get each version of a manifest. Every agent learns of findings, seals and
 * each coordinator. The lists of attempts change with every start and grow with the inventory, so
 * sending each change of those to every agent would cost the cube of its size. Not thread-safe.
 */
final class ManifestRecipients {
  /** This many agents, spread over the inventory, have the latest lists of attempts. */
  static final int REPLICA_COUNT = 32;

  private final Set<Endpoint> currentAgents = new HashSet<>();

  /** The agents whose copies lack at most changes of the lists of attempts. */
  private final Set<Endpoint> informedAgents = new HashSet<>();

  void recordUpdate(CampaignManifest previous, CampaignManifest next) {
    currentAgents.clear();
    CampaignManifest expected =
        previous
            .with()
            .sequenceNumber(next.sequenceNumber())
            .openAttempts(next.openAttempts())
            .uncountedAttemptIds(next.uncountedAttemptIds())
            .inventory(next.inventory())
            .build();
    if (!expected.equals(next)) {
      informedAgents.clear();
    }
  }

  void recordStored(Collection<Endpoint> agents) {
    currentAgents.addAll(agents);
    informedAgents.addAll(agents);
  }

  int countInformedAgents() {
    return informedAgents.size();
  }

  /** Returns those of {@code reachableAgents} that need the latest version. */
  List<Endpoint> listRecipients(List<Endpoint> reachableAgents) {
    int replicaCount = Math.min(REPLICA_COUNT, reachableAgents.size());
    Set<Endpoint> replicas = new HashSet<>();
    IntStream.range(0, replicaCount)
        .forEach(
            index ->
                replicas.add(reachableAgents.get(index * reachableAgents.size() / replicaCount)));
    return reachableAgents.stream()
        .filter(
            agent -> !(replicas.contains(agent) ? currentAgents : informedAgents).contains(agent))
        .toList();
  }
}
