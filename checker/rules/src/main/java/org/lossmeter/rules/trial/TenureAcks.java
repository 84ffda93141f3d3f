package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Attributes a round's acks to tenures. The ledger names only the node of an ack, so the markers
 * and each client's order of writes tell that node's tenures apart.
 */
record TenureAcks(RoundRules round, RoleHistory history) {
  private record MarkedStep(long startMillis, Map<Integer, Marker> markers) {}

  private record NodeAcks(String node, IdentityRange range) {}

  /** Returns whether a client may have sent one write to several primaries. */
  boolean hasRetries() {
    return round.rounds().recording.trial().settings().at("/load/retries").asInt() > 0;
  }

  boolean hasProxy() {
    return round.rounds().recording.trial().settings().at("/database/endpoint").isTextual();
  }

  /** Returns {@code writes} without those that were sent before {@code tenure} can have begun. */
  IdentitySet excludeEarlierWrites(IdentitySet writes, Tenure tenure) {
    return excludeEarlierWrites(writes, history.findEarliestStart(tenure), tenure.startMillis());
  }

  /** Returns {@code writes} without those that precede an event between the two times. */
  IdentitySet excludeEarlierWrites(IdentitySet writes, long earliestMillis, long latestMillis) {
    return excludeMarkedWrites(writes, earliestMillis, latestMillis, /* mayHaveServed= */ false);
  }

  /** Returns those of {@code writes} that {@code tenure} may have acknowledged. */
  IdentitySet selectPossibleAcks(IdentitySet writes, Tenure tenure) {
    long earliestMillis = history.findEarliestStart(tenure);
    boolean mayHaveServed =
        streamLaterAckRuns(tenure.getNode(), earliestMillis)
            .map(AckRun::processIdentity)
            .anyMatch(
                process ->
                    process.isEmpty() || process.equals(tenure.promotion().processIdentity()));
    return excludeMarkedWrites(writes, earliestMillis, tenure.startMillis(), mayHaveServed);
  }

  /** Returns the acks that the node of {@code gap} may have sent after a restart in that gap. */
  IdentitySet findAcksInGap(RoleObservation gap) {
    boolean mayHaveServed =
        streamLaterAckRuns(gap.node(), gap.millis())
            .anyMatch(
                run -> !history.isObservedPrimary(gap.node(), run.processIdentity(), gap.millis()));
    return excludeMarkedWrites(
        round.getAcks(gap.node()), gap.millis(), gap.millis(), mayHaveServed);
  }

  /**
   * Returns the round's runs that may belong to a tenure of {@code node} that began after {@code
   * millis}. Behind a proxy, such a run needs no new connection.
   */
  private Stream<AckRun> streamLaterAckRuns(String node, long millis) {
    return round.rounds().listAckRuns(node).stream()
        .filter(run -> run.startMillis() <= round.observed().findEndMillis())
        .filter(
            run ->
                run.newConnection()
                    ? run.startMillis() + RoleHistory.MAX_ACK_DELAY_MILLIS >= millis
                    : run.startMillis() - RoleHistory.MAX_ACK_DELAY_MILLIS > millis && hasProxy());
  }

  /**
   * A client can take a step's second marker at any later time. If an ack run shows that the new
   * primary {@code mayHaveServed}, only the first marker is known to precede its acks.
   */
  IdentitySet excludeMarkedWrites(
      IdentitySet writes, long earliestMillis, long latestMillis, boolean mayHaveServed) {
    if (hasRetries()) {
      return writes;
    }
    IdentitySet earlier = new IdentitySet();
    for (StepObservation step : round.observed().steps()) {
      if (step.startMillis() <= earliestMillis) {
        // A link step is confirmed at once, and another step by its end at the latest.
        boolean confirmed =
            step.resolveProperties().affectsLinks() || !step.lastsBeyond(latestMillis);
        for (Marker marker : round.getMarkers(step.name()).values()) {
          earlier.add(
              marker.clientId(), 0, confirmed && !mayHaveServed ? marker.after() : marker.before());
        }
      }
    }
    return writes.subtract(earlier);
  }

  /** Returns {@code writes} without those that were first sent after {@code millis}. */
  IdentitySet excludeLaterWrites(IdentitySet writes, long millis) {
    IdentitySet later = new IdentitySet();
    for (StepObservation step : round.observed().steps()) {
      for (Marker marker : round.getMarkers(step.name()).values()) {
        long lastSequence = writes.getRanges(marker.clientId()).getMaximum();
        if (step.startMillis() >= millis && marker.after() < lastSequence) {
          later.add(marker.clientId(), marker.after() + 1, lastSequence);
        }
      }
    }
    return writes.subtract(later);
  }

