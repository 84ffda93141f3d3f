package org.lossmeter.rules.trial;

import java.util.List;
import java.util.function.ToLongFunction;
import org.lossmeter.recording.StepEvidence;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides whether each step affected everything that it was aimed at.
 *
 * @param endMillis the time after which no change is credited to {@code steps}
 */
public record StepRules(TrialFacts facts, List<StepObservation> steps, long endMillis) {
  public List<StepEvidence> assessSteps() {
    return steps.stream().filter(step -> !step.wasSkipped()).map(this::assessStep).toList();
  }

  private StepEvidence assessStep(StepObservation step) {
    if (step.status() != StepObservation.Status.APPLIED) {
      return StepEvidence.of(step, false, step.detail());
    }
    HookRules hook = new HookRules(this, step);
    return switch (step.properties().evidence()) {
      case NONE -> StepEvidence.of(step, true, step.detail());
      case PROCESSES, DISK_OPERATIONS, BACKLOG, LAG -> assessTargets(step, step::countEffects);
      case EXTRA_WRITES -> assessCount(step, step.countEffects(StepEffect.CLIENTS), List.of());
      case HELD_BYTES, RESET_CONNECTIONS ->
          assessCount(
              step,
              step.targets().stream().mapToLong(step::countTraffic).sum(),
              new LinkRules(facts, step, listEarlierSteps(step)).listMisses());
      case PROMOTIONS ->
          step.properties().external()
              ? hook.explainMiss(assessCount(step, hook.countOwnPromotions(), List.of()))
              : assessCount(step, listPromotions(step).size(), List.of());
      case PROCESS_CHANGES ->
          hook.rejectSurvivors(
              assessTargets(step, target -> hook.hasChangedProcess(target) ? 1 : 0));
      case STATE_CHANGES ->
          hook.explainMiss(assessTargets(step, target -> hook.hasChanged(target) ? 1 : 0));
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

  /** Returns the promotions between the start of {@code step} and that of the next injection. */
  List<RoleObservation> listPromotions(StepObservation step) {
    return facts.history().listPromotions(step.startMillis(), findNextStart(step));
  }

  long findNextStart(StepObservation step) {
    return step.findNextInjectionMillis(steps).orElse(endMillis);
  }

  List<StepObservation> listEarlierSteps(StepObservation step) {
    return steps.subList(0, steps.indexOf(step));
  }
}
