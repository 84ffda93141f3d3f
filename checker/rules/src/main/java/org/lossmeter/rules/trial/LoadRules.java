package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.common.fact.ProcessGraph;
import org.lossmeter.common.fact.ProcessKind;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.observation.HarnessObservation;
import org.lossmeter.recording.observation.LoadInterval;
import org.lossmeter.recording.observation.LoadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;
import org.lossmeter.result.Reasons;

/** Decides whether a round's fault hit a primary under load. */
public record LoadRules(RoundRules round, TrialFacts facts, Reasons reasons) {
  /** The longest time for which no load may reach a primary without an explanation. */
  public static final long MAX_IDLE_MILLIS = 500;

  /**
   * What {@link #MIN_OFFERED_PERCENT} permits in a fault of about 8 s, whatever the real length.
   */
  private static final long MAX_DROPPED_MILLIS = 250;

  /** A deposed primary may lose writes only in the last seconds of a long fault. */
  private static final long MAX_OUTAGE_MILLIS = 1_000;

  private static final int MIN_ACK_PERCENT = 90;
  private static final int MIN_OFFERED_PERCENT = 97;

  /** Returns whether the harness was ready for too few of the scheduled writes. */
  public static boolean hasOfferShortfall(long offeredCount, long scheduledCount) {
    return offeredCount * 100 < scheduledCount * MIN_OFFERED_PERCENT;
  }

  /** Returns whether {@code ackCount} is too small a share of the writes in {@code interval}. */
  public static boolean hasAckShortfall(long ackCount, LoadInterval interval) {
    return ackCount * 100 < interval.countExpectedAcks() * MIN_ACK_PERCENT;
  }

  /** The primary must have acknowledged the writes between the window's marker and the step's. */
  void checkAcks(StepObservation firstStep) {
    LoadInterval window = findInterval(round.observed().faultStart()).orElse(null);
    String primary = findPrimary(firstStep).orElse(null);
    if (primary == null || window == null) {
      reasons.add(primary == null ? ReasonDetail.NO_OLD_PRIMARY : ReasonDetail.WINDOW_UNOBSERVED);
      return;
    }
    if (window.end().countAcknowledgedBy(primary) <= 0) {
      reasons.add(ReasonDetail.NO_EARLIER_ACK);
    }
    checkMarkedAcks(primary, firstStep, window);
    List<StepObservation> injections =
        round.observed().steps().stream().filter(StepObservation::injectsFault).toList();
    injections.stream()
        .filter(
            step ->
                needsLoad(step)
                    || (step.equals(firstStep) && step.status() == StepObservation.Status.APPLIED))
        .forEach(step -> checkDelivery(step, window));
  }

  /** A primary that an earlier step has stopped or replaced needs no load. */
  private void checkDelivery(StepObservation step, LoadInterval window) {
    List<RoleObservation> primaries = facts.history().listPrimaries(step.startMillis());
    if (primaries.size() == 1) {
      String primary = primaries.get(0).node();
      long idleMillis = new StepDelivery(round, window).computeIdleMillis(step, primary);
      if (idleMillis > MAX_IDLE_MILLIS) {
        reasons.add(ReasonDetail.IDLE_UNTIL_DELIVERY, primary, idleMillis, step.name());
      }
    }
  }

  /** A round whose fault was withheld has no markers, so its counters show a shortfall of acks. */
  void checkAcksWithoutFault() {
    findInterval(round.observed().faultStart())
        .ifPresent(
            window ->
                checkAckShare(
                    "the database",
                    window.countIncrease(LoadObservation::countAcknowledged),
                    window));
  }

  /**
   * The steps before {@code reference} must leave the primary some client. Each one on a client's
   * path counts as an obstacle, unless it is not blocking and a later write was acknowledged.
   */
  void checkClientAccess(StepObservation reference) {
    String primary = findPrimary(reference).orElse(null);
    if (primary == null) {
      return;
    }
    ClientAccess access = new ClientAccess(facts.topology(), primary);
    List<StepObservation> obstacles =
        round.observed().steps().stream()
            .takeWhile(step -> !step.equals(reference))
            .filter(access::affectsAnyWorker)
            .filter(
                step ->
                    ClientAccess.blocksAt(step, reference.startMillis())
                        || countAcks(primary, step.name(), Marker::after, reference) == 0)
            .toList();
    if (access.affectsAllWorkers(obstacles)) {
      String names =
          obstacles.stream().map(StepObservation::name).collect(Collectors.joining("', '"));
      reasons.add(ReasonDetail.NO_CLIENT_AT_FAULT, primary, names, reference.name());
    }
  }

