package org.lossmeter.controller.fault;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.lossmeter.common.Durations;
import org.lossmeter.control.BoundStep;
import org.lossmeter.control.ProcessStatus;
import org.lossmeter.controller.TrialContext;
import org.lossmeter.recording.observation.UnplannedFault;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.Role;

/** A step that lossmeter does not apply itself: a locally configured hook or an operator does. */
final class ExternalStep {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private ExternalStep() {}

  /** Completes once the hook has succeeded or the operator has confirmed the step. */
  static CompletableFuture<Void> runStep(TrialContext context, BoundStep bound) {
    FaultStep step = bound.step();
    Duration timeout = Objects.requireNonNullElse(step.duration(), DEFAULT_TIMEOUT);
    String targets = String.join(",", bound.targets());
    String addresses =
        bound.targets().stream()
            .map(target -> context.plan().getProcess(target).address().toString())
            .collect(Collectors.joining(","));
    String hook = step.hook();
    if (hook != null) {
      Map<String, String> variables =
          Map.of("step", step.name(), "targets", targets, "addresses", addresses);
      return context
          .timers()
          .awaitReply(context.agents().getLocalAgent().runHook(hook, variables), timeout);
    }
    context
        .progress()
        .setActivity(
            "waiting for the external step "
                + step.name()
                + " on "
                + targets
                + " ("
                + addresses
                + ")");
    context.progress().setAwaitedExternalStep(step.name());
    return awaitConfirmation(context, step.name(), timeout)
        .whenComplete((unused, failure) -> context.progress().setAwaitedExternalStep(null));
  }

  /**
   * Returns the state of each target that has no role history, such as the failover manager, as far
   * as its agent reports it. The poll also separates the earlier failures of every target from
   * those that the step causes.
   */
  static CompletableFuture<Map<String, ProcessState>> observeProcesses(
      TrialContext context, BoundStep bound) {
    return context
        .processWatch()
        .pollProcesses(bound.targets())
        .thenApply(
            statuses ->
                statuses.stream()
                    .filter(status -> status.role() != Role.DATABASE)
                    .collect(
                        Collectors.toMap(
                            ProcessStatus::name,
                            ProcessState::of,
                            (first, second) -> first,
                            TreeMap::new)));
  }

  record ProcessState(int incarnation, boolean running, boolean everStopped, boolean stopped) {
    static ProcessState of(ProcessStatus status) {
      return new ProcessState(
          status.incarnation(),
          status.running(),
          status.getUnplannedCount(UnplannedFault.Kind.STOPPED) > 0,
          status.stoppedMillis() > 0);
    }
  }

  private static CompletableFuture<Void> awaitConfirmation(
      TrialContext context, String step, Duration timeout) {
    long deadlineMillis = context.clock().getMillis() + timeout.toMillis();
    return context
        .timers()
        .repeatUntil(
            POLL_INTERVAL,
            () ->
                context
                    .agents()
                    .readLocalStatus()
                    .handle(
                        (status, failure) -> {
                          boolean confirmed =
                              status != null && status.confirmedSteps().contains(step);
                          if (!confirmed && context.clock().getMillis() >= deadlineMillis) {
                            throw new CompletionException(
                                new TimeoutException(
                                    "no operator confirmed the external step "
                                        + step
                                        + " within "
                                        + Durations.format(timeout)));
                          }
                          return confirmed;
                        }));
  }
}
