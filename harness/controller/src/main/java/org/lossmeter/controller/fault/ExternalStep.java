package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Durations;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.controller.async.Futures;
import org.lossmeter.recording.observation.StepEffect;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.Role;

/** A step that lossmeter does not apply itself: a locally configured hook or an operator does. */
final class ExternalStep {

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final TrialContext context;
  private final List<String> targets;
  private final String name;
  private final Duration timeout;
  private final boolean expectsLag;
  private Map<String, ProcessState> processesBefore = Map.of();
  private Map<String, Long> lagBefore = Map.of();

  private record ProcessState(
      int incarnation, boolean running, boolean everStopped, boolean stopped) {
    static ProcessState of(ProcessStatus status) {
      return new ProcessState(
          status.incarnation(),
          status.running(),
          status.getUnplannedCount(UnplannedFault.Kind.STOPPED) > 0,
          status.stoppedMillis() > 0);
    }
  }

  ExternalStep(TrialContext context, BoundStep bound) {
    this.context = context;
    this.targets = bound.targets();
    this.name = bound.step().name();
    this.timeout = Objects.requireNonNullElse(bound.step().duration(), ClusterHooks.TIMEOUT);
    this.expectsLag = bound.step().describeAction().evidence() == ActionProperties.Evidence.LAG;
  }

  /**
   * Completes once {@code hook} has succeeded or, if it is null, the operator has confirmed the
   * step.
   */
  CompletableFuture<Void> runStep(@Nullable String hook) {
    return Futures.runSequence(
        () -> observeProcesses().thenAccept(states -> processesBefore = states),
        this::measureBaselineLag,
        () -> hook == null ? awaitConfirmation() : runHook(hook));
  }

  /** Returns the changes since the step's start that the role history does not show. */
  CompletableFuture<List<StepEffect>> listEffects() {
    return expectsLag
        ? new LagProbe(context).listIncreases(lagBefore, targets)
        : observeProcesses().thenApply(this::compareProcesses);
  }

  private List<StepEffect> compareProcesses(Map<String, ProcessState> states) {
    return targets.stream()
        .filter(target -> states.containsKey(target) && processesBefore.containsKey(target))
        .map(
            target ->
                StepEffect.ofProcess(
                    target,
                    Objects.equals(states.get(target), processesBefore.get(target)) ? 0 : 1))
        .toList();
  }

  private CompletableFuture<Void> measureBaselineLag() {
    return expectsLag
        ? new LagProbe(context).measureBaseline().thenAccept(lags -> lagBefore = lags)
        : Futures.createCompleted();
  }

  /**
   * Returns the state of each target that has no role history, such as the failover manager. The
   * poll also separates the earlier failures of every target from those that the step causes.
   */
  private CompletableFuture<Map<String, ProcessState>> observeProcesses() {
    return context
        .processMonitor()
        .pollProcesses(targets)
        .thenApply(
            statuses ->
                statuses.stream()
                    .filter(status -> status.role() != Role.DATABASE)
                    .collect(Collectors.toMap(ProcessStatus::name, ProcessState::of)));
  }

  private CompletableFuture<Void> runHook(String hook) {
    Map<String, String> variables =
        Map.of("step", name, "targets", String.join(",", targets), "addresses", formatAddresses());
    return new ClusterHooks(context).runHook(hook, variables, timeout);
  }

  private CompletableFuture<Void> awaitConfirmation() {
    context
        .progress()
        .setActivity(
            "waiting for the external step %s on %s (%s)"
                .formatted(name, String.join(",", targets), formatAddresses()));
    context.progress().setAwaitedExternalStep(name);
    long deadlineMillis = context.clock().getMillis() + timeout.toMillis();
    return context
        .timers()
        .repeatUntil(POLL_INTERVAL, () -> checkConfirmation(deadlineMillis))
        .whenComplete((unused, failure) -> context.progress().setAwaitedExternalStep(null));
  }

  private CompletableFuture<Boolean> checkConfirmation(long deadlineMillis) {
    if (context.clock().getMillis() > deadlineMillis) {
      return CompletableFuture.failedFuture(
          new TimeoutException(
              "no operator confirmed the external step %s within %s"
                  .formatted(name, Durations.format(timeout))));
    }
    return context
        .agents()
        .readLocalStatus()
        .handle((status, failure) -> status != null && status.confirmedSteps().contains(name));
  }

  private String formatAddresses() {
    return new ClusterHooks(context).formatAddresses(targets);
  }
}