  /**
   * The harness must keep up and stay connected from the window's start until the promotion and the
   * end of the effects.
   */
  void checkHarness() {
    LoadInterval interval = findInterval(round.observed().promotion()).orElse(null);
    // A replaced controller lacks the counters of a worker process that had exited.
    if (interval == null || interval.countIncrease(LoadObservation::countOffered) < 0) {
      reasons.add(ReasonDetail.LOAD_UNOBSERVED);
      return;
    }
    HarnessObservation harness = round.observed().harness();
    if (harness != null && harness.limitRefusalCount() > 0) {
      reasons.add(ReasonDetail.CONNECTION_LIMIT);
    }
    round.rounds().observations.harnessSteps().stream()
        .filter(step -> obstructsWorker(step) && overlaps(step, interval))
        .forEach(
            step ->
                reasons.add(ReasonDetail.CLIENTS_DISCONNECTED, String.join(", ", step.targets())));
    checkOffered(
        interval.countIncrease(LoadObservation::countOffered),
        interval.countIncrease(LoadObservation::scheduled),
        reasons);
    if (round.observed().findFirstInjection().isPresent()) {
      checkSamples(interval);
    }
  }

  private void checkSamples(LoadInterval untilPromotion) {
    RoundLoad load =
        RoundLoad.of(
            round.rounds().recording.trial(), facts, round.observed(), round.rounds().loadReports);
    OfferRule offers = new OfferRule(load);
    checkOfferedUntilEffectsEnd(untilPromotion, offers);
    for (StepObservation step : round.observed().steps()) {
      if (needsLoad(step)
          && (isReferenceStep(step) || step.startMillis() <= untilPromotion.end().millis())
          && checkOfferedAtStep(step, offers)) {
        checkAdmission(step, load);
      }
    }
  }

  private void checkOfferedUntilEffectsEnd(LoadInterval untilPromotion, OfferRule offers) {
    if (hasOfferShortfall(
        untilPromotion.countIncrease(LoadObservation::countOffered),
        untilPromotion.countIncrease(LoadObservation::scheduled))) {
      return;
    }
    long outageMillis = offers.computeOutageMillis();
    HarnessObservation harness = round.observed().harness();
    if (outageMillis > MAX_OUTAGE_MILLIS) {
      reasons.add(ReasonDetail.LOAD_OUTAGE, outageMillis);
    } else if (harness != null) {
      checkOffered(harness.offered(), harness.scheduled(), reasons);
    }
  }

  /**
   * Returns whether the harness offered the load at {@code step}. The average over a long fault
   * hides an outage at one step, in which the replicas catch up.
   */
  private boolean checkOfferedAtStep(StepObservation step, OfferRule offers) {
    long droppedMillis = offers.computeDroppedMillis(step);
    // checkAcks() describes missing markers of the first injection.
    boolean unmarked =
        round.getMarkers(step.name()).isEmpty()
            && !round.observed().findFirstInjection().equals(Optional.of(step));
    if (offers.wereRepliesStalled(step)) {
      reasons.add(ReasonDetail.REPLIES_STALLED, step.name());
    } else if (droppedMillis > MAX_DROPPED_MILLIS) {
      reasons.add(ReasonDetail.LOAD_DROPPED_AT_STEP, droppedMillis, step.name());
    } else if (unmarked) {
      reasons.add(ReasonDetail.STEP_LOAD_UNOBSERVED, step.name());
    } else {
      return true;
    }
    return false;
  }

  private void checkAdmission(StepObservation step, RoundLoad load) {
    new AdmissionRule(load)
        .findSilence(step)
        .ifPresent(
            silence ->
                reasons.add(
                    step.properties().external()
                        ? ReasonDetail.IDLE_BEFORE_EXTERNAL_STEP
                        : ReasonDetail.IDLE_AT_STEP,
                    silence.node(),
                    silence.millis(),
                    step.name()));
  }

  private boolean isReferenceStep(StepObservation step) {
    return round.observed().findReferenceStep().equals(Optional.of(step));
  }

