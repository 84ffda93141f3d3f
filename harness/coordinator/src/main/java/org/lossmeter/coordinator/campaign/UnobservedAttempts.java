package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.CollectionState;
import org.lossmeter.report.TrialFiles;

/**
 * The attempts of which an agent may hold evidence that no coordinator has collected. The mark in
 * an attempt's directory decides that. It keeps the trial pending, and those agents from counting
 * as drained. Confined to the scheduler's thread.
 */
final class UnobservedAttempts {
  private final CampaignContext context;
  private final TrialQueue queue;
  private final RunningAttempts running;
  private final Map<Path, AttemptInfo> infos = new TreeMap<>();

  UnobservedAttempts(CampaignContext context, TrialQueue queue, RunningAttempts running) {
    this.context = context;
    this.queue = queue;
    this.running = running;
  }

  /** Durably adds the attempt, unless a coordinator has collected it. */
  void addAttempt(AttemptInfo info) throws IOException {
    Path directory = AttemptKey.of(info).resolveDirectory(context.directory());
    if (!TrialFiles.hasOutcome(directory)) {
      new AttemptDirectory(directory).markUnobserved();
    }
    updateAttempt(info);
  }

  /** Adds or removes the attempt, according to its mark. */
  void updateAttempt(AttemptInfo info) throws IOException {
    AttemptKey key = AttemptKey.of(info);
    Path directory = key.resolveDirectory(context.directory());
    AttemptDirectory files = new AttemptDirectory(directory);
    boolean marked = files.isUnobserved();
    if (marked) {
      infos.put(directory, info);
    } else {
      infos.remove(directory);
    }
    queue.setUnobserved(key, marked);
    context
        .getFleet()
        .holdAgents(
            info.attemptId(),
            marked ? files.readCollectionState().listMissingAgents(info.listAgents()) : Set.of());
  }

  /**
   * Returns the attempts that have a result and no runner. A local agent knows nothing of an
   * inventory's attempts, nor the reverse.
   */
  List<AttemptInfo> listCollectableAttempts() {
    return infos.values().stream()
        .filter(info -> AttemptKey.hasLocalAgent(info) == context.getFleet().isLocal())
        .filter(info -> queue.findResult(AttemptKey.of(info)) != null)
        .filter(info -> !running.hasStarted(AttemptKey.of(info)))
        .toList();
  }

  /** An agent that the operator has removed from the inventory counts as listed. */
  void removeListedAgents(Collection<Endpoint> listedAgents) {
    Set<Endpoint> inventory = Set.copyOf(context.getFleet().listAgents());
    queue.setUnlistedAgents(
        queue.getUnlistedAgents().stream()
            .filter(agent -> !listedAgents.contains(agent))
            .filter(agent -> context.getFleet().isLocal() || inventory.contains(agent))
            .toList());
  }

  /** Says what keeps the campaign from being sealed, and what to do about it. */
  void logPendingAttempts() throws IOException {
    if (!queue.getUnlistedAgents().isEmpty()) {
      context.logLine(
          "The agents %s have not replied since the campaign was rebuilt, and may hold an attempt with a loss. Continue with --resume once they are reachable, or, if their disks are lost, removed from the inventory."
              .formatted(queue.getUnlistedAgents()));
    }
    for (Map.Entry<Path, AttemptInfo> entry : infos.entrySet()) {
      AttemptInfo info = entry.getValue();
      CollectionState state = new AttemptDirectory(entry.getKey()).readCollectionState();
      Set<String> agents = new TreeSet<>();
      state.listMissingAgents(info.listAgents()).forEach(agent -> agents.add(agent.toString()));
      context.logLine(
          "%s ran on without a coordinator or was not fully collected, and may have found a loss. %sContinue with --resume once its agents %s can deliver their files, or, if their disks are lost, delete that directory and run data --attempt %s --prune-all."
              .formatted(
                  entry.getKey(),
                  state.failures().stream().findFirst().map(failure -> failure + ". ").orElse(""),
                  agents,
                  info.attemptId()));
    }
  }
}
