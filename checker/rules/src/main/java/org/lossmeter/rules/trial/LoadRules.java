package org.lossmeter.rules.trial;

import java.util.Map;
import java.util.Set;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.ProcessNames;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.Deficiency;
import org.lossmeter.result.Reasons;

/** Decides whether a round's fault hit a primary under load. */
record LoadRules(RoundRules round, Reasons reasons) {
  private static final int MIN_ACK_PERCENT = 90;
  private static final int MIN_OFFERED_PERCENT = 97;
  private static final long MAX_IDLE_MILLIS = 500;

  /** The primary must have acknowledged the writes between the window's marker and the step's. */
  void checkAcks(StepObservation firstStep) {
    LoadObservation start = round.observed().windowStart();
    LoadObservation end = round.observed().faultStart();
    RoleObservation primary =
        round.rounds().history.findLastPrimary(firstStep.startMillis()).orElse(null);
    if (primary == null || start == null || end == null) {
      reasons.add(primary == null ? Deficiency.NO_OLD_PRIMARY : Deficiency.WINDOW_UNOBSERVED);
      return;
    }
    if (end.countAcknowledgedBy(primary.node()) <= 0) {
      reasons.add(Deficiency.NO_EARLIER_ACK);
    }
    Map<Integer, Marker> windowStarts = round.getMarkers(Marker.WINDOW_STEP);
    IdentitySet window = new IdentitySet();
    for (Marker marker : round.getMarkers(firstStep.name()).values()) {
      Marker windowStart = windowStarts.get(marker.clientId());
      if (windowStart != null && windowStart.before() < marker.before()) {
        window.add(marker.clientId(), windowStart.before() + 1, marker.before());
      }
    }
    long ackCount = round.getAcks(primary.node()).intersect(window).getCardinality();
    checkAckShare(primary.node(), ackCount, start, end);
    // An external step takes effect at any time after its marker.
    LoadInterval external = round.observed().externalWindow();
    if (firstStep.action().equals("external")
        && (external == null || external.computeIdleMillis(primary.node()) > MAX_IDLE_MILLIS)) {
      reasons.add(Deficiency.IDLE_BEFORE_EXTERNAL_STEP, primary.node());
    }
  }

  /** A round whose fault was withheld has no markers, so its counters show a shortfall of acks. */
  void checkAcksWithoutFault() {
    LoadObservation start = round.observed().windowStart();
    LoadObservation end = round.observed().faultStart();
    if (start != null && end != null) {
      checkAckShare(
          "the database", end.countAcknowledged() - start.countAcknowledged(), start, end);
    }
  }

  private void checkAckShare(String node, long acks, LoadObservation start, LoadObservation end) {
    long scheduled = end.scheduled() - start.scheduled() - (end.stalled() - start.stalled());
    if (acks <= 0 || acks * 100 < scheduled * MIN_ACK_PERCENT) {
      long millis = end.millis() - start.millis();
      reasons.add(Deficiency.FEW_ACKS, node, acks, scheduled, millis, MIN_ACK_PERCENT);
    }
  }

  /** The harness must keep up and stay connected from the window's start to the promotion. */
  void checkHarness() {
    LoadObservation start = round.observed().windowStart();
    LoadObservation end = round.observed().promotion();
    if (start == null || end == null) {
      reasons.add(Deficiency.LOAD_UNOBSERVED);
      return;
    }
    for (StepObservation step : round.rounds().observations.harnessSteps()) {
      if (Set.of("link-stall", "link-reset").contains(step.action())
          && step.targets().stream().anyMatch(ProcessNames::isWorker)
          && step.peers().stream().anyMatch(round.rounds().history.listNodes()::contains)
          && step.startMillis() < end.millis()
          && (step.endMillis() == null || step.endMillis() > start.millis())) {
        reasons.add(Deficiency.CLIENTS_DISCONNECTED, String.join(", ", step.targets()));
      }
    }
    checkOffered(
        end.countOffered() - start.countOffered(), end.scheduled() - start.scheduled(), reasons);
  }

  static void checkOffered(long offered, long scheduled, Reasons reasons) {
    if (scheduled <= 0 || offered * 100 < scheduled * MIN_OFFERED_PERCENT) {
      reasons.add(Deficiency.FEW_OFFERED, offered, scheduled, MIN_OFFERED_PERCENT);
    }
  }
}
