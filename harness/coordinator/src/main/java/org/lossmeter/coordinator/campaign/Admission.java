package org.lossmeter.coordinator.campaign;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Endpoint;
import org.lossmeter.coordinator.fleet.Reservations;
import org.lossmeter.coordinator.fleet.SlowMachines;
import org.lossmeter.coordinator.placement.DiskGrowth;
import org.lossmeter.coordinator.placement.MachineLoad;
import org.lossmeter.coordinator.placement.Placement;
import org.lossmeter.coordinator.placement.Placer;
import org.lossmeter.coordinator.placement.TrialDemand;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.RoundTally;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.settings.TrialSettings;

/**
 * Decides which queued trials start, and where, and derives the machines' health from their
 * attempts. Performs no I/O and reads no clock. Not thread-safe.
 */
final class Admission {
  /** A trial that is degraded on yet more machines has settings that no machine sustains. */
  private static final int MAX_BLAMING_ATTEMPTS = 2;

  /** One or two rounds can fall short by chance. */
  private static final int SLOW_ROUND_COUNT = 3;

  /** Follows an attempt that lost its ledger before its fault. It doubles each time. */
  private static final Duration FIRST_BACKOFF = Duration.ofSeconds(10);

  private static final Duration MAX_BACKOFF = Duration.ofMinutes(5);

  record Start(CampaignTrial trial, Placement placement) {}

  /** The attempts that did not complete one trial. */
  private static final class FailedAttempts {
    final Set<Endpoint> avoidedAgents = new HashSet<>();
    int degradedCount;
    Duration backoff = Duration.ZERO;
    Duration dueTime = Duration.ZERO;
  }

  private final CampaignLimits limits;
  private final Reservations reservations;
  private final SlowMachines slowMachines;
  private final TrialShapes shapes = new TrialShapes();
  private final StaggeredStarts staggeredStarts;
  private final StartOrder startOrder;
  private final DiskProjection disks = new DiskProjection();
  private final Map<String, FailedAttempts> failuresByTrialId = new HashMap<>();

  Admission(CampaignLimits limits, Reservations reservations, SlowMachines slowMachines) {
    this.limits = limits;
    this.reservations = reservations;
    this.slowMachines = slowMachines;
    this.staggeredStarts = new StaggeredStarts(shapes, limits.maxParallel());
    this.startOrder = new StartOrder(shapes, limits.maxParallel());
  }

  /** Leaves out trials that cannot finish before the deadline, and those over the limit. */
  List<CampaignTrial> selectTrials(List<CampaignTrial> queued, int runningCount, Duration elapsed) {
    return startOrder.sortTrials(queued, Placer.sumCapacity(reservations.listMachines())).stream()
        .filter(
            trial ->
                limits.deadline() == null
                    || !limits.exceedsDeadline(
                        elapsed.plus(shapes.estimateShape(trial).duration())))
        .limit(Math.max(0, limits.maxParallel() - runningCount))
        .toList();
  }

  /**
   * Trials start in order, so that small ones cannot starve a large one. Only a rerun is passed,
   * because it may be waiting for another machine than the one that its last attempt left idle.
   *
   * @param selected the part of {@code queued} that {@link #selectTrials} returned
   */
  List<Start> placeTrials(
      List<CampaignTrial> selected,
      List<CampaignTrial> queued,
      List<MachineLoad> available,
      Duration elapsed) {
    List<CampaignTrial> trials = selected.stream().filter(trial -> isDue(trial, elapsed)).toList();
    Predicate<CampaignTrial> staggered =
        trial -> staggeredStarts.isStaggered(trial, queued, available);
    List<MachineLoad> machines = available.stream().map(reservations::applyUsage).toList();
    List<Start> starts = placePrefix(trials, machines, staggered, elapsed);
    List<CampaignTrial> waiting = trials.subList(starts.size(), trials.size());
    if (!waiting.isEmpty() && isRerun(waiting.get(0))) {
      List<MachineLoad> remaining = machines;
      for (Start start : starts) {
        remaining = start.placement.addReservations(remaining);
      }
      starts.addAll(
          placePrefix(
              waiting.stream().filter(trial -> !isRerun(trial)).toList(),
              remaining,
              staggered,
              elapsed));
    }
    return starts;
  }

  /**
   * Returns whether a running attempt should end after its current round, so that another machine
   * runs the remaining ones.
   *
   * @param shortfallRounds the numbers of the attempt's rounds that offered too little load
   * @param machines supplies the available machines
   */
  boolean shouldMoveAttempt(
      String trialId,
      TrialSettings settings,
      Placement placement,
      Set<Integer> shortfallRounds,
      Supplier<List<MachineLoad>> machines) {
    int lastRound = shortfallRounds.stream().max(Integer::compare).orElse(0);
    FailedAttempts failures = failuresByTrialId.get(trialId);
    // A planned harness fault and an existing cluster would be the same on any machine.
    if (lastRound + 1 >= settings.fault().count()
        || !IntStream.range(0, SLOW_ROUND_COUNT)
            .allMatch(age -> shortfallRounds.contains(lastRound - age))
        || !settings.harnessFaults().isEmpty()
        || settings.database().cluster() != null
        || (failures != null && failures.degradedCount >= MAX_BLAMING_ATTEMPTS)) {
      return false;
    }
    List<Endpoint> dataPathAgents = placement.listDataPathAgents();
    return machines.get().stream()
        .anyMatch(machine -> !machine.slow() && !dataPathAgents.contains(machine.agent()));
  }

  void recordStart(Start start, Duration elapsed) {
    startOrder.recordStart(start.trial);
    staggeredStarts.recordStart(start.trial, start.placement, reservations.listMachines(), elapsed);
    disks.recordStart(
        start.trial.id(), start.placement, shapes.estimateShape(start.trial).growth(), elapsed);
  }

