package org.lossmeter.rules.trial;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.common.Durations;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;

/** Decides whether the node that a round read is the settled result of a failover. */
public final class FailoverRules {
  private FailoverRules() {}

  /** Returns whether the round read the node that was primary at its reference step. */
  public static boolean isRecovery(RoundObservation round, RoleHistory history) {
    ReadObservation read = round.read();
    return read != null
        && findOldPrimary(round, history)
            .filter(primary -> primary.node().equals(read.node()))
            .isPresent();
  }

  /** A promotion that preceded the reference step is no reaction to it. */
  static Optional<RoleObservation> findOldPrimary(RoundObservation round, RoleHistory history) {
    return round.steps().stream()
        .filter(step -> step.name().equals(Marker.REFERENCE_STEP))
        .findFirst()
        .or(round::findFirstInjection)
        .flatMap(step -> history.findLastPrimary(step.startMillis()));
  }

  static boolean hasAcknowledgedAfterPromotion(RoundObservation round, String node) {
    LoadObservation promotion = round.promotion();
    LoadObservation end = round.end();
    return promotion != null
        && end != null
        && end.countAcknowledgedBy(node) > promotion.countAcknowledgedBy(node);
  }

  static void checkFailover(
      Recording recording,
      RoundObservation round,
      long faultMillis,
      RoleHistory history,
      Map<Reason, String> reasons) {
    ReadObservation read = round.read();
    if (read == null) {
      reasons.put(Reason.UNREAD_PRIMARY, "no read followed the fault");
      return;
    }
    JsonNode settings = recording.trial().settings();
    if (isRecovery(round, history) && settings.at("/fault/requires_failover").asBoolean(true)) {
      reasons.put(
          Reason.NO_FAILOVER, "no other node took over: " + read.node() + " is still primary");
    } else if (!hasAcknowledgedAfterPromotion(round, read.node())
        || !recording
            .outcomes()
            .getIdentitiesByNode(Outcome.ACKNOWLEDGED)
            .containsKey(read.node())) {
      reasons.put(Reason.NO_FAILOVER, read.node() + " was promoted but acknowledged no write");
    } else if (isRecovery(round, history) && !hasAckAfterLastMarker(recording, read.node())) {
      reasons.put(
          Reason.NO_FAILOVER, read.node() + " acknowledged no write that was sent after the fault");
    }
    String settleTime = settings.at("/failover/settle_time").textValue();
    Long effectsEndMillis = round.effectsEndMillis();
    if (settleTime == null
        || effectsEndMillis == null
        || !hasSettled(history, read, effectsEndMillis, Durations.parse(settleTime).toMillis())) {
      reasons.put(
          Reason.NOT_SETTLED,
          read.node()
              + " was not the only primary, with no election, from failover.settle_time before the read to its end");
    }
    List<String> succession = history.listSuccession(faultMillis, read.endMillis());
    if (Set.copyOf(succession).size() < succession.size()) {
      reasons.put(
          Reason.UNREAD_PRIMARY,
          "a former primary returned before its successor was read; the primaries were "
              + String.join(", ", succession));
    } else if (history.mayHidePrimary(
        faultMillis,
        read.endMillis(),
        Durations.parse(settings.at("/failover/detection_timeout").asText("0")).toMillis())) {
      reasons.put(
          Reason.UNREAD_PRIMARY,
          "another primary may have come and gone while no controller observed the cluster");
    }
  }

  /** A late ack of a write from before the fault does not show that {@code node} recovered. */
  private static boolean hasAckAfterLastMarker(Recording recording, String node) {
    IdentitySet acknowledged =
        recording
            .outcomes()
            .getIdentitiesByNode(Outcome.ACKNOWLEDGED)
            .getOrDefault(node, new IdentitySet());
    Map<Integer, Long> lastMarkers =
        recording.markers().stream()
            .filter(marker -> !marker.step().equals(Marker.WINDOW_STEP))
            .collect(Collectors.toMap(Marker::clientId, Marker::after, Math::max));
    return lastMarkers.entrySet().stream()
        .anyMatch(
            marker ->
                acknowledged
                    .getRanges(marker.getKey())
                    .overlaps(marker.getValue() + 1, RangeSet.MAX_VALUE));
  }

  private static boolean hasSettled(
      RoleHistory history, ReadObservation read, long effectsEndMillis, long settleMillis) {
    Optional<RoleObservation> settled =
        history.findSettledPrimary(effectsEndMillis, read.startMillis(), settleMillis);
    return settled.filter(primary -> primary.node().equals(read.node())).isPresent()
        && settled.equals(
            history.findSettledPrimary(effectsEndMillis, read.endMillis(), settleMillis));
  }
}