  private boolean needsLoad(StepObservation step) {
    return step.status() == StepObservation.Status.APPLIED
        && step.injectsFault()
        && (isReferenceStep(step)
            || (step.mayCauseElection() && !step.hasImpact(ActionProperties.Impact.RESUMPTION)));
  }

  static void checkOffered(long offered, long scheduled, Reasons reasons) {
    if (scheduled <= 0 || hasOfferShortfall(offered, scheduled)) {
      reasons.add(ReasonDetail.FEW_OFFERED, offered, scheduled, MIN_OFFERED_PERCENT);
    }
  }

  /** A worker that dies at the fault loses its markers, which is no shortfall of the primary. */
  private void checkMarkedAcks(String primary, StepObservation firstStep, LoadInterval window) {
    long ackCount = countAcks(primary, Marker.WINDOW_STEP, Marker::before, firstStep);
    int clientCount = round.getMarkers(Marker.WINDOW_STEP).size();
    int unmarkedCount = clientCount - round.getMarkers(firstStep.name()).size();
    long reportedAckCount = window.countIncrease(load -> load.countAcknowledgedBy(primary));
    if (unmarkedCount > 0
        && hasAckShortfall(ackCount, window)
        && !hasAckShortfall(reportedAckCount, window)) {
      reasons.add(ReasonDetail.UNMARKED_CLIENTS, unmarkedCount, clientCount);
    } else {
      checkAckShare(primary, limitToSchedule(round, window, primary, ackCount), window);
    }
  }

  /**
   * Limits the {@code ackCount} of {@code node} in {@code window} to what a load without extra
   * writes would have had, so that early extra acks hide no shortfall just before the fault.
   */
  static long limitToSchedule(RoundRules round, LoadInterval window, String node, long ackCount) {
    if (!round.rounds().recording.trial().hasSaturatingLoad()) {
      return ackCount;
    }
    long backlogCount =
        new LoadTimeline(round.observed().samples(), /* saturating= */ true)
            .computeBacklogCount(node, window.start().millis(), window.end().millis());
    return Math.min(ackCount, Math.max(0, window.countExpectedAcks() - backlogCount));
  }

  private void checkAckShare(String node, long ackCount, LoadInterval window) {
    if (ackCount <= 0 || hasAckShortfall(ackCount, window)) {
      long millis = window.countIncrease(LoadObservation::millis);
      reasons.add(
          ReasonDetail.FEW_ACKS,
          node,
          ackCount,
          window.countExpectedAcks(),
          millis,
          MIN_ACK_PERCENT);
    }
  }

  /** A slow link can keep every write from the primary, as an outage does. */
  private boolean obstructsWorker(StepObservation step) {
    ProcessGraph topology = facts.topology();
    return topology.listProcesses(ProcessKind.DATABASE).stream()
        .anyMatch(node -> new ClientAccess(topology, node).affectsAnyWorker(step));
  }

  private boolean overlaps(StepObservation step, LoadInterval interval) {
    long effectsEndMillis = Objects.requireNonNullElse(round.observed().effectsEndMillis(), 0L);
    return step.startMillis() < Math.max(interval.end().millis(), effectsEndMillis)
        && step.lastsBeyond(interval.start().millis());
  }

  /** Counts the acks of the writes from the marker {@code startName} to that of {@code endStep}. */
  long countAcks(
      String node,
      String startName,
      ToLongFunction<Marker> startSequence,
      StepObservation endStep) {
    Map<Integer, Marker> starts = round.getMarkers(startName);
    IdentitySet writes = new IdentitySet();
    for (Marker end : round.getMarkers(endStep.name()).values()) {
      Marker start = starts.get(end.clientId());
      if (start != null && startSequence.applyAsLong(start) < end.before()) {
        writes.add(end.clientId(), startSequence.applyAsLong(start) + 1, end.before());
      }
    }
    return round.getAcks(node).intersect(writes).getCardinality();
  }

  /** Returns the interval from the window's start to {@code end}, if both were observed. */
  private Optional<LoadInterval> findInterval(@Nullable LoadObservation end) {
    LoadObservation start = round.observed().windowStart();
    return start == null || end == null
        ? Optional.empty()
        : Optional.of(new LoadInterval(start, end));
  }

  private Optional<String> findPrimary(StepObservation step) {
    return facts.history().findLastPrimary(step.startMillis()).map(RoleObservation::node);
  }
}
