package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.recording.observation.UnplannedFault;

/**
 * Finds the events that no step of round {@code number} caused, from the previous read to its own.
 */
public record UnplannedRules(TrialFacts facts, Observations observed, int number) {
  /** An agent cannot tell an external step from an accident, so it reports both. */
  public static boolean isExplained(UnplannedFault fault, List<StepObservation> steps) {
    return steps.stream()
        .filter(step -> step.injectsFault() && step.properties().external())
        .filter(step -> step.targets().contains(fault.process()))
        .anyMatch(step -> !fault.overlaps(Long.MIN_VALUE, step.startMillis()));
  }

  List<String> describeEvents() {
    return Stream.of(describeProcessFaults(), describeEarlyPromotions(), describeChangedServers())
        .flatMap(Function.identity())
        .distinct()
        .toList();
  }

  private Stream<String> describeProcessFaults() {
    RoundObservation round = observed.getRound(number);
    return observed.unplannedFaults().stream()
        .filter(this::mayChangeFailover)
        .filter(fault -> fault.overlaps(findStartMillis(), round.findEndMillis()))
        .filter(fault -> !isExplained(fault, findRoundOfStart(fault).steps()))
        .map(UnplannedFault::describeFault);
  }

  /**
   * A failover tool that is down leaves a deposed node time to return with its writes, and such a
   * router keeps the load from it.
   */
  private boolean mayChangeFailover(UnplannedFault fault) {
    return facts.topology().hasKind(fault.process(), ProcessKind.DATABASE)
        || (Set.of(UnplannedFault.Kind.EXITED, UnplannedFault.Kind.STOPPED).contains(fault.kind())
            && Stream.of(ProcessKind.MONITOR, ProcessKind.STORE_MEMBER, ProcessKind.ROUTER)
                .anyMatch(kind -> facts.topology().hasKind(fault.process(), kind)));
  }

  /** The fault must hit the initial primary, or the one that the previous round read. */
  private Stream<String> describeEarlyPromotions() {
    RoundObservation round = observed.getRound(number);
    RoleHistory history = facts.history();
    long faultMillis =
        round.findFirstInjection().map(StepObservation::startMillis).orElse(round.findEndMillis());
    if (number > 1
        && history.listPrimaries(findStartMillis()).equals(history.listPrimaries(faultMillis))) {
      return Stream.empty();
    }
    return history.listPromotions(findStartMillis(), faultMillis).stream()
        .skip(number == 1 ? 1 : 0)
        .map(promotion -> promotion.node() + " was promoted before the fault");
  }

  /** The time of such a change is unknown, so it affects every round. */
  private Stream<String> describeChangedServers() {
    return observed.listChangedServers().stream()
        .map(server -> "the version or settings of " + server.node() + " changed after set-up");
  }

  private long findStartMillis() {
    return number == 1 ? Long.MIN_VALUE : observed.getRound(number - 1).findEndMillis();
  }

  /** A machine that a hook restarted may return only during the restore. */
  private RoundObservation findRoundOfStart(UnplannedFault fault) {
    return observed.getRound(
        number > 1 && fault.overlaps(Long.MIN_VALUE, findStartMillis()) ? number - 1 : number);
  }
}
