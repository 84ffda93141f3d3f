package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Timeline;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.ReasonDetail;

/**
 * Finds the primaries of a round that no poll saw. An origin that names its process reveals one by
 * itself. The other rules here cover the writes without such an origin.
 */
record UnobservedPrimaries(RoundRules round, PrimaryAcks acks) {
  /**
   * A primary that may have acknowledged some of {@code writes}.
   *
   * @param certain whether one primary acknowledged all of them
   */
  record Candidate(ReasonDetail deficiency, String node, IdentitySet writes, boolean certain) {}

  /**
   * No supervisor restarts a server this fast, and the replies of the dead one may take as long.
   */
  private static final long MIN_RESTART_MILLIS = 250;

  static Timeline<Event> indexUnknownAckEvents(List<Event> events) {
    return EventIndex.indexEvents(
        events,
        event ->
            event.node().equals(Outcomes.UNKNOWN_NODE)
                && List.of(
                        EventKinds.ACKS_STARTED,
                        EventKinds.ACKS_STOPPED,
                        EventKinds.APPLICATION_ACKS)
                    .contains(event.kind()));
  }

  List<Candidate> listCandidates() {
    PrimaryTimeline timeline = acks.timeline;
    List<Candidate> candidates = new ArrayList<>();
    List<AckOrigin> unobserved = listUnobservedOrigins();
    for (AckOrigin origin : timeline.listOrigins()) {
      boolean identified = timeline.identifiesProcess(origin);
      boolean hidden =
          timeline.listSenders(origin).isEmpty()
              ? unobserved.contains(origin)
              : hasAckAfterDemotion(origin) || (!identified && mayHideProcess(origin));
      if (hidden && getHistory().listNodes().contains(origin.node())) {
        boolean certain = identified && timeline.listSenders(origin).isEmpty();
        candidates.add(
            new Candidate(
                ReasonDetail.UNOBSERVED_PRIMARY, origin.node(), acks.getAcks(origin), certain));
      }
    }
    if (!acks.unattributed.isEmpty()) {
      addUnattributedWrites(candidates);
    }
    return candidates;
  }

  /** The writes of a round whose read has no cut count as sent in the next round. */
  private List<AckOrigin> listUnobservedOrigins() {
    Rounds rounds = round.rounds();
    int number = rounds.origins.findFirstSendingRound(round.number());
    long fromMillis =
        new RoundRules(rounds, number, rounds.observations.getRound(number)).findStartMillis();
    return new PrimaryTimeline(
            getHistory(), fromMillis, getEndMillis(), acks.timeline.listOrigins())
        .listUnobservedOrigins();
  }

  private void addUnattributedWrites(List<Candidate> candidates) {
    for (String node : getHistory().listNodes()) {
      streamSteps()
          .filter(step -> mayRestart(step, node) && isSilentAfter(step, node))
          .findFirst()
          .map(step -> acks.order.excludeWritesBeforeSteps(acks.unattributed, step.startMillis()))
          .ifPresent(
              writes ->
                  candidates.add(
                      new Candidate(ReasonDetail.POSSIBLE_RESTART, node, writes, false)));
    }
    if (getHistory().listNodes().stream().anyMatch(this::mayHaveRunUnobserved)) {
      String node = Outcomes.UNKNOWN_NODE;
      candidates.add(
          new Candidate(
              ReasonDetail.UNOBSERVED_PRIMARY,
              node,
              round.rounds().getAcks(round.number(), node),
              false));
    }
    if (hasLongGap()) {
      candidates.add(new Candidate(ReasonDetail.HIDDEN_PRIMARY, "", acks.unattributed, false));
    }
  }

  /** Returns whether a stale {@code origin} has acks of a promotion after its last observed one. */
  private boolean hasAckAfterDemotion(AckOrigin origin) {
    List<RoleObservation> senders = acks.timeline.listSenders(origin);
    long endMillis =
        getHistory().findContradictingReply(senders.get(senders.size() - 1)).orElse(Long.MAX_VALUE);
    return !acks.timeline.identifiesElection(origin)
        && streamSteps()
            .filter(step -> step.startMillis() >= endMillis)
            .anyMatch(step -> !acks.order.selectWritesAfter(acks.getAcks(origin), step).isEmpty());
  }

  /** Returns whether an origin without a process may have the acks of an unobserved primary. */
  private boolean mayHideProcess(AckOrigin origin) {
    boolean mayRestartInGap =
        hasLongGap()
            && getHistory().hasExitInGap(origin.node(), round.findStartMillis(), getEndMillis());
    return mayRestartInGap
        || streamSteps()
            .anyMatch(
                step ->
                    isServedWithoutRole(origin, step)
                        || (mayConnectAfter(origin, step)
                            && mayReplaceProcess(step, origin.node())));
  }

