package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;

/** Decides whether a round's fault hit a primary under load. */
final class LoadRules {
  private static final int MIN_ACKNOWLEDGED_PERCENT = 90;
  private static final int MIN_OFFERED_PERCENT = 97;

  private LoadRules() {}

  /**
   * {@code primary} must have acknowledged the writes between the window's marker and the first
   * step's.
   */
  static void checkAcks(
      Recording recording,
      RoundObservation round,
      String firstStep,
      String primary,
      Map<Reason, String> reasons) {
    LoadObservation start = round.windowStart();
    LoadObservation end = round.faultStart();
    if (start == null || end == null) {
      reasons.put(Reason.INSUFFICIENT_ACKS, "the load before the fault was not observed");
      return;
    }
    if (end.countAcknowledgedBy(primary) <= 0) {
      reasons.put(Reason.NO_ACKS_BEFORE_FAULT, "no write was acknowledged before the fault");
    }
    checkAckShare(primary, countAcks(recording, firstStep, primary), start, end, reasons);
  }

  private static void checkAckShare(
      String primary,
      long acknowledged,
      LoadObservation start,
      LoadObservation end,
      Map<Reason, String> reasons) {
    long scheduled = end.scheduled() - start.scheduled() - (end.stalled() - start.stalled());
    if (acknowledged == 0 || acknowledged * 100 < scheduled * MIN_ACKNOWLEDGED_PERCENT) {
      reasons.put(
          Reason.INSUFFICIENT_ACKS,
          String.format(
              Locale.ROOT,
              "%s acknowledged %,d of the %,d writes scheduled in the %,d ms before the fault; %d%% are required",
              primary,
              acknowledged,
              scheduled,
              end.millis() - start.millis(),
              MIN_ACKNOWLEDGED_PERCENT));
    }
  }

  /** A round whose fault was withheld has no markers, so its counters show a shortfall of acks. */
  static void checkAcksWithoutFault(RoundObservation round, Map<Reason, String> reasons) {
    LoadObservation start = round.windowStart();
    LoadObservation end = round.faultStart();
    if (start != null && end != null) {
      long acknowledged =
          end.acknowledgedByNode().keySet().stream()
              .mapToLong(node -> end.countAcknowledgedBy(node) - start.countAcknowledgedBy(node))
              .sum();
      checkAckShare("the database", acknowledged, start, end, reasons);
    }
  }

  private static long countAcks(Recording recording, String firstStep, String primary) {
    Map<Integer, Long> windowStarts =
        recording.markers().stream()
            .filter(marker -> marker.step().equals(Marker.WINDOW_STEP))
            .collect(Collectors.toMap(Marker::clientId, Marker::before, Math::max));
    IdentitySet window = new IdentitySet();
    for (Marker marker : recording.markers()) {
      long start = windowStarts.getOrDefault(marker.clientId(), Long.MAX_VALUE);
      if (marker.step().equals(firstStep) && start < marker.before()) {
        window.add(marker.clientId(), start + 1, marker.before());
      }
    }
    IdentitySet acknowledged =
        recording.outcomes().getIdentitiesByNode(Outcome.ACKNOWLEDGED).get(primary);
    return acknowledged == null ? 0 : acknowledged.intersect(window).getCardinality();
  }

  /**
   * The harness must have kept up, with its clients connected, from the window's start to the
   * promotion.
   */
  static void checkHarness(
      RoundObservation round,
      List<StepObservation> harnessSteps,
      RoleHistory history,
      Map<Reason, String> reasons) {
    LoadObservation start = round.windowStart();
    LoadObservation end = round.promotion();
    if (start == null || end == null) {
      reasons.put(Reason.UNDER_LOAD, "the load around the fault was not observed");
      return;
    }
    for (StepObservation step : harnessSteps) {
      if (Set.of("link-stall", "link-reset").contains(step.action())
          && step.targets().stream().anyMatch(StepRules::isWorker)
          && step.peers().stream().anyMatch(history::hasNode)
          && step.startMillis() < end.millis()
          && Objects.requireNonNullElse(step.endMillis(), Long.MAX_VALUE) > start.millis()) {
        reasons.put(
            Reason.UNDER_LOAD,
            "a harness fault cut "
                + String.join(", ", step.targets())
                + " off from the database around the fault");
      }
    }
    checkOffered(
        end.countOffered() - start.countOffered(), end.scheduled() - start.scheduled(), reasons);
  }

  static void checkOffered(long offered, long scheduled, Map<Reason, String> reasons) {
    if (scheduled <= 0 || offered * 100 < scheduled * MIN_OFFERED_PERCENT) {
      reasons.put(
          Reason.UNDER_LOAD,
          String.format(
              Locale.ROOT,
              "the harness offered %,d of the %,d writes scheduled around the fault; %d%% are required",
              offered,
              scheduled,
              MIN_OFFERED_PERCENT));
    }
  }
}
