package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides whether {@code step}, which follows the injections {@code earlier}, hit an idle primary.
 * A hook or an operator takes any time, so the load before the first injection is no evidence.
 */
record LaterStepLoad(LoadRules load, List<StepObservation> earlier, StepObservation step) {
  Optional<String> findIdlePrimary() {
    if (!hasExternalTiming() || !step.mayCauseElection() || step.hasImpact(Impact.RESUMPTION)) {
      return Optional.empty();
    }
    return getHistory()
        .findLastPrimary(step.startMillis())
        .filter(this::mayCauseFailoverFrom)
        .map(RoleObservation::node)
        .filter(primary -> !hasRecentAck(primary) && !isCutOffFromReplicas(primary));
  }

  private boolean hasExternalTiming() {
    return Stream.concat(earlier.stream(), Stream.of(step))
        .anyMatch(injection -> injection.resolveProperties().external());
  }

  /** A step that fences, promotes or heals after the primary's removal needs no load. */
  private boolean mayCauseFailoverFrom(RoleObservation primary) {
    return load.round().findFailoverStep().equals(Optional.of(step))
        || (getHistory().isUninterrupted(primary, earlier.get(0).startMillis(), step.startMillis())
            && earlier.stream().noneMatch(cause -> hasEndedService(cause, primary.node())));
  }

  /** A partitioned primary may still answer the controller. */
  private boolean hasEndedService(StepObservation cause, String primary) {
    return cause.targets().contains(primary)
        && cause.mayCauseElection()
        && cause.resolveProperties().evidence() != Evidence.LAG
        && load.countAcks(primary, cause.name(), Marker::after, step) == 0;
  }

  /** An earlier step may have lowered the rate, so one ack suffices in a window without a gap. */
  private boolean hasRecentAck(String primary) {
    LoadInterval window = load.round().observed().stepWindows().get(step.name());
    return window != null
        && (window.computeIdleMillis(primary) <= LoadRules.MAX_IDLE_MILLIS
            || (window.countAcks(primary) > 0
                && window.countIncrease(LoadObservation::millis) <= 2 * LoadRules.MAX_IDLE_MILLIS));
  }

  /** Synchronous replication then withholds every ack, and no replica catches up meanwhile. */
  private boolean isCutOffFromReplicas(String primary) {
    LoadInterval window = load.round().observed().stepWindows().get(step.name());
    long effectMillis = window == null ? Long.MAX_VALUE : window.end().millis();
    return getHistory().listNodes().stream()
        .filter(node -> !node.equals(primary))
        .allMatch(
            replica ->
                earlier.stream()
                    .filter(cause -> ClientAccess.blocksAt(cause, effectMillis))
                    .anyMatch(
                        cause ->
                            cause.affectsLink(primary, replica)
                                || (cause.hasImpact(Impact.PAUSE)
                                    && cause.targets().contains(replica))));
  }

  private RoleHistory getHistory() {
    return load.facts().history();
  }
}
