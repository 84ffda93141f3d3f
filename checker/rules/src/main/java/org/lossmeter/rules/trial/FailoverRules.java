package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.lossmeter.common.Durations;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;

/** Decides whether the node that a round read is the settled result of a failover. */
record FailoverRules(RoundEvidence round, RoleHistory history, Reasons reasons) {

  void checkFailover(long faultMillis) {
    ReadObservation read = round.observed().read();
    if (read == null) {
      reasons.add(Deficiency.NO_READ);
      return;
    }
    JsonNode settings = round.rounds().recording.trial().settings();
    checkPromotion(read.node(), settings.at("/fault/requires_failover").asBoolean(true));
    String settleTime = settings.at("/failover/settle_time").textValue();
    if (settleTime == null || !hasSettled(read, Durations.parse(settleTime).toMillis())) {
      reasons.add(Deficiency.UNSETTLED, read.node());
    }
    checkReads(read, history.listSuccession(faultMillis, read.endMillis()));
    String timeout = settings.at("/failover/detection_timeout").asText("0");
    if (history.mayHidePrimary(
        faultMillis, read.endMillis(), Durations.parse(timeout).toMillis())) {
      reasons.add(Deficiency.HIDDEN_PRIMARY);
    }
  }

  private void checkPromotion(String node, boolean requiresFailover) {
    boolean recovery =
        history.findOldPrimary(round.observed()).stream().anyMatch(old -> old.node().equals(node));
    if (recovery && requiresFailover) {
      reasons.add(Deficiency.SAME_PRIMARY, node);
    } else if (round.observed().countAcksAfterPromotion(node) <= 0
        || round.getAcks(node).isEmpty()) {
      reasons.add(Deficiency.NO_ACK_AFTER_PROMOTION, node);
    } else if (recovery && !hasAckAfterLastMarker(round.getAcks(node))) {
      reasons.add(Deficiency.NO_ACK_AFTER_RECOVERY, node);
    }
  }

  /** A late ack of a write from before the fault does not show that its node recovered. */
  private boolean hasAckAfterLastMarker(IdentitySet acks) {
    Map<Integer, Long> lastMarkers =
        round.observed().steps().stream()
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

  /** The last primary needs a read, and so does each one after which a former primary returned. */
  private void checkReads(ReadObservation last, List<String> succession) {
    List<Rounds.Read> reads =
        round.rounds().reads.stream().filter(read -> read.round() == round.number()).toList();
    boolean finalRead =
        last.name() == null && round.number() == round.rounds().observations.rounds().size();
    if (!finalRead && reads.stream().noneMatch(Rounds.Read::settled)) {
      reasons.add(Deficiency.NO_READ);
    }
    List<Integer> readIndexes = reads.stream().map(Rounds.Read::successionIndex).toList();
    for (int index = 0; index < succession.size(); index++) {
      List<String> later = succession.subList(index + 1, succession.size());
      if (!readIndexes.contains(index)
          && succession.stream().limit(index).anyMatch(later::contains)) {
        reasons.add(Deficiency.UNREAD_SUCCESSOR, String.join(", ", succession));
      }
    }
  }
}
