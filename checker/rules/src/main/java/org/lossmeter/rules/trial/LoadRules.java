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
  /** The load that a primary may leave unacknowledged before an external step takes effect. */
  public static final long MAX_IDLE_MILLIS = 500;

  /** The least length of an element of {@code stepWindows} that can show an idle primary. */
  public static final long STEP_WINDOW_MILLIS = MAX_IDLE_MILLIS + 1;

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

  /**
   * Returns the latest time at which an external step may have partitioned the primary. The end of
   * the acks is that time only if the election followed it after the detection timeout. Otherwise
   * the primary may have been idle until the step's confirmation or, if acks followed that, until
   * the election.
   */
  public static long estimatePartitionMillis(
      long lastAckMillis, long confirmationMillis, long electionMillis, long detectionMillis) {
    long impliedMillis = electionMillis - detectionMillis;
    if (lastAckMillis - impliedMillis <= MAX_IDLE_MILLIS) {
      return Math.max(lastAckMillis, impliedMillis);
    }
    return lastAckMillis - confirmationMillis <= MAX_IDLE_MILLIS
        ? Math.max(lastAckMillis, Math.min(confirmationMillis, electionMillis))
        : electionMillis;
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
    if (firstStep.resolveProperties().external() && !hasAcksUntilExternalEffect(primary)) {
      reasons.add(ReasonDetail.IDLE_BEFORE_EXTERNAL_STEP, primary);
    }
    List<StepObservation> injections =
        round.observed().steps().stream().filter(StepObservation::injectsFault).toList();
    injections.stream()
        .filter(
            step ->
                needsLoad(step)
                    || (step.equals(firstStep) && step.status() == StepObservation.Status.APPLIED))
        .forEach(step -> checkDelivery(step, window));
    for (int index = 1; index < injections.size(); index++) {
      new LaterStepLoad(this, injections.subList(0, index), injections.get(index))
          .findIdlePrimary()
          .ifPresent(node -> reasons.add(ReasonDetail.IDLE_BEFORE_EXTERNAL_STEP, node));
    }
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
    if (interval == null) {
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
    checkOfferedUntilEffectsEnd(interval);
    round.observed().steps().stream()
        .filter(
            step ->
                needsLoad(step)
                    && (isReferenceStep(step) || step.startMillis() <= interval.end().millis()))
        .forEach(this::checkOfferedAtStep);
  }

  private void checkOfferedUntilEffectsEnd(LoadInterval untilPromotion) {
    HarnessObservation harness = round.observed().harness();
    if (harness == null
        || hasOfferShortfall(
            untilPromotion.countIncrease(LoadObservation::countOffered),
            untilPromotion.countIncrease(LoadObservation::scheduled))) {
      return;
    }
    if (harness.outageMillis() > MAX_OUTAGE_MILLIS) {
      reasons.add(ReasonDetail.LOAD_OUTAGE, harness.outageMillis());
    } else {
      checkOffered(harness.offered(), harness.scheduled(), reasons);
    }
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

  /** The average over a long fault hides an outage at one step, in which the replicas catch up. */
  private void checkOfferedAtStep(StepObservation step) {
    Map<String, Long> droppedByStep = round.observed().droppedMillis();
    Long droppedMillis = droppedByStep == null ? Long.valueOf(0) : droppedByStep.get(step.name());
    // checkAcks() describes missing markers of the first injection.
    boolean unmarked =
        round.getMarkers(step.name()).isEmpty()
            && !round.observed().findFirstInjection().equals(Optional.of(step));
    HarnessObservation harness = round.observed().harness();
    if (harness != null && harness.stalledSteps().contains(step.name())) {
      reasons.add(ReasonDetail.REPLIES_STALLED, step.name());
    } else if (droppedMillis != null && droppedMillis > MAX_DROPPED_MILLIS) {
      reasons.add(ReasonDetail.LOAD_DROPPED_AT_STEP, droppedMillis, step.name());
    } else if (droppedMillis == null || unmarked) {
      reasons.add(ReasonDetail.STEP_LOAD_UNOBSERVED, step.name());
    } else if (harness != null && harness.idleSteps().contains(step.name())) {
      reasons.add(ReasonDetail.IDLE_AT_STEP, step.name());
    }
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
      checkAckShare(primary, ackCount, window);
    }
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

  /** An external step takes effect at any time after its marker. */
  private boolean hasAcksUntilExternalEffect(String primary) {
    LoadInterval external = round.observed().externalWindow();
    return external != null && external.computeIdleMillis(primary) <= MAX_IDLE_MILLIS;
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
