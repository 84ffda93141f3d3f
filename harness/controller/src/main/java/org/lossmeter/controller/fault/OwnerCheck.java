package org.lossmeter.controller.fault;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.agents.AgentGroup;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.rules.trial.HarnessFailureRules;

/**
 * Keeps an owner agent that was paused or cut off from changing a cluster that has another owner by
 * now. A run stops the cluster's earlier attempts on every agent that it reaches before it starts
 * one, so an attempt that is active on a majority of its agents has no successor.
 */
record OwnerCheck(TrialContext context) {
  /** Completes at once for servers that lossmeter started, and for an attempt with one agent. */
  CompletableFuture<Void> confirmOwner() {
    return context.plan().settings().database().cluster() == null
            || context.agents().getAll().size() == 1
        ? Futures.createCompleted()
        : context
            .timers()
            .callWithRetries(
                "confirming that no other agent owns the cluster",
                HarnessFailureRules.AGENT_LEASE,
                () -> context.timers().awaitReply(pollMajority(), AgentGroup.REPLY_TIMEOUT));
  }

  /** Waits for no agent beyond a majority, so that a silent one delays no step. */
  private CompletableFuture<Void> pollMajority() {
    List<AgentPort> agents = context.agents().getAll();
    AtomicInteger activeCount = new AtomicInteger();
    CompletableFuture<Void> majority = new CompletableFuture<>();
    Futures.awaitAll(
            agents.stream()
                .map(
                    agent ->
                        agent
                            .getAttempt()
                            .thenAccept(
                                status -> {
                                  if (status.active()
                                      && activeCount.incrementAndGet() > agents.size() / 2) {
                                    majority.complete(null);
                                  }
                                })))
        .whenComplete(
            (unused, failure) ->
                majority.completeExceptionally(
                    new IOException(
                        "the attempt is active on only %d of its %d agents"
                            .formatted(activeCount.get(), agents.size()))));
    return majority;
  }
}
