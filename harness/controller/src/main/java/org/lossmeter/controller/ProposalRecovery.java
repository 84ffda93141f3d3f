package org.lossmeter.controller;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.log.DecisionProposal;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.history.SegmentId;
import org.lossmeter.recording.history.SegmentIndex;
import org.lossmeter.rules.trial.HarnessFailureRules;

/**
 * Has the ledger decide the findings that an earlier controller stored only on the agents.
 * Otherwise this controller would repeat a failed operation, whose success would replace the
 * finding.
 */
record ProposalRecovery(TrialContext context) {
  /** Must follow the recovery of the log, and precede every other use of it. */
  CompletableFuture<Void> adoptProposals() {
    return listSegments()
        .thenCompose(
            listings ->
                Futures.runInOrder(
                    new SegmentIndex(listings.values().stream().flatMap(List::stream).toList())
                        .listPendingProposals(),
                    id ->
                        fetchProposals(id, listHolders(listings, id))
                            .thenCompose(
                                proposals ->
                                    Futures.runInOrder(proposals, context.log()::adoptProposal))));
  }

  /**
   * Every agent gets each proposal, so a silent remote agent delays the takeover only briefly, and
   * one that the controller has left for its silence is not asked.
   */
  private CompletableFuture<Map<AgentPort, List<SegmentId>>> listSegments() {
    AgentGroup agents = context.agents();
    List<AgentPort> recipients =
        agents.getAll().stream()
            .filter(
                agent ->
                    agent.equals(agents.getLocalAgent())
                        || !agents.listFormerControllerAgents().contains(agent))
            .toList();
    return agents
        .callAgents(
            List.of(agents.getLocalAgent()),
            recipients,
            AgentGroup.REPLY_TIMEOUT,
            AgentPort::listSegments)
        .thenApply(
            replies -> {
              Map<AgentPort, List<SegmentId>> listings = new LinkedHashMap<>();
              replies.forEach(
                  (agent, reply) ->
                      Futures.streamSuccessful(List.of(reply))
                          .forEach(ids -> listings.put(agent, ids)));
              return listings;
            });
  }

  private static List<AgentPort> listHolders(
      Map<AgentPort, List<SegmentId>> listings, SegmentId id) {
    return listings.entrySet().stream()
        .filter(listing -> listing.getValue().contains(id))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Tries {@code holders} in turn, until one delivers the segment or all of them are lost. */
  private CompletableFuture<List<DecisionProposal>> fetchProposals(
      SegmentId id, List<AgentPort> holders) {
    AtomicInteger tryCount = new AtomicInteger();
    return context
        .timers()
        .callWithRetries(
            "fetching the segment " + id.formatFileName(),
            HarnessFailureRules.AGENT_LEASE.multipliedBy(2),
            () -> {
              List<AgentPort> remaining = new ArrayList<>(holders);
              remaining.removeIf(context.processMonitor()::isLost);
              if (remaining.isEmpty()) {
                return CompletableFuture.completedFuture(List.of());
              }
              AgentPort holder = remaining.get(tryCount.getAndIncrement() % remaining.size());
              return context
                  .timers()
                  .awaitReply(holder.fetchSegment(id), AgentGroup.REPLY_TIMEOUT)
                  .thenApply(segment -> DecisionProposal.listProposals(segment.recording()));
            });
  }
}
