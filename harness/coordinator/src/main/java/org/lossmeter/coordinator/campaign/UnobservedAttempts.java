package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.report.TrialFiles;

/**
 * The remote attempts that ran on without a coordinator. One may have committed a loss, so its
 * trial is pending until its ledger's machines have been asked. Confined to the scheduler's thread.
 */
final class UnobservedAttempts {

  private final CampaignContext context;
  private final TrialQueue queue;
  private final Map<Path, AttemptInfo> infos = new TreeMap<>();

  UnobservedAttempts(CampaignContext context, TrialQueue queue) {
    this.context = context;
    this.queue = queue;
  }

  /** Durably adds the attempt, unless a coordinator has seen it end. */
  void addAttempt(AttemptInfo info) throws IOException {
    AttemptKey key = AttemptKey.of(info);
    Path directory = key.resolveDirectory(context.directory());
    AttemptDirectory files = new AttemptDirectory(directory);
    if (!AttemptKey.hasLocalAgent(info) && !TrialFiles.hasOutcome(directory)) {
      files.markUnobserved();
    }
    if (files.isUnobserved()) {
      infos.put(directory, info);
      queue.setUnobserved(key, true);
    }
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

  /**
   * Call it once everything that {@code listedAgents} hold has been collected. The {@code
   * unfinished} attempts still run, and stay pending.
   */
  void removeCollected(Collection<Endpoint> listedAgents, Set<AttemptKey> unfinished)
      throws IOException {
    removeListedAgents(listedAgents);
    if (!queue.getUnlistedAgents().isEmpty()) {
      context.logLine(
          "The agents %s have not replied since the campaign was rebuilt, and may hold an attempt with a loss. Continue with --resume once they are reachable, or, if their disks are lost, removed from the inventory."
              .formatted(queue.getUnlistedAgents()));
    }
    for (Path directory : List.copyOf(infos.keySet())) {
      AttemptInfo info = Objects.requireNonNull(infos.get(directory));
      if ((info.hasLedgerMajorityIn(listedAgents) && !unfinished.contains(AttemptKey.of(info)))
          || new AttemptDirectory(directory).hasCommittedRecording()) {
        new AttemptDirectory(directory).markObserved();
        infos.remove(directory);
        queue.setUnobserved(AttemptKey.of(info), false);
      } else {
        context.logLine(
            "%s ran on without a coordinator, and may have found a loss. Continue with --resume once its agents %s are reachable, or, if their disks are lost, delete that directory and run data --attempt %s --prune-all."
                .formatted(directory, new TreeSet<>(info.placement().values()), info.attemptId()));
      }
    }
  }
}