  /**
   * Returns, by node, the acks of tenures that the role polls missed. The node of such an ack was
   * not seen writable after a step that preceded the write, or after the client's previous primary.
   */
  Map<String, IdentitySet> findUnobservedAcks(long fromMillis, long untilMillis) {
    Map<String, IdentitySet> unobserved = new TreeMap<>();
    Map<Integer, Long> millisByClient = new HashMap<>();
    List<MarkedStep> steps =
        round.observed().steps().stream()
            .map(step -> new MarkedStep(step.startMillis(), round.getMarkers(step.name())))
            .toList();
    for (NodeAcks acks : listAcksInOrder()) {
      IdentityRange range = acks.range();
      long sentMillis = millisByClient.getOrDefault(range.clientId(), fromMillis);
      history
          .findWritableMillis(
              acks.node(), Math.max(sentMillis, findSentMillis(range, steps)), untilMillis)
          .ifPresentOrElse(
              millis -> millisByClient.put(range.clientId(), millis),
              () ->
                  unobserved
                      .computeIfAbsent(acks.node(), node -> new IdentitySet())
                      .add(range.clientId(), range.lastSequence(), range.lastSequence()));
    }
    IdentitySet unknownAcks = round.getAcks(Outcomes.UNKNOWN_NODE);
    if (!unknownAcks.isEmpty() && !hasPrimaryForUnknownAcks(fromMillis, untilMillis)) {
      unobserved.put(Outcomes.UNKNOWN_NODE, unknownAcks);
    }
    return unobserved;
  }

  /** Returns whether a poll saw a primary at the time of each ack whose node is unknown. */
  private boolean hasPrimaryForUnknownAcks(long fromMillis, long untilMillis) {
    return !lacksWorkerEvents(untilMillis)
        && round.rounds().listAckRuns(Outcomes.UNKNOWN_NODE).stream()
            .filter(run -> run.startMillis() > fromMillis && run.startMillis() <= untilMillis)
            .allMatch(
                run ->
                    history.listNodes().stream()
                        .anyMatch(
                            node ->
                                history.hasSeenPrimaryProcess(
                                    node, run.startMillis(), run.observedEndMillis())));
  }

  /**
   * Returns whether a worker had acks from a process of {@code node} that no poll saw as primary.
   */
  boolean hasUnobservedAckRun(String node, long fromMillis, long untilMillis) {
    // Without a worker's events, any restart may have served it unseen.
    if (mayHaveRestarted(node, untilMillis)
        && lacksWorkerEvents(untilMillis)
        && !round.observed().primariesVerified()) {
      return true;
    }
    List<AckRun> runs = round.rounds().listAckRuns(node);
    // Late acks on an old connection are the old process's, unless a proxy kept it open over a
    // restart. Older recordings mark no connection.
    boolean connectionIdentifiesProcess =
        !hasProxy() && runs.stream().anyMatch(AckRun::newConnection);
    return runs.stream()
        .filter(run -> run.newConnection() || !connectionIdentifiesProcess)
        .filter(run -> run.startMillis() > fromMillis && run.startMillis() <= untilMillis)
        .filter(
            run ->
                mayFollowRestart(node, run)
                    || (history.maySilenceHideTenure(node, run.startMillis())
                        && !new ElectionQuorum(round, history)
                            .rulesOutReelection(node, run.startMillis())))
        .anyMatch(
            run ->
                !history.hasSeenPrimaryProcess(
                    node,
                    run.startMillis(),
                    connectionIdentifiesProcess
                        ? findProcessEnd(node, run)
                        : run.observedEndMillis()));
  }

  /**
   * Returns until when the process of {@code run} is known to have lived. A low rate splits a
   * connection's acks into several runs. After a long gap or a possible exit, the next ack may only
   * have been delayed.
   */
  private long findProcessEnd(String node, AckRun run) {
    if (run.observedEndMillis() < run.endMillis()) {
      return run.observedEndMillis();
    }
    boolean mayHaveExited =
        round.observed().steps().stream()
            .filter(
                step ->
                    step.resolveProperties().external()
                        || (step.hasImpact(ActionProperties.Impact.EXIT)
                            && step.targets().contains(node)))
            .anyMatch(
                step -> step.lastsBeyond(run.startMillis() - RoleHistory.MAX_ACK_DELAY_MILLIS));
    return mayHaveExited || run.resumeMillis() - run.endMillis() > RoleHistory.MAX_ACK_DELAY_MILLIS
        ? run.endMillis()
        : run.resumeMillis();
  }

  /** A restart without a step shows in a later reply, or in a second exit. */
  private boolean mayHaveRestarted(String node, long untilMillis) {
    List<StepObservation> exits =
        round.observed().steps().stream()
            .filter(
                step -> step.hasImpact(ActionProperties.Impact.EXIT) && step.countEffects(node) > 0)
            .toList();
    return mayFollowRestart(
            node, new AckRun(untilMillis, untilMillis, true, untilMillis, "", untilMillis))
        || exits.size() > 1
        || exits.stream()
            .flatMap(
                exit ->
                    history
                        .roles
                        .listProcessChanges(
                            node, exit.startMillis(), round.observed().findEndMillis())
                        .stream())
            .anyMatch(role -> role != NodeRole.UNREACHABLE);
  }

