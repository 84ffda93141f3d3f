package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** A step that the harness delays can make a fault harmless, although every step has its effect. */
record StepTimingRules(RoundObservation round, List<RoleObservation> roles, RoleHistory history) {
  /** A controller records what changed during its pause within this time after it resumes. */
  private static final long MAX_RESUMPTION_MILLIS = 250;

  /** Under the length of any gap, and over the time by which a gap can precede its pause. */
  private static final long GAP_MARGIN_MILLIS = 500;

  /** A built-in node needs longer to start only on an overloaded machine. */
  private static final long MAX_START_MILLIS = 2_000;

  void checkSteps(StepObservation first, Reasons reasons) {
    List<StepObservation> later =
        round.steps().stream()
            .skip(round.steps().indexOf(first) + 1L)
            .filter(step -> step.injectsFault() || isHeal(step))
            .toList();
    later.stream()
        .filter(step -> hasGapBetween(first, step))
        .findFirst()
        .ifPresent(step -> reasons.add(ReasonDetail.STEPS_UNOBSERVED, step.name()));
    HarnessObservation harness = round.harness();
    for (StepObservation step : later) {
      HarnessObservation.Delay delay = harness == null ? null : harness.delays().get(step.name());
      if (delay != null && mayHaveChangedOrder(step, delay)) {
        reasons.add(ReasonDetail.STEP_DELAYED, step.name(), delay.millis() - delay.dueMillis());
      }
    }
  }

  /**
   * Under {@code restart_as_primary}, a primary that restarts at once keeps its role. A slow exit
   * or start replaces that with a harmless failover. A real server's start time is its own
   * behavior.
   */
  void checkImmediateRestart(JsonNode settings, Reasons reasons) {
    StepObservation reference = round.findReferenceStep().orElse(null);
    if (reference == null || !settings.at("/failover/restart_as_primary").asBoolean()) {
      return;
    }
    String primary =
        history.findLastPrimary(reference.startMillis()).map(RoleObservation::node).orElse("");
    StepObservation restart =
        round.steps().stream()
            .skip(round.steps().indexOf(reference))
            .takeWhile(step -> !step.action().equals("wait"))
            .filter(step -> step.action().equals("restart") && step.countEffects(primary) > 0)
            .findFirst()
            .orElse(null);
    if (restart == null) {
      return;
    }
    if (settings.at("/database/type").asText().equals("builtin")
        && hasSlowStart(primary, reference.startMillis(), restart)) {
      reasons.add(ReasonDetail.SLOW_START, primary, restart.name());
    }
    long exitMillis = measureExitMillis(reference);
    if (exitMillis > MAX_START_MILLIS
        && history
            .listPromotions(reference.startMillis(), restart.startMillis() + MAX_START_MILLIS)
            .stream()
            .anyMatch(promotion -> !promotion.node().equals(primary))) {
      reasons.add(ReasonDetail.STEP_DELAYED, restart.name(), exitMillis);
    }
  }

  /** Returns how long lossmeter took to end the targets of {@code step}, or 0 if it ended none. */
  private static long measureExitMillis(StepObservation step) {
    Long endMillis = step.endMillis();
    return endMillis != null && step.hasImpact(Impact.EXIT) && !step.properties().external()
        ? endMillis - step.startMillis()
        : 0;
  }

  /**
   * The start can prove slow only after the promotion, unless a later step on the node delays it.
   */
  private boolean hasSlowStart(String node, long faultMillis, StepObservation restart) {
    long restartMillis = restart.startMillis();
    long promotionMillis =
        history.listPromotions(faultMillis, round.findEndMillis()).stream()
            .mapToLong(RoleObservation::millis)
            .min()
            .orElse(restartMillis);
    long dueMillis = restartMillis + MAX_START_MILLIS;
    boolean interrupted =
        round.steps().stream()
            .skip(round.steps().indexOf(restart) + 1L)
            .anyMatch(
                step ->
                    step.injectsFault()
                        && step.targets().contains(node)
                        && step.startMillis() <= dueMillis);
    long untilMillis = Math.max(promotionMillis, dueMillis);
    return promotionMillis > (interrupted ? dueMillis : restartMillis)
        && roles.stream()
            .filter(role -> role.node().equals(node))
            .filter(role -> role.millis() > restartMillis && role.millis() <= untilMillis)
            .noneMatch(role -> role.role() == NodeRole.PRIMARY || role.role() == NodeRole.REPLICA);
  }

  /** An effect ends in a heal. A slow agent can prolong it, so its duration alone is no test. */
  private boolean isHeal(StepObservation step) {
    Long endMillis = step.endMillis();
    return !step.wasSkipped()
        && endMillis != null
        && (step.action().equals("heal") || endMillis - step.startMillis() <= GAP_MARGIN_MILLIS)
        && hasEffectEnded(step, step.startMillis() - 1, endMillis);
  }

  private boolean hasGapBetween(StepObservation first, StepObservation step) {
    return roles.stream()
        .filter(role -> role.role() == NodeRole.UNOBSERVED)
        .mapToLong(role -> role.millis() + GAP_MARGIN_MILLIS)
        .anyMatch(millis -> millis > first.startMillis() && millis < step.startMillis());
  }

  /** A controller that was paused records the end of an effect only just after it has resumed. */
  private boolean mayHaveChangedOrder(StepObservation step, HarnessObservation.Delay delay) {
    long untilMillis = delay.millis() + MAX_RESUMPTION_MILLIS;
    return step.action().equals("heal")
        || hasEffectEnded(step, delay.dueMillis(), untilMillis)
        || !history.listPromotions(delay.dueMillis(), untilMillis).isEmpty();
  }

  private boolean hasEffectEnded(StepObservation step, long afterMillis, long untilMillis) {
    return round.steps().stream()
        .limit(round.steps().indexOf(step))
        .filter(
            earlier -> earlier.injectsFault() && !earlier.hasImpact(Impact.EXIT, Impact.RESUMPTION))
        .filter(earlier -> !isHealedWithoutPower(earlier, step))
        .anyMatch(earlier -> earlier.lastsBeyond(afterMillis) && !earlier.lastsBeyond(untilMillis));
  }

  /**
   * Returns whether {@code effect} is a disk fault that a heal has ended by {@code step}, between
   * the power cut of all its targets and any restart. No process can tell when that happened.
   */
  private boolean isHealedWithoutPower(StepObservation effect, StepObservation step) {
    List<StepObservation> steps = round.steps();
    Set<String> poweredTargets = new HashSet<>(effect.targets());
    for (StepObservation next : steps.subList(steps.indexOf(effect) + 1, steps.indexOf(step) + 1)) {
      if (next.hasImpact(Impact.RESUMPTION, Impact.UNKNOWN)) {
        return false;
      }
      if (next.status() == StepObservation.Status.APPLIED) {
        if (next.action().equals("heal")) {
          return effect.properties().evidence() == Evidence.DISK_OPERATIONS
              && poweredTargets.isEmpty();
        }
        if (next.action().equals("power-cut")) {
          next.targets().forEach(poweredTargets::remove);
        }
      }
    }
    return false;
  }
}
