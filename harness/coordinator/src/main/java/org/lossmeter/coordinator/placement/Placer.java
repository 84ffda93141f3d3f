package org.lossmeter.coordinator.placement;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.lossmeter.common.Endpoint;
import org.lossmeter.common.UsageException;
import org.lossmeter.settings.PlacementMode;
import org.lossmeter.settings.Role;

/** Decides whether a trial starts now, and on which machines. Performs no I/O. */
public final class Placer {
  /** Machines fill to this multiple of the mean utilization, which makes up for fragmentation. */
  private static final double PACKING_FACTOR = 1.25;

  private static final int MAX_LEDGER_NODES_BESIDE_TRIAL = 12;

  private Placer() {}

  /**
   * Returns the placements of the first of {@code trials} that can start now, in order. The others
   * must wait. The machines are loaded evenly unless denser packing starts more trials.
   */
  public static List<Placement> placeTrials(
      Iterator<TrialDemand> trials, List<MachineLoad> machines) {
    Map<TrialDemand, Optional<IdealPlacement>> idealsByDemand = new HashMap<>();
    List<IdealPlacement> ideals = new ArrayList<>();
    Resources capacity = sumCapacity(machines);
    Resources total =
        machines.stream().map(MachineLoad::reserved).reduce(Resources.NONE, Resources::plus);
    // Memory is never overcommitted, so it bounds the trials that are worth examining.
    while (trials.hasNext() && total.memoryBytes() <= capacity.memoryBytes()) {
      Optional<IdealPlacement> ideal =
          idealsByDemand.computeIfAbsent(
              trials.next(), trial -> IdealPlacement.findPlacement(trial, machines));
      if (ideal.isEmpty()) {
        break;
      }
      ideals.add(ideal.get());
      total = total.plus(ideal.get().placement().sumResources());
    }
    double utilization = total.computeShare(capacity);
    Optional<List<Placement>> all =
        utilization <= 1 ? balanceTrials(ideals, machines) : Optional.empty();
    return all.orElseGet(
        () -> balanceLongestPrefix(ideals, packTrials(ideals, machines, utilization), machines));
  }

  /**
   * Returns the placement that the trial gets when it runs alone.
   *
   * @throws UsageException if the machines have too little memory or disk
   */
  public static Placement requirePlacement(TrialDemand trial, List<MachineLoad> machines) {
    return findPlacement(trial, machines)
        .orElseThrow(() -> new UsageException(describeShortage(trial, machines)));
  }

  /** Like {@link #requirePlacement}, but empty if the machines have too little memory or disk. */
  public static Optional<Placement> findPlacement(TrialDemand trial, List<MachineLoad> machines) {
    return IdealPlacement.findPlacement(trial, machines).map(IdealPlacement::placement);
  }

  /** Returns how many copies of the trial, up to {@code limit}, can run at once. */
  public static int countConcurrentTrials(
      TrialDemand trial, List<MachineLoad> machines, int limit) {
    return placeTrials(Collections.nCopies(limit, trial).iterator(), machines).size();
  }

  public static Resources sumCapacity(List<MachineLoad> machines) {
    return machines.stream().map(MachineLoad::capacity).reduce(Resources.NONE, Resources::plus);
  }

  /** Chooses which of an attempt's {@code reachableAgents} takes over its controller. */
  public static Optional<Endpoint> chooseControllerAgent(
      Placement placement, List<Endpoint> reachableAgents) {
    return reachableAgents.stream()
        .min(
            Comparator.comparingLong(
                agent ->
                    FailureDomains.computePenalty(
                        Role.CONTROLLER,
                        placement.processesByAgent().getOrDefault(agent, List.of()))));
  }

  /**
   * Chooses a machine with capacity for {@code process}, which {@code placement} has on a lost one.
   * It is never one with another ledger node of the attempt.
   *
   * @param ranks a machine with a lower rank is preferred to an emptier one
   */
  public static Optional<Endpoint> chooseReplacementAgent(
      Placement placement,
      ProcessDemand process,
      List<MachineLoad> machines,
      ToIntFunction<Endpoint> ranks) {
    Map<Endpoint, List<ProcessDemand>> assigned = placement.processesByAgent();
    List<Endpoint> ledgerAgents = placement.listAgents(role -> role == Role.LEDGER);
    Resources required = placement.traffic().sumMachineResources(List.of(process));
    return machines.stream()
        .filter(machine -> !ledgerAgents.contains(machine.agent()))
        .map(machine -> machine.withReserved(machine.reserved().plus(required)))
        .filter(MachineLoad::hasEnoughMemoryAndDisk)
        .filter(MachineLoad::hasEnoughDescriptors)
        // A running attempt cannot wait for cores, so a full machine is better than none.
        .min(
            Comparator.<MachineLoad>comparingLong(
                    machine ->
                        FailureDomains.computePenalty(
                            process.role(), assigned.getOrDefault(machine.agent(), List.of())))
                .thenComparingInt(MachineLoad::backoffCount)
                .thenComparingInt(machine -> ranks.applyAsInt(machine.agent()))
                .thenComparingDouble(MachineLoad::computeUtilization))
        .map(MachineLoad::agent);
  }

