package org.lossmeter.controller.round;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.rules.trial.LoadRules;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.settings.FaultStep;

/**
 * Observes the machines of the primary and the targets at each injection. It never delays one,
 * because a trigger may aim at a single ack.
 */
final class InjectionMonitor {

  /** Most steps are confirmed within this time, and need no probe. */
  private static final Duration PROBE_DELAY = Duration.ofMillis(100);

  /** Below {@link LoadRules#MAX_IDLE_MILLIS}, because a pause can begin in the load window. */
  private static final long MAX_FIRST_RESPONSE_MILLIS = 250;

  private final TrialContext context;
  private final Map<String, Long> deliveryMillisByStep = new HashMap<>();
  private LoadObservation marked = LoadObservation.ZERO;
  private boolean injected;

  InjectionMonitor(TrialContext context) {
    this.context = context;
  }

  /** {@code counters} are those at the marker of the next injection. */
  void recordMarker(LoadObservation counters) {
    marked = counters;
  }

  /**
   * Must run when {@code step} is sent, which a trigger or a slow worker delays after its marker.
   */
  void monitorInjection(
      FaultStep step, List<StepObservation> begunSteps, CompletableFuture<?> confirmation) {
    if (!step.describeAction().injectsFault()) {
      return;
    }
    if (!step.describeAction().external()) {
      List<StepObservation> earlierSteps =
          begunSteps.stream().takeWhile(begun -> !begun.name().equals(step.name())).toList();
      List<String> newTargets =
          begunSteps.stream()
              .filter(begun -> begun.name().equals(step.name()))
              .flatMap(begun -> begun.targets().stream())
              .filter(
                  target ->
                      earlierSteps.stream().noneMatch(earlier -> mayAffectProcess(earlier, target)))
              .toList();
      monitorDelivery(
          step, newTargets, !injected, measurePauseMillis(newTargets, earlierSteps), confirmation);
    }
    injected = true;
  }

  RoundObservation addObservations(RoundObservation round) {
    return round.withDeliveryMillis(deliveryMillisByStep);
  }

  /**
   * Returns how long, at the marker, the primary had not acknowledged the load while it or a node
   * of {@code targets} had not answered the controller.
   */
  private long measurePauseMillis(List<String> targets, List<StepObservation> earlierSteps) {
    RoleHistory history = context.monitor().getHistory();
    String primary =
        history.findLastPrimary(marked.millis()).map(RoleObservation::node).orElse(null);
    if (primary == null
        || earlierSteps.stream().anyMatch(earlier -> mayDelayStatus(earlier, primary))) {
      return 0;
    }
    long silenceMillis =
        listMonitoredProcesses(primary, targets).stream()
            .filter(history.listNodes()::contains)
            .mapToLong(node -> marked.millis() - context.monitor().getLastReplyMillis(node))
            .reduce(0, Math::max);
    long idleMillis = context.workers().findRecentInterval(marked).computeIdleMillis(primary);
    return Math.max(0, Math.min(silenceMillis, idleMillis));
  }

  /**
   * Returns the processes whose pause can both delay a step on {@code targets} and stop the acks of
   * {@code primary}, as that of a synchronous replica does.
   */
  private static List<String> listMonitoredProcesses(String primary, List<String> targets) {
    return targets.contains(primary)
        ? List.of(primary)
        : Stream.concat(Stream.of(primary), targets.stream()).toList();
  }

  /** A link step can also disconnect its target from the controller. */
  private static boolean mayAffectProcess(StepObservation step, String process) {
    return mayDelayStatus(step, process)
        || (step.injectsFault() && step.targets().contains(process));
  }

  private static boolean mayDelayStatus(StepObservation step, String node) {
    return step.injectsFault()
        && !step.properties().affectsLinks()
        && (step.targets().isEmpty() ? step.mayCauseElection() : step.targets().contains(node));
  }

  /** A late confirmation alone shows no pause, because a shutdown or a power cut takes its time. */
  private void monitorDelivery(
      FaultStep step,
      List<String> targets,
      boolean first,
      long pauseMillis,
      CompletableFuture<?> confirmation) {
    // The load window already counts a pause before the first injection.
    long originMillis = marked.millis() - (first ? 0 : pauseMillis);
    long startMillis = context.clock().getMillis();
    long maxResponseMillis =
        Math.min(
            first ? MAX_FIRST_RESPONSE_MILLIS : LoadRules.MAX_IDLE_MILLIS,
            LoadRules.MAX_IDLE_MILLIS - pauseMillis);
    CompletableFuture<Void> response = new CompletableFuture<>();
    response.thenRun(
        () -> {
          long nowMillis = context.clock().getMillis();
          if (nowMillis - startMillis > maxResponseMillis) {
            deliveryMillisByStep.put(step.name(), nowMillis - originMillis);
          }
        });
    confirmation.whenComplete((confirmed, failure) -> response.complete(null));
    context
        .timers()
        .awaitDelay(PROBE_DELAY)
        .thenRun(() -> probeMachine(startMillis, targets, response));
  }

  private void probeMachine(
      long startMillis, List<String> targets, CompletableFuture<Void> response) {
    if (!response.isDone()) {
      context
          .monitor()
          .getHistory()
          .findLastPrimary(startMillis)
          .map(
              primary -> context.agents().getHosts(listMonitoredProcesses(primary.node(), targets)))
          .map(agents -> Futures.awaitAll(agents.stream().map(AgentPort::readUptime)))
          .ifPresent(replies -> replies.thenRun(() -> response.complete(null)));
    }
  }
}