  /** Returns the trials that must stop growing, at most one for each disk that is about to fill. */
  List<String> listExcessTrialIds(Predicate<String> isGrowing, Duration elapsed) {
    return reservations.listMachines().stream()
        .flatMap(
            machine ->
                disks
                    .findExcessTrial(
                        machine, reservations.getFreeDiskBytes(machine.agent()), isGrowing, elapsed)
                    .stream())
        .toList();
  }

  void recordCompletion(
      CampaignTrial trial, Placement placement, AttemptSummary summary, Duration elapsed) {
    disks.recordEnd(trial.id(), placement);
    boolean degraded = isDegraded(trial, summary);
    List<Endpoint> dataPathAgents = placement.listDataPathAgents();
    boolean ledgerLost = TrialQueue.hasLostLedger(trial, summary);
    if (ledgerLost) {
      reservations.recordLostLedger(placement);
    } else {
      reservations.recordHealth(placement, degraded);
    }
    if (!degraded && AttemptRules.isComplete(summary)) {
      failuresByTrialId.remove(trial.id());
      dataPathAgents.forEach(slowMachines::recordHealthyAttempt);
      return;
    }
    FailedAttempts failures =
        failuresByTrialId.computeIfAbsent(trial.id(), trialId -> new FailedAttempts());
    if (ledgerLost && !summary.evidence().faultBegan()) {
      failures.backoff =
          failures.backoff.isZero()
              ? FIRST_BACKOFF
              : Collections.min(List.of(failures.backoff.multipliedBy(2), MAX_BACKOFF));
      failures.dueTime = elapsed.plus(failures.backoff);
    }
    // After a second failure, the cause may be on the ledger's machines, which many trials share.
    failures.avoidedAgents.addAll(
        failures.avoidedAgents.isEmpty() ? dataPathAgents : placement.processesByAgent().keySet());
    if (degraded
        && !isDegradedByChance(summary)
        && ++failures.degradedCount <= MAX_BLAMING_ATTEMPTS) {
      dataPathAgents.forEach(slowMachines::recordDegradedAttempt);
    }
  }

  /** Returns whether the attempt shows the symptoms of slow or overloaded machines. */
  private static boolean isDegraded(CampaignTrial trial, AttemptSummary summary) {
    return TrialQueue.isDegradedBeforeFault(trial, summary)
        || (summary.reasons().contains(Reason.UNDER_LOAD)
            && (summary.evidence().rounds().planned() == 1 || !AttemptRules.isComplete(summary)));
  }

  private static boolean isDegradedByChance(AttemptSummary summary) {
    RoundTally rounds = summary.evidence().rounds();
    return rounds.conclusive() > 0
        && rounds.inconclusive() < Math.min(SLOW_ROUND_COUNT, rounds.planned());
  }

  private boolean isDue(CampaignTrial trial, Duration elapsed) {
    FailedAttempts failures = failuresByTrialId.get(trial.id());
    return failures == null || failures.dueTime.compareTo(elapsed) <= 0;
  }

  private boolean isRerun(CampaignTrial trial) {
    return failuresByTrialId.containsKey(trial.id());
  }

  /** A trial that may need the disk space of running ones is placed by itself. */
  private List<Start> placePrefix(
      List<CampaignTrial> trials,
      List<MachineLoad> machines,
      Predicate<CampaignTrial> staggered,
      Duration elapsed) {
    if (trials.isEmpty()) {
      return new ArrayList<>();
    }
    CampaignTrial first = trials.get(0);
    if (!staggered.test(first) && machines.stream().noneMatch(DiskProjection::isOvercommitted)) {
      return placeInOrder(trials, trials.stream().takeWhile(staggered.negate()), machines);
    }
    DiskGrowth growth = shapes.estimateShape(first).growth();
    return placeInOrder(
        trials,
        Stream.of(first),
        machines.stream()
            .map(
                machine ->
                    disks.projectLoad(
                        machine,
                        Reservations.computeUsableDiskBytes(
                            reservations.getFreeDiskBytes(machine.agent())),
                        growth,
                        elapsed))
            .map(machine -> staggeredStarts.withholdDisk(machine, first, elapsed))
            .toList());
  }

  private List<Start> placeInOrder(
      List<CampaignTrial> trials, Stream<CampaignTrial> prefix, List<MachineLoad> machines) {
    Set<Endpoint> suspectAgents = listSuspectAgents(machines);
    List<Start> starts = new ArrayList<>();
    for (Placement placement :
        Placer.placeTrials(
            prefix.map(trial -> estimateDemand(trial, suspectAgents)).iterator(), machines)) {
      starts.add(new Start(trials.get(starts.size()), placement));
    }
    return starts;
  }

  /**
   * In a full inventory the slow machines are the only idle ones, so a rerun would fail on one
   * after another. If most machines were found slow, they had a common cause, and none is suspect.
   */
  private static Set<Endpoint> listSuspectAgents(List<MachineLoad> machines) {
    Set<Endpoint> agents =
        machines.stream()
            .filter(machine -> machine.backoffCount() > 0)
            .map(MachineLoad::agent)
            .collect(Collectors.toSet());
    return agents.size() * 2 <= machines.size() ? agents : Set.of();
  }

  private TrialDemand estimateDemand(CampaignTrial trial, Set<Endpoint> suspectAgents) {
    TrialDemand demand = shapes.estimateShape(trial).demand();
    FailedAttempts failures = failuresByTrialId.get(trial.id());
    if (failures == null) {
      return demand;
    }
    Set<Endpoint> avoidedAgents = new HashSet<>(suspectAgents);
    avoidedAgents.addAll(failures.avoidedAgents);
    return demand.withAvoidedAgents(avoidedAgents);
  }
}