  /**
   * Gives ledger nodes machines of their own, unless more trials start without that, or those
   * machines would also have to run trials.
   */
  private static List<Placement> packTrials(
      List<IdealPlacement> ideals, List<MachineLoad> machines, double meanUtilization) {
    List<Placement> dedicated =
        packTrials(ideals, machines, meanUtilization, LedgerPolicy.DEDICATED);
    boolean overlaps =
        machines.stream().allMatch(MachineLoad::hasDataPath)
            || hasTrialBesideManyLedgerNodes(dedicated);
    if (!hasCompactTrial(ideals) || (dedicated.size() == ideals.size() && !overlaps)) {
      return dedicated;
    }
    List<Placement> shared = packTrials(ideals, machines, meanUtilization, LedgerPolicy.SHARED);
    return shared.size() > dedicated.size() || (shared.size() == dedicated.size() && overlaps)
        ? shared
        : dedicated;
  }

  private static boolean hasTrialBesideManyLedgerNodes(List<Placement> placements) {
    Map<Endpoint, Long> nodeCounts =
        placements.stream()
            .flatMap(placement -> placement.listAgents(role -> role == Role.LEDGER).stream())
            .collect(Collectors.groupingBy(agent -> agent, Collectors.counting()));
    return placements.stream()
        .flatMap(placement -> placement.listDataPathAgents().stream())
        .anyMatch(agent -> nodeCounts.getOrDefault(agent, 0L) > MAX_LEDGER_NODES_BESIDE_TRIAL);
  }

  /** {@code meanUtilization} is the share of all machines that running and queued trials need. */
  private static List<Placement> packTrials(
      List<IdealPlacement> ideals,
      List<MachineLoad> machines,
      double meanUtilization,
      LedgerPolicy ledgerPolicy) {
    double targetUtilization = Math.min(1, meanUtilization * PACKING_FACTOR);
    List<Placement> placements = new ArrayList<>();
    List<MachineLoad> remaining = machines;
    for (IdealPlacement ideal : ideals) {
      Optional<Placement> packed =
          new BinPacker(remaining, targetUtilization, ideal.placement().undersized(), ledgerPolicy)
              .packTrial(ideal.trial())
              .filter(ideal::isMatchedBy);
      if (packed.isEmpty() && !remaining.stream().allMatch(MachineLoad::isIdle)) {
        break;
      }
      Placement placement = packed.orElse(ideal.placement());
      placements.add(placement);
      remaining = placement.addReservations(remaining);
    }
    return placements;
  }

  /** Returns {@code packed} unless at least as many trials fit on evenly loaded machines. */
  private static List<Placement> balanceLongestPrefix(
      List<IdealPlacement> ideals, List<Placement> packed, List<MachineLoad> machines) {
    List<Placement> best = packed;
    for (int trialCount = Math.max(1, packed.size()); trialCount <= ideals.size(); trialCount++) {
      Optional<List<Placement>> balanced = balanceTrials(ideals.subList(0, trialCount), machines);
      if (balanced.isEmpty()) {
        break;
      }
      best = balanced.get();
    }
    return best;
  }

  /** Returns empty if a trial is compact, because balancing would scatter its ledger nodes. */
  private static Optional<List<Placement>> balanceTrials(
      List<IdealPlacement> ideals, List<MachineLoad> machines) {
    return hasCompactTrial(ideals)
        ? Optional.empty()
        : BalancedPlacer.placeTrials(ideals, machines);
  }

  private static boolean hasCompactTrial(List<IdealPlacement> ideals) {
    return ideals.stream().anyMatch(ideal -> ideal.trial().mode() == PlacementMode.COMPACT);
  }

  private static String describeShortage(TrialDemand trial, List<MachineLoad> machines) {
    Resources required = ResourceModel.sumResources(trial.processes());
    Resources available = sumCapacity(machines);
    String resource =
        trial.mode() == PlacementMode.COMPACT
            ? "memory or disk on one machine for placement: compact"
            : "memory or disk on single machines";
    if (required.diskBytes() > available.diskBytes()) {
      resource = "disk space";
    } else if (required.memoryBytes() > available.memoryBytes()) {
      resource = "memory";
    }
    return "not enough %s: a trial needs about %s, and %s are available; lower load.rate, load.duration, load.writes or load.workers"
        .formatted(resource, required, available);
  }
}
