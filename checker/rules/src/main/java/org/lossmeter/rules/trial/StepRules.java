package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.ProcessNames;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides whether each step affected everything that it was aimed at.
 *
 * @param endMillis the time after which no change is credited to {@code steps}
 */
public record StepRules(
    boolean externalManager, RoleHistory history, List<StepObservation> steps, long endMillis) {
  public List<StepEvidence> assessSteps() {
    return steps.stream().filter(step -> !step.wasSkipped()).map(this::assessStep).toList();
  }

  private StepEvidence assessStep(StepObservation step) {
    if (step.status() != StepObservation.Status.APPLIED) {
      return StepEvidence.of(step, false, step.detail());
    }
    return switch (step.action()) {
      case "wait", "heal" -> StepEvidence.of(step, true, step.detail());
      case "switchover" -> assessCount(step, countPromotions(step), List.of());
      case "load-burst" -> assessCount(step, step.countEffects("clients"), List.of());
      case "external" -> assessTargets(step, target -> hasChanged(step, target) ? 1 : 0);
      case "link-stall", "link-delay", "link-limit", "link-reset" -> assessLinks(step);
      default -> assessTargets(step, step::countEffects);
    };
  }

  private static StepEvidence assessCount(StepObservation step, long count, List<String> missed) {
    return StepEvidence.of(step, count > 0 && missed.isEmpty(), count, missed);
  }

  private static StepEvidence assessTargets(StepObservation step, ToLongFunction<String> effects) {
    List<String> missed =
        step.targets().stream().filter(target -> effects.applyAsLong(target) <= 0).toList();
    return assessCount(step, step.targets().stream().mapToLong(effects).sum(), missed);
  }

  /**
   * Every link that carries traffic needs a connection under the step's rule, between processes
   * that ran. One direction of it may be idle, but each of its targets needs some affected traffic.
   */
  private StepEvidence assessLinks(StepObservation step) {
    List<String> missed = new ArrayList<>();
    for (String target : step.targets()) {
      List<String> requiredPeers = new ArrayList<>(step.peers());
      requiredPeers.removeIf(peer -> !sendsTo(step, target, peer) && !sendsTo(step, peer, target));
      if (step.countTraffic(target) <= 0 && !requiredPeers.isEmpty()) {
        missed.add(target);
        continue;
      }
      for (String peer : requiredPeers) {
        if (!step.hasConnection(target, peer) || step.wasDown(target) || step.wasDown(peer)) {
          missed.add("the link between " + target + " and " + peer);
        }
      }
    }
    return assessCount(step, step.targets().stream().mapToLong(step::countTraffic).sum(), missed);
  }

  /** Replicas and workers or their routers talk to the primary, and a manager to every node. */
  private boolean sendsTo(StepObservation step, String process, String node) {
    if (ProcessNames.isWorker(process) && step.hasProcess(ProcessNames.formatRouter(process))) {
      return node.equals(ProcessNames.formatRouter(process));
    }
    boolean client = ProcessNames.isWorker(process) || ProcessNames.isRouter(process);
    return process.startsWith("failover-manager")
        ? history.listNodes().contains(node)
        : isPrimary(step, node) && (client || history.listNodes().contains(process));
  }

  /** A change is no hook's effect if an earlier step, or the tool's reaction, explains it. */
  private boolean hasChanged(StepObservation step, String target) {
    List<StepObservation> causes = new ArrayList<>(steps.subList(0, steps.indexOf(step)));
    boolean silenced = causes.stream().anyMatch(cause -> cause.maySilence(target));
    causes.removeIf(cause -> !cause.mayCauseElection());
    boolean targeted = causes.stream().anyMatch(cause -> cause.targets().contains(target));
    // An earlier target that changes after the tool's promotion was released by this hook.
    causes.removeIf(cause -> externalManager && targeted && countPromotions(cause) > 0);
    long untilMillis = findNextStart(step);
    // A hook that is the failover tool promotes before it returns, give or take one probe.
    long returnMillis = step.endMillis() == null ? 0 : step.endMillis() + 1_000;
    boolean promoted =
        history.listPromotions(step.startMillis(), Math.min(untilMillis, returnMillis)).stream()
            .anyMatch(promotion -> promotion.node().equals(target) || isPrimary(step, target));
    return step.countEffects(target) > 0
        || (externalManager && promoted)
        || history.roles.listProcessChanges(target, step.startMillis(), untilMillis).stream()
            .anyMatch(role -> role != NodeRole.UNREACHABLE || !silenced)
        || (causes.isEmpty() && history.roles.hasChanged(target, step.startMillis(), untilMillis))
        || (!targeted && isPrimary(step, target) && countPromotions(step) > 0);
  }

  private int countPromotions(StepObservation step) {
    return history.listPromotions(step.startMillis(), findNextStart(step)).size();
  }

  private long findNextStart(StepObservation step) {
    return step.findNextInjectionMillis(steps).orElse(endMillis);
  }

  private boolean isPrimary(StepObservation step, String node) {
    return history.findLastPrimary(step.startMillis()).stream()
        .anyMatch(primary -> primary.node().equals(node));
  }
}