  /** Clients also reconnect after ordinary timeouts, so a step must have allowed a restart. */
  private boolean mayFollowRestart(String node, AckRun run) {
    return run.newConnection()
        && !history.isObservedPrimary(node, run.processIdentity(), run.startMillis())
        && round.observed().steps().stream()
            .filter(
                step ->
                    step.resolveProperties().external()
                        || (step.hasImpact(ActionProperties.Impact.RESUMPTION)
                            && step.targets().contains(node)))
            .anyMatch(step -> mayFollowStep(node, run, step));
  }

  /**
   * Where the clocks cannot order the two, the run needs a write that followed the step's marker,
   * and preceded those of the steps that clearly followed its end.
   */
  private boolean mayFollowStep(String node, AckRun run, StepObservation step) {
    long stepMillis = step.startMillis();
    if (stepMillis <= run.startMillis()) {
      return true;
    }
    if (stepMillis - run.startMillis() > RoleHistory.MAX_ACK_DELAY_MILLIS) {
      return false;
    }
    IdentitySet uncovered = round.rounds().recording.outcomes().findUnattributedWrites();
    long endMillis = Math.min(run.endMillis(), Long.MAX_VALUE - RoleHistory.MAX_ACK_DELAY_MILLIS);
    IdentitySet candidates =
        excludeLaterWrites(
            round.getAcks(node).union(uncovered), endMillis + RoleHistory.MAX_ACK_DELAY_MILLIS);
    return !excludeEarlierWrites(candidates, stepMillis, stepMillis).isEmpty();
  }

  /**
   * Returns the last time of the interval until which {@code node} was writable. Its acks show that
   * even if it answered no poll.
   */
  Optional<Long> findServiceEnd(String node, long fromMillis, long endMillis) {
    Stream<Long> ackEnds =
        streamAckRuns(node, fromMillis, endMillis).map(run -> Math.min(run.endMillis(), endMillis));
    return Stream.concat(history.findWritableEnd(node, fromMillis, endMillis).stream(), ackEnds)
        .reduce(Math::max);
  }

  /** Returns whether the workers' events allow an ack of {@code node} between the two times. */
  boolean mayHaveAckRun(String node, long fromMillis, long endMillis) {
    return lacksWorkerEvents(endMillis)
        || streamAckRuns(node, fromMillis, endMillis).findAny().isPresent();
  }

  private Stream<AckRun> streamAckRuns(String node, long fromMillis, long endMillis) {
    return round.rounds().listAckRuns(node).stream()
        .filter(run -> run.startMillis() < endMillis && run.endMillis() > fromMillis);
  }

  /**
   * Returns until when {@code tenure} served after an exit step that was confirmed at {@code
   * signalMillis}. SIGTERM is confirmed when it is sent. A later connection may be a restart's.
   */
  long findShutdownEnd(Tenure tenure, long signalMillis) {
    List<AckRun> runs = round.rounds().listAckRuns(tenure.getNode());
    long earliestMillis = history.findEarliestStart(tenure);
    long restartMillis =
        runs.stream()
            .filter(run -> run.newConnection() && run.startMillis() > signalMillis)
            .mapToLong(AckRun::startMillis)
            .reduce(Long.MAX_VALUE, Math::min);
    return runs.stream()
        .filter(run -> run.startMillis() >= earliestMillis && run.startMillis() < restartMillis)
        .mapToLong(AckRun::endMillis)
        .filter(millis -> millis > signalMillis + RoleHistory.MAX_ACK_DELAY_MILLIS)
        .reduce(signalMillis, Math::max);
  }

  private List<NodeAcks> listAcksInOrder() {
    List<NodeAcks> acks = new ArrayList<>();
    for (String node : history.listNodes()) {
      round.getAcks(node).streamRanges().forEach(range -> acks.add(new NodeAcks(node, range)));
    }
    acks.sort(Comparator.comparingLong(nodeAcks -> nodeAcks.range().firstSequence()));
    return acks;
  }

  /** Returns the start of the last step that preceded the last write of {@code range}. */
  private static long findSentMillis(IdentityRange range, List<MarkedStep> steps) {
    long millis = Long.MIN_VALUE;
    for (MarkedStep step : steps) {
      Marker marker = step.markers().get(range.clientId());
      if (marker != null && marker.after() < range.lastSequence()) {
        millis = step.startMillis();
      }
    }
    return millis;
  }

  private boolean lacksWorkerEvents(long untilMillis) {
    return round.rounds().eventsEndMillis < untilMillis;
  }
}
