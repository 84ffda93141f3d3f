package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.FaultEvidence;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

/** Decides whether each fault step affected everything that it was aimed at. */
final class StepRules {
  private static final String MANAGER = "failover-manager";

  private final RoleHistory history;
  private final List<StepObservation> steps;

  StepRules(RoleHistory history, List<StepObservation> steps) {
    this.history = history;
    this.steps = steps;
  }

  static void checkFault(@Nullable FaultEvidence fault, Map<Reason, String> reasons) {
    if (fault == null) {
      reasons.put(Reason.FAULT_MISSED, "the recording has no fault evidence");
      return;
    }
    List<String> missedSteps =
        fault.steps().stream()
            .filter(step -> !step.effective())
            .map(step -> "step '" + step.step() + "' had no effect (" + step.detail() + ")")
            .toList();
    if (fault.steps().isEmpty()) {
      reasons.put(Reason.FAULT_MISSED, "no fault step was injected");
    } else if (!missedSteps.isEmpty()) {
      reasons.put(Reason.FAULT_MISSED, String.join("; ", missedSteps));
    }
    if (!fault.completed()) {
      reasons.put(Reason.FAULT_INTERRUPTED, "the fault did not reach its last step");
    }
    if (!fault.unplannedDatabaseFaults().isEmpty()) {
      reasons.put(
          Reason.UNPLANNED_DATABASE_FAULT, String.join("; ", fault.unplannedDatabaseFaults()));
    }
  }

  static boolean isWorker(String process) {
    return process.startsWith("worker-");
  }

  List<StepEvidence> assessSteps() {
    return steps.stream()
        .filter(step -> step.status() != StepObservation.Status.SKIPPED)
        .map(this::assessStep)
        .toList();
  }

  private StepEvidence assessStep(StepObservation step) {
    if (step.status() != StepObservation.Status.APPLIED) {
      return createEvidence(step, false, step.detail());
    }
    return switch (step.action()) {
      case "wait", "heal" -> createEvidence(step, true, step.detail());
      case "switchover" -> assessSwitchover(step);
      case "external" ->
          assessTargets(
              step, "targets with an observed change", target -> hasChanged(step, target) ? 1 : 0);
      case "load-burst" ->
          createEvidence(step, "extra writes offered", countEffect(step, "clients"), List.of());
      case "link-stall", "link-delay", "link-limit" -> assessLinks(step, "bytes held");
      case "link-reset" -> assessLinks(step, "connections reset");
      case "disk-stall", "disk-delay", "disk-full" ->
          assessTargets(step, "disk operations affected", target -> countEffect(step, target));
      case "apply-stall" ->
          assessTargets(
              step, "nodes with an unapplied backlog", target -> countEffect(step, target));
      default -> assessTargets(step, "processes affected", target -> countEffect(step, target));
    };
  }

  private StepEvidence assessSwitchover(StepObservation step) {
    int promotionCount = history.listPromotions(step.startMillis(), findNextStart(step)).size();
    return createEvidence(step, "promotions", promotionCount, List.of());
  }

  private static StepEvidence assessTargets(
      StepObservation step, String unit, ToLongFunction<String> countByTarget) {
    return createEvidence(
        step,
        unit,
        step.targets().stream().mapToLong(countByTarget).sum(),
        step.targets().stream().filter(target -> countByTarget.applyAsLong(target) <= 0).toList());
  }

  /** The target's state changed before the next step, or it was the primary and got a successor. */
  private boolean hasChanged(StepObservation step, String target) {
    long untilMillis = findNextStart(step);
    return countEffect(step, target) > 0
        || history.hasChanged(target, step.startMillis(), untilMillis)
        || (isPrimary(step, target)
            && !history.listPromotions(step.startMillis(), untilMillis).isEmpty());
  }

  private long findNextStart(StepObservation step) {
    return steps.stream()
        .skip(steps.indexOf(step) + 1L)
        .filter(StepObservation::injectsFault)
        .mapToLong(StepObservation::startMillis)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Every link that carries traffic needs a connection under the step's rule, between processes
   * that ran. One direction of it may be idle, but each of its targets needs some affected traffic.
   */
  private StepEvidence assessLinks(StepObservation step, String unit) {
    List<String> missed = new ArrayList<>();
    long total = 0;
    for (String target : step.targets()) {
      Map<String, Long> countByPeer =
          step.effects().stream()
              .filter(effect -> effect.target().equals(target) && effect.peer() != null)
              .collect(Collectors.toMap(StepEffect::peer, StepEffect::count, Long::sum));
      long count = countByPeer.values().stream().mapToLong(Long::longValue).sum();
      List<String> requiredPeers =
          step.peers().stream()
              .filter(
                  peer -> carriesTraffic(step, target, peer) || carriesTraffic(step, peer, target))
              .toList();
      if (count <= 0 && !requiredPeers.isEmpty()) {
        missed.add(target);
      } else {
        requiredPeers.stream()
            .filter(
                peer ->
                    !countByPeer.containsKey(peer) || wasDown(step, target) || wasDown(step, peer))
            .forEach(peer -> missed.add("the link between " + target + " and " + peer));
      }
      total += count;
    }
    return createEvidence(step, unit, total, missed);
  }

  /** Workers and replicas talk to the primary, and the failover manager to every node. */
  private boolean carriesTraffic(StepObservation step, String process, String node) {
    return process.startsWith(MANAGER)
        ? history.hasNode(node)
        : isPrimary(step, node) && (isWorker(process) || history.hasNode(process));
  }

  private boolean isPrimary(StepObservation step, String node) {
    return history
        .findLastPrimary(step.startMillis())
        .filter(primary -> primary.node().equals(node))
        .isPresent();
  }

  private static boolean wasDown(StepObservation step, String process) {
    return step.effects().contains(StepEffect.ofProcess(process, 0));
  }

  private static long countEffect(StepObservation step, String target) {
    return step.effects().stream()
        .filter(effect -> effect.target().equals(target))
        .mapToLong(StepEffect::count)
        .sum();
  }

  private static StepEvidence createEvidence(
      StepObservation step, String unit, long count, List<String> missed) {
    return createEvidence(
        step,
        count > 0 && missed.isEmpty(),
        unit + ": " + count + (missed.isEmpty() ? "" : ", none for " + String.join(", ", missed)));
  }

  private static StepEvidence createEvidence(
      StepObservation step, boolean effective, String detail) {
    return new StepEvidence(step.name(), step.action(), step.targets(), effective, detail);
  }
}
