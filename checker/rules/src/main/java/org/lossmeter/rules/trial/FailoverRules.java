package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** Decides whether the node that a round read is the settled result of a failover. */
record FailoverRules(RoundRules round, RoleHistory history, Reasons reasons) {

  void checkFailover() {
    ReadObservation read = round.observed().read();
    if (read == null || !isUsable(read)) {
      reasons.add(ReasonDetail.NO_READ);
    }
    if (read != null) {
      checkPromotion(read);
      Long effectsEndMillis = round.observed().effectsEndMillis();
      if (effectsEndMillis == null) {
        describeUnendedEffects();
      } else if (!hasSettled(read, effectsEndMillis)) {
        reasons.add(ReasonDetail.UNSETTLED, read.node());
      }
    }
  }

  /** A node that is still starting may yet become writable. */
  private void describeUnendedEffects() {
    reasons.add(ReasonDetail.EFFECTS_UNENDED);
    for (StepObservation step : round.observed().steps()) {
      step.targets().stream()
          .filter(node -> step.action().equals("restart") && history.listNodes().contains(node))
          .filter(node -> !hasReportedRole(node, step.startMillis()))
          .forEach(node -> reasons.add(ReasonDetail.NODE_NOT_RECOVERED, node, step.name()));
    }
  }

  private boolean hasReportedRole(String node, long afterMillis) {
    return round.rounds().observations.roles().stream()
        .filter(role -> role.node().equals(node) && role.millis() > afterMillis)
        .filter(role -> role.millis() <= round.observed().findEndMillis())
        .anyMatch(role -> role.role() == NodeRole.PRIMARY || role.role() == NodeRole.REPLICA);
  }

  /** Returns whether the rows of {@code read} were compared with the round's writes. */
  private boolean isUsable(ReadObservation read) {
    return read.name() == null
        ? round.number() == round.rounds().observations.rounds().size()
        : round.rounds().reads.stream().anyMatch(used -> used.observation().equals(read));
  }

  private void checkPromotion(ReadObservation read) {
    StepObservation reference = round.findFailoverStep().orElseThrow();
    List<String> succession =
        new PrimaryTimeline(history, reference.startMillis(), read.endMillis()).listSuccession();
    String node = read.node();
    boolean recovery = succession.indexOf(node) == 0;
    if (recovery && requiresFailover() && !hasSuccessorServed(succession, reference)) {
      reasons.add(ReasonDetail.SAME_PRIMARY, node);
    } else if (!hasAckAfterPromotion(node)) {
      reasons.add(ReasonDetail.NO_ACK_AFTER_PROMOTION, node);
    } else if (recovery && !hasAck(node, round.observed().steps())) {
      reasons.add(ReasonDetail.NO_ACK_AFTER_RECOVERY, node);
    }
  }

  private boolean requiresFailover() {
    return getTrial().settings().at("/fault/requires_failover").asBoolean(true);
  }

  /** A round that ends on its old primary had a failover only if another node served in between. */
  private boolean hasSuccessorServed(List<String> succession, StepObservation reference) {
    return succession.stream()
        .anyMatch(node -> !node.equals(succession.get(0)) && hasAck(node, List.of(reference)));
  }

  /**
   * The workers' counters give the time of the acks, and the ledger must confirm that any exist.
   */
  private boolean hasAckAfterPromotion(String node) {
    return round.observed().countAcksAfterPromotion(node) > 0
        && !round.getAcksUntilRead(node).isEmpty();
  }

  /** Returns whether {@code node} acknowledged a write that was sent after all of {@code steps}. */
  private boolean hasAck(String node, List<StepObservation> steps) {
    IdentitySet acks = round.getAcksUntilRead(node);
    Map<Integer, Long> lastMarkers =
        steps.stream()
            .flatMap(step -> round.getMarkers(step.name()).values().stream())
            .collect(Collectors.toMap(Marker::clientId, Marker::after, Math::max));
    return lastMarkers.entrySet().stream()
        .anyMatch(marker -> acks.getRanges(marker.getKey()).getMaximum() > marker.getValue());
  }

  private boolean hasSettled(ReadObservation read, long fromMillis) {
    long settleMillis = getTrial().findMillis("/failover/settle_time").orElse(Long.MAX_VALUE);
    Optional<RoleObservation> settled =
        history.findSettlement(fromMillis, read.startMillis(), settleMillis);
    return settled.filter(primary -> primary.node().equals(read.node())).isPresent()
        && settled.equals(
            history.findSettledPrimary(
                fromMillis, history.findObservedEnd(read.endMillis()), settleMillis));
  }

  private TrialRecord getTrial() {
    return round.rounds().recording.trial();
  }
}
