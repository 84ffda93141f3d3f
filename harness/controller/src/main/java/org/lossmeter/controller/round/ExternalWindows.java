package org.lossmeter.controller.round;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.settings.FaultStep;

/** Records the load just before each injection of a fault that has an external step. */
final class ExternalWindows {
  private final TrialContext context;
  private final NavigableMap<Long, LoadObservation> samples = new TreeMap<>();
  private final Map<String, ToLongFunction<StepObservation>> effectMillisByStep = new HashMap<>();
  private final Map<String, ExternalEffectWatch> watchByExternalStep = new HashMap<>();
  private @Nullable ExternalEffectWatch lastWatch;

  ExternalWindows(TrialContext context) {
    this.context = context;
  }

  /** {@code marked} holds the counters at the marker of {@code step}. */
  void recordInjection(FaultStep step, LoadObservation marked) {
    stopSampling();
    samples.put(marked.millis(), marked);
    ExternalEffectWatch watch = new ExternalEffectWatch(context, samples);
    effectMillisByStep.put(
        step.name(),
        step.describeAction().external() ? watch::findEffectMillis : unused -> marked.millis());
    if (step.describeAction().external()) {
      watchByExternalStep.put(step.name(), watch);
    }
    lastWatch = watch;
    watch.startSampling(
        step.describeAction().external() && step.describeAction().evidence() != Evidence.LAG);
  }

  /** Ends the sampling. No window starts before the marker of the first injection. */
  RoundObservation addWindows(RoundObservation round) {
    stopSampling();
    List<StepObservation> injections =
        round.steps().stream().filter(step -> effectMillisByStep.containsKey(step.name())).toList();
    if (injections.isEmpty()) {
      return round;
    }
    return round
        .withExternalWindow(findWindow(injections.get(0), LoadWindow.LENGTH_MILLIS))
        .withStepWindows(
            injections.stream()
                .skip(1)
                .collect(
                    Collectors.toMap(
                        StepObservation::name,
                        step -> findWindow(step, LoadRules.STEP_WINDOW_MILLIS))));
  }

  /**
   * Returns whether {@code step} is external and all replies were discarded at or after its effect.
   */
  boolean wereRepliesStalled(StepObservation step) {
    ExternalEffectWatch watch = watchByExternalStep.get(step.name());
    return watch != null && watch.wereRepliesStalled(step);
  }

  private void stopSampling() {
    if (lastWatch != null) {
      lastWatch.stopSampling();
    }
  }

  private LoadInterval findWindow(StepObservation step, long lengthMillis) {
    LoadObservation end =
        findSample(Objects.requireNonNull(effectMillisByStep.get(step.name())).applyAsLong(step));
    return new LoadInterval(findSample(end.millis() - lengthMillis), end);
  }

  private LoadObservation findSample(long millis) {
    return Objects.requireNonNullElse(samples.floorEntry(millis), samples.firstEntry()).getValue();
  }
}
