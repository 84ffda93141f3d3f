package org.lossmeter.controller.round;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.log.LogKey;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.RestoreObservation;

/** Copies what the restores found and repaired from the agents to the ledger. */
final class RestoreLog {
  private final TrialContext context;
  private final DecisionProposal.Store damageStore;
  private final Set<RestoreObservation> observations = new LinkedHashSet<>();
  private CompletableFuture<?> lastDecision = Futures.createCompleted();

  /** Adopts the observations of earlier controllers. */
  RestoreLog(TrialContext context, DecisionProposal.Store damageStore) {
    this.damageStore = damageStore;
    this.context = context;
    for (Optional<RestoreObservation> recovered = context.log().findRecovered(getNextKey());
        recovered.isPresent();
        recovered = context.log().findRecovered(getNextKey())) {
      observations.add(recovered.get());
    }
  }

  List<RestoreObservation> listObservations(int round) {
    return observations.stream().filter(observation -> observation.round() == round).toList();
  }

  /** Adds what {@code agent} has observed, and starts to decide it. */
  CompletableFuture<Void> fetchObservations(AgentPort agent) {
    return context
        .timers()
        .awaitReply(agent.listRestoreObservations(), AgentGroup.REPLY_TIMEOUT)
        .thenAccept(reported -> reported.forEach(this::addObservation));
  }

  CompletableFuture<?> awaitDecisions() {
    return lastDecision;
  }

  private void addObservation(RestoreObservation observation) {
    LogKey<RestoreObservation> key = getNextKey();
    if (observations.add(observation)) {
      DecisionProposal.Store store =
          observation.kind().isDamage() ? damageStore : DecisionProposal.Store.NONE;
      lastDecision =
          lastDecision.thenCompose(unused -> context.log().decideValue(key, observation, store));
      context.timers().superviseTask(lastDecision);
    }
  }

  private LogKey<RestoreObservation> getNextKey() {
    return new LogKey<>("restore/" + observations.size(), RestoreObservation.class);
  }
}
