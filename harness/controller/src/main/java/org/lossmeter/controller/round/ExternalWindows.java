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
import org.lossmeter.settings.LoadSettings;
import org.lossmeter.settings.TimeoutAction;
import org.lossmeter.settings.TrialSettings;

/** Records the load just before each injection of a fault that has an external step. */
final class ExternalWindows {
  private final TrialContext context;
  private final NavigableMap<Long, LoadObservation> samples = new TreeMap<>();
  private final Map<String, ToLongFunction<StepObservation>> effectMillisByStep = new HashMap<>();
  private final Map<String, ExternalEffectWatch> watchByExternalStep = new HashMap<>();
  private final UnconfirmedCommitWatch unconfirmedCommits;

  /** Unlike {@code samples}, these do not wait for the status of a silent node. */
  private final NavigableMap<Long, LoadObservation> periodicSamples = new TreeMap<>();

  private @Nullable ExternalEffectWatch lastWatch;

  ExternalWindows(TrialContext context) {
    this.context = context;
    this.unconfirmedCommits = new UnconfirmedCommitWatch(context);
  }

  /** {@code marked} holds the counters at the marker of {@code step}. */
  void recordInjection(FaultStep step, LoadObservation marked) {
    stopSampling();
    samples.put(marked.millis(), marked);
    periodicSamples.put(marked.millis(), marked);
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

  /** Looks for waiting commits while acks are missing. Only the window of a later step needs it. */
  void recordSample(LoadObservation sample) {
    Map.Entry<Long, LoadObservation> previous = periodicSamples.lowerEntry(sample.millis());
    if (previous != null) {
      periodicSamples.put(sample.millis(), sample);
      if (!hasAcks(new LoadInterval(previous.getValue(), sample))) {
        unconfirmedCommits.queryPrimary();
      }
    }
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
        .withExternalWindow(
            findWindow(samples, findEffectMillis(injections.get(0)), LoadWindow.LENGTH_MILLIS))
        .withStepWindows(
            injections.stream()
                .skip(1)
                .collect(Collectors.toMap(StepObservation::name, this::findStepWindow)));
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

  /**
   * No ack is possible while commits wait without any confirmation. If that lasts until the effect
   * of {@code step}, its window ends at the start of the wait.
   */
  private LoadInterval findStepWindow(StepObservation step) {
    long effectMillis = findEffectMillis(step);
    LoadInterval window = findWindow(samples, effectMillis, LoadRules.STEP_WINDOW_MILLIS);
    long waitStartMillis = unconfirmedCommits.findWaitStartMillis(effectMillis);
    if (hasAcks(window)
        || waitStartMillis == effectMillis
        || isCancelDue(effectMillis - waitStartMillis)) {
      return window;
    }
    LoadInterval beforeWait =
        findWindow(periodicSamples, waitStartMillis, LoadRules.STEP_WINDOW_MILLIS);
    return hasAcks(beforeWait) ? beforeWait : window;
  }

  /** A cancel can acknowledge a waiting commit, so a longer wait is no evidence of load. */
  private boolean isCancelDue(long waitMillis) {
    TrialSettings settings = context.plan().settings();
    LoadSettings load = settings.load();
    return settings.database().resolveType().mayAcknowledgeCancelledCommit()
        && load.onTimeout() != TimeoutAction.CLOSE
        && waitMillis > load.timeout().toMillis() + LoadRules.MAX_IDLE_MILLIS;
  }

  private static boolean hasAcks(LoadInterval interval) {
    return interval.countIncrease(LoadObservation::countAcknowledged) > 0;
  }

  private long findEffectMillis(StepObservation step) {
    return Objects.requireNonNull(effectMillisByStep.get(step.name())).applyAsLong(step);
  }

  private static LoadInterval findWindow(
      NavigableMap<Long, LoadObservation> samples, long endMillis, long lengthMillis) {
    LoadObservation end = findSample(samples, endMillis);
    return new LoadInterval(findSample(samples, end.millis() - lengthMillis), end);
  }

  private static LoadObservation findSample(
      NavigableMap<Long, LoadObservation> samples, long millis) {
    return Objects.requireNonNullElse(samples.floorEntry(millis), samples.firstEntry()).getValue();
  }
}
