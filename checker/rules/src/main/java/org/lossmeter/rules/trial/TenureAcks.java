package org.lossmeter.rules.trial;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.fact.ActionProperties;
import org.lossmeter.recording.IdentityRange;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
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

  /** Returns {@code writes} without those that were sent before {@code tenure} can have begun. */
  IdentitySet excludeEarlierWrites(IdentitySet writes, Tenure tenure) {
    return excludeEarlierWrites(writes, history.findEarliestStart(tenure), tenure.startMillis());
  }

  /** Returns {@code writes} without those that precede an event between the two times. */
  IdentitySet excludeEarlierWrites(IdentitySet writes, long earliestMillis, long latestMillis) {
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
          earlier.add(marker.clientId(), 0, confirmed ? marker.after() : marker.before());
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
    return unobserved;
  }

  /**
   * Returns whether a worker had acks from a process of {@code node} that no poll saw as primary.
   */
  boolean hasUnobservedAckRun(String node, long fromMillis, long untilMillis) {
    // Without a worker's events, any restart may have served it unseen.
    if (mayFollowRestart(node, new AckRun(untilMillis, untilMillis, true)) && lacksWorkerEvents()) {
      return true;
    }
    List<AckRun> runs = round.rounds().listAckRuns(node);
    // Late acks on an old connection are the old process's, unless a proxy kept it open over a
    // restart. Older recordings mark no connection.
    boolean connectionIdentifiesProcess =
        !round.rounds().recording.trial().settings().at("/database/endpoint").isTextual()
            && runs.stream().anyMatch(AckRun::newConnection);
    return runs.stream()
        .filter(run -> run.newConnection() || !connectionIdentifiesProcess)
        .filter(run -> run.startMillis() > fromMillis && run.startMillis() <= untilMillis)
        .filter(run -> mayFollowRestart(node, run) || history.wasSilent(node, run.startMillis()))
        .anyMatch(run -> !history.hasSeenPrimaryProcess(node, run.startMillis(), run.endMillis()));
  }

  /** Clients also reconnect after ordinary timeouts, so a step must have allowed a restart. */
  private boolean mayFollowRestart(String node, AckRun run) {
    return run.newConnection()
        && round.observed().steps().stream()
            .filter(
                step -> step.startMillis() - RoleHistory.MAX_ACK_DELAY_MILLIS <= run.startMillis())
            .anyMatch(
                step ->
                    step.resolveProperties().external()
                        || (step.hasImpact(ActionProperties.Impact.RESUMPTION)
                            && step.targets().contains(node)));
  }

  /**
   * Returns the last time of the interval until which {@code node} was writable. Its acks show that
   * even if it answered no poll.
   */
  Optional<Long> findServiceEnd(String node, long fromMillis, long endMillis) {
    Stream<Long> ackEnds =
        AckRun.listRuns(round.rounds().recording.events(), node).stream()
            .filter(run -> run.startMillis() < endMillis && run.endMillis() > fromMillis)
            .map(run -> Math.min(run.endMillis(), endMillis));
    return Stream.concat(history.findWritableEnd(node, fromMillis, endMillis).stream(), ackEnds)
        .reduce(Math::max);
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

  private boolean lacksWorkerEvents() {
    return round.rounds().recording.events().stream()
        .anyMatch(event -> event.kind().equals(EventKinds.EVENTS_MISSING));
  }
}
