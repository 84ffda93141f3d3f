package org.lossmeter.coordinator.attempt;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.fleet.FailedCallException;
import org.lossmeter.coordinator.fleet.Replacement;
import org.lossmeter.settings.AttemptPlan;
import org.lossmeter.settings.ProcessPlan;
import org.lossmeter.settings.Role;

/** Gives the lost ledger nodes of one attempt other machines. Confined to the attempt's thread. */
final class LedgerReplacer {
  private final AttemptContext context;
  private final AttemptAgents agents;
  private final AttemptSupervisor supervisor;
  private final Path directory;
  private final List<Runnable> releases = new ArrayList<>();
  private final Set<ProcessPlan> unreplacedNodes = new HashSet<>();

  LedgerReplacer(
      AttemptContext context, AttemptAgents agents, AttemptSupervisor supervisor, Path directory) {
    this.context = context;
    this.agents = agents;
    this.supervisor = supervisor;
    this.directory = directory;
  }

  /** Returns the node that the supervisor's plan no longer has. No agent has the new plan yet. */
  Optional<ProcessPlan> replaceLostNode(AttemptPoll poll, Duration elapsed) throws IOException {
    CatchUpLimit limit = context.catchUpLimit();
    limit.recordPoll(poll, elapsed);
    AttemptPlan plan = supervisor.getPlan();
    ProcessPlan lost = supervisor.findLostLedgerNode(poll, elapsed).orElse(null);
    if (lost == null
        || !limit.tryBeginCatchUp(plan.attemptId(), findSourceAgents(plan, lost), elapsed)) {
      return Optional.empty();
    }
    Optional<ProcessPlan> replaced = replaceNode(poll, lost);
    if (replaced.isEmpty()) {
      limit.endCatchUp(plan.attemptId());
    }
    return replaced;
  }

  private static Set<Endpoint> findSourceAgents(AttemptPlan plan, ProcessPlan lost) {
    return plan.getProcesses(Role.LEDGER).stream()
        .map(ProcessPlan::agent)
        .filter(agent -> !agent.equals(lost.agent()))
        .collect(Collectors.toSet());
  }

  private Optional<ProcessPlan> replaceNode(AttemptPoll poll, ProcessPlan lost) throws IOException {
    AttemptPlan plan = supervisor.getPlan();
    Set<Endpoint> usedAgents = new HashSet<>(agents.getAgents());
    plan.formerLedgerNodes().forEach(node -> usedAgents.add(node.agent()));
    Replacement replacement =
        context
            .fleet()
            .reserveReplacement(AttemptPlans.recoverPlacement(plan), lost.name(), usedAgents)
            .orElse(null);
    if (replacement == null) {
      if (unreplacedNodes.add(lost)) {
        context
            .log()
            .accept(
                "Warning: %s on %s is lost, and no machine is free to replace it."
                    .formatted(lost.name(), lost.agent()));
      }
      return Optional.empty();
    }
    Endpoint address = prepareSpare(replacement.agent(), plan, lost).orElse(null);
    // A running node may still be recovering. It and the replacement would wait for each other.
    if (address == null
        || !agents.probeLedgerMajority(poll.listActiveAgents(), List.of(lost.name()))) {
      replacement.release().run();
      return Optional.empty();
    }
    agents.addAgent(replacement.agent());
    releases.add(replacement.release());
    supervisor.replaceLedgerNode(lost.name(), replacement.agent(), address);
    // A later coordinator looks for the recording on a majority of these machines.
    AttemptInfo.of(supervisor.getPlan()).writeTo(directory);
    context
        .log()
        .accept(
            "Replacing %s on %s with a new node on %s."
                .formatted(lost.name(), lost.agent(), replacement.agent()));
    return Optional.of(lost);
  }

  /** After a failure, other spares come first, and this one is tried again after its backoff. */
  private Optional<Endpoint> prepareSpare(Endpoint agent, AttemptPlan plan, ProcessPlan lost) {
    try {
      return Optional.of(agents.prepareSpare(agent, plan.settings(), lost.name()));
    } catch (FailedCallException e) {
      context.fleet().recordFailure(agent);
      context.log().accept("Warning: " + e.getMessage());
      return Optional.empty();
    }
  }

  void releaseMachines() {
    context.catchUpLimit().endCatchUp(supervisor.getPlan().attemptId());
    releases.forEach(Runnable::run);
    releases.clear();
  }
}
