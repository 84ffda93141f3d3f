package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.controller.port.AgentPort;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;

/** Measures how long the harness delays each step of a fault after its first injection. */
final class StepDelays {
  /** The markers and the ledger delay every step a little. */
  private static final long MAX_ORDINARY_MILLIS = 500;

  private static final Duration PROBE_DELAY = Duration.ofMillis(250);

  private final TrialContext context;
  private final Map<String, HarnessObservation.Delay> delayByStep = new HashMap<>();

  /** When the next step can start; null before the first injection. */
  private @Nullable Long readyMillis;

  /** The delays since the last step that waited for the cluster. */
  private long accumulatedMillis;

  StepDelays(TrialContext context) {
    this.context = context;
  }

  Map<String, HarnessObservation.Delay> getDelays() {
    return delayByStep;
  }

  /** The time until {@code plannedWait} completes is no delay. */
  <T> CompletableFuture<T> excludeWait(CompletableFuture<T> plannedWait) {
    long startMillis = context.clock().getMillis();
    return plannedWait.whenComplete(
        (value, failure) -> {
          if (readyMillis != null) {
            readyMillis += context.clock().getMillis() - startMillis;
          }
        });
  }

  /** Must run when {@code run} is sent. */
  void recordStart(StepRun run, CompletableFuture<?> confirmation) {
    if (readyMillis == null) {
      return;
    }
    if (TriggerMonitor.hasRoleTrigger(run.getStep())) {
      accumulatedMillis = 0;
    }
    addDelay(run, readyMillis);
    if (isHeal(run) || (run.injectsFault() && !run.getStep().describeAction().external())) {
      CompletableFuture<Void> response = new CompletableFuture<>();
      response.thenRun(() -> addDelay(run, run.getStartMillis()));
      confirmation.whenComplete((confirmed, failure) -> response.complete(null));
      context.timers().awaitDelay(PROBE_DELAY).thenRun(() -> probeTargets(run, response));
    }
  }

  void recordEnd(StepRun run) {
    FaultStep step = run.getStep();
    if (step.awaitsCondition()) {
      accumulatedMillis = 0;
    }
    if (readyMillis != null || run.injectsFault()) {
      Duration duration = step.duration();
      readyMillis =
          step.action() == Action.WAIT && !step.awaitsCondition() && duration != null
              ? run.getStartMillis() + duration.toMillis()
              : context.clock().getMillis();
    }
  }

  /** A late confirmation alone shows no delay, because a restart or a power cut takes its time. */
  private void probeTargets(StepRun run, CompletableFuture<Void> response) {
    if (!response.isDone()) {
      List<AgentPort> agents =
          isHeal(run)
              ? context.agents().listRequiredAgents()
              : context.agents().getHosts(run.getBoundStep().targets());
      Futures.awaitAll(agents.stream().map(AgentPort::readUptime))
          .whenComplete((unused, failure) -> response.complete(null));
    }
  }

  private static boolean isHeal(StepRun run) {
    return run.getStep().action() == Action.HEAL;
  }

  private void addDelay(StepRun run, long sinceMillis) {
    long nowMillis = context.clock().getMillis();
    String name = run.getStep().name();
    if (nowMillis - sinceMillis > MAX_ORDINARY_MILLIS) {
      accumulatedMillis += nowMillis - sinceMillis;
      delayByStep.remove(name);
    }
    if (accumulatedMillis > 0) {
      delayByStep.putIfAbsent(
          name, new HarnessObservation.Delay(nowMillis - accumulatedMillis, nowMillis));
    }
  }
}