  private boolean isServedWithoutRole(AckOrigin origin, StepObservation step) {
    return !acks.order.selectWritesAfter(acks.getAcks(origin), step).isEmpty()
        && !getHistory().mayBeWritable(origin.node(), step.startMillis(), getEndMillis());
  }

  /**
   * The connections before and after a marker have different origins, so one without an earlier ack
   * may be new. A proxy keeps a connection over a restart, and a probe's retry has an earlier
   * number.
   */
  private boolean mayConnectAfter(AckOrigin origin, StepObservation step) {
    IdentitySet writes = acks.getAcks(origin);
    if (streamSteps()
        .filter(earlier -> earlier.startMillis() <= step.startMillis())
        .allMatch(earlier -> acks.order.selectWritesBefore(writes, earlier).isEmpty())) {
      return true;
    }
    boolean mayMixConnections =
        origin.term().isEmpty() || round.rounds().recording.trial().mayPoolConnections();
    return mayRestart(step, origin.node())
        && ((acks.order.hasRetries() && !round.getSlots().selectProbeWrites(writes).isEmpty())
            || (mayMixConnections && !acks.order.selectWritesAfter(writes, step).isEmpty()));
  }

  /**
   * Returns whether {@code node} may have had a new process after {@code step} that no poll saw as
   * primary. A supervisor can restart a node after an exit.
   */
  private boolean mayReplaceProcess(StepObservation step, String node) {
    long endMillis = findNextStart(step, later -> mayRestart(later, node));
    return (mayRestart(step, node) || isExit(step, node))
        && !getHistory().keepsProcess(node, step.startMillis(), endMillis)
        && getHistory().listPromotions(step.startMillis(), endMillis).stream()
            .noneMatch(promotion -> promotion.node().equals(node))
        // The origin is then judged by that later step.
        && (mayRestart(step, node) || endMillis == getEndMillis());
  }

  /** Returns whether {@code node} answered no poll from {@code step} until its next exit. */
  private boolean isSilentAfter(StepObservation step, String node) {
    long endMillis = findNextStart(step, later -> isExit(later, node));
    return !getHistory().isReplying(node, endMillis)
        && getHistory()
            .findLastReply(node, endMillis)
            .filter(reply -> reply.millis() > step.startMillis())
            .isEmpty();
  }

  /**
   * Returns whether {@code node} missed polls while it may have run. After an exit, that needs an
   * ack which no observed primary explains.
   */
  private boolean mayHaveRunUnobserved(String node) {
    List<StepObservation> exits = streamSteps().filter(step -> isExit(step, node)).toList();
    return getHistory().wasUnreachable(node, round.findStartMillis(), getEndMillis())
        && (exits.isEmpty() || exits.stream().anyMatch(this::mayHaveAckWithoutPrimary));
  }

  /** Without the workers' events, an unidentified node's acks may have come at any time. */
  private boolean mayHaveAckWithoutPrimary(StepObservation exit) {
    List<Event> events =
        round.rounds().unknownAckEvents.listBetween(round.findStartMillis(), getEndMillis());
    long restartMillis =
        Objects.requireNonNullElse(exit.endMillis(), exit.startMillis()) + MIN_RESTART_MILLIS;
    return events.isEmpty()
        || events.stream()
            .map(EventIndex::readMillis)
            .filter(millis -> millis > restartMillis)
            .anyMatch(
                millis ->
                    getHistory().listPrimaries(millis).stream()
                        .allMatch(
                            primary ->
                                primary.millis() <= exit.startMillis()
                                    && isExit(exit, primary.node())));
  }

  /**
   * Returns whether no controller observed the roles for long enough to miss a whole primary. Only
   * a tool that lossmeter configures is known to wait for {@code failover.detection_timeout}.
   */
  private boolean hasLongGap() {
    TrialRecord trial = round.rounds().recording.trial();
    return getHistory().roles.measureLongestGap(round.findStartMillis(), getEndMillis())
        > (trial.hasExternalManager()
            ? 0
            : trial.findMillis("/failover/detection_timeout").orElse(0L));
  }

  private long findNextStart(StepObservation step, Predicate<StepObservation> condition) {
    return streamSteps()
        .dropWhile(earlier -> !earlier.equals(step))
        .skip(1)
        .filter(condition)
        .mapToLong(StepObservation::startMillis)
        .findFirst()
        .orElse(getEndMillis());
  }

  private static boolean mayRestart(StepObservation step, String node) {
    return step.properties().external()
        || (step.hasImpact(Impact.RESUMPTION) && step.targets().contains(node));
  }

  private static boolean isExit(StepObservation step, String node) {
    return step.hasImpact(Impact.EXIT) && step.countEffects(node) > 0;
  }

  private Stream<StepObservation> streamSteps() {
    return round.observed().steps().stream().filter(step -> !step.wasSkipped());
  }

  private long getEndMillis() {
    return acks.timeline.getEndMillis();
  }

  private RoleHistory getHistory() {
    return acks.timeline.getHistory();
  }
}
