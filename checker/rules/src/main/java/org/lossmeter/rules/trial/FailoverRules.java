package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;

/** Decides whether the node that a round read is the settled result of a failover. */
record FailoverRules(RoundRules round, RoleHistory history, Reasons reasons) {

  void checkFailover(long faultMillis) {
    ReadObservation read = round.observed().read();
    if (read == null) {
      reasons.add(Deficiency.NO_READ);
      return;
    }
    TrialRecord trial = round.rounds().recording.trial();
    checkPromotion(read, trial.settings().at("/fault/requires_failover").asBoolean(true));
    if (!hasSettled(read, trial.findMillis("/failover/settle_time").orElse(Long.MAX_VALUE))) {
      reasons.add(Deficiency.UNSETTLED, read.node());
    }
    checkReads(read, faultMillis);
    long detectionMillis = trial.findMillis("/failover/detection_timeout").orElse(0L);
    if (history.mayHidePrimary(faultMillis, read.endMillis(), detectionMillis)) {
      reasons.add(Deficiency.HIDDEN_PRIMARY);
    }
  }

  /** A round that ends on its old primary had a failover only if another node served in between. */
  private void checkPromotion(ReadObservation read, boolean requiresFailover) {
    RoundObservation observed = round.observed();
    StepObservation reference = observed.findReferenceStep().orElseThrow();
    List<String> succession = history.listSuccession(reference.startMillis(), read.endMillis());
    String node = read.node();
    boolean recovery = succession.indexOf(node) == 0;
    Predicate<String> served = other -> !other.equals(node) && hasAck(other, List.of(reference));
    if (recovery && requiresFailover && succession.stream().noneMatch(served)) {
      reasons.add(Deficiency.SAME_PRIMARY, node);
    } else if (observed.countAcksAfterPromotion(node) <= 0 || round.getAcks(node).isEmpty()) {
      reasons.add(Deficiency.NO_ACK_AFTER_PROMOTION, node);
    } else if (recovery && !hasAck(node, observed.steps())) {
      reasons.add(Deficiency.NO_ACK_AFTER_RECOVERY, node);
    }
  }

  /** Returns whether {@code node} acknowledged a write that was sent after all of {@code steps}. */
  private boolean hasAck(String node, List<StepObservation> steps) {
    IdentitySet acks = round.getAcks(node);
    Map<Integer, Long> lastMarkers =
        steps.stream()
            .flatMap(step -> round.getMarkers(step.name()).values().stream())
            .collect(Collectors.toMap(Marker::clientId, Marker::after, Math::max));
    return lastMarkers.entrySet().stream()
        .anyMatch(marker -> acks.getRanges(marker.getKey()).getMaximum() > marker.getValue());
  }

  private boolean hasSettled(ReadObservation read, long settleMillis) {
    Long fromMillis = round.observed().effectsEndMillis();
    if (fromMillis == null) {
      return false;
    }
    Optional<RoleObservation> settled =
        history.findSettledPrimary(fromMillis, read.startMillis(), settleMillis);
    return settled.filter(primary -> primary.node().equals(read.node())).isPresent()
        && settled.equals(history.findSettledPrimary(fromMillis, read.endMillis(), settleMillis));
  }

  /** Each primary needs a read, unless the fault hit it and its acks tie the next one to it. */
  private void checkReads(ReadObservation last, long faultMillis) {
    List<Rounds.Read> reads =
        round.rounds().reads.stream().filter(read -> read.round() == round.number()).toList();
    boolean finalRead =
        last.name() == null && round.number() == round.rounds().observations.rounds().size();
    if (!finalRead && reads.stream().noneMatch(Rounds.Read::settled)) {
      reasons.add(Deficiency.NO_READ);
    }
    long referenceMillis = round.observed().findReferenceStep().orElseThrow().startMillis();
    int referenceIndex = history.listSuccession(faultMillis, referenceMillis).size() - 1;
    List<String> succession = history.listSuccession(faultMillis, last.endMillis());
    for (String node : history.listNodes()) {
      if (!succession.contains(node) && hasAck(node, round.observed().steps().subList(0, 1))) {
        reasons.add(Deficiency.UNOBSERVED_PRIMARY, node);
      }
    }
    List<Integer> readIndexes = reads.stream().map(Rounds.Read::successionIndex).toList();
    for (int index = 1; index < succession.size() - 1; index++) {
      List<String> later = succession.subList(index + 1, succession.size());
      boolean unproven = index > referenceIndex || round.getAcks(succession.get(index)).isEmpty();
      if (!readIndexes.contains(index)
          && (unproven || succession.stream().limit(index).anyMatch(later::contains))) {
        reasons.add(Deficiency.UNREAD_SUCCESSOR, String.join(", ", succession));
      }
    }
  }
}
