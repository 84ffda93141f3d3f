package org.lossmeter.controller.round;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.adapter.ExpectedRows.CommitOrder;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Derives a finished round's {@link ExpectedRows}.
 *
 * @param verified the rows up to the round's cut that its settled primary had
 * @param recent the writes between the previous round's cut and that one
 * @param beforeFault the writes that were sent before the round's reference step
 * @param outcomes those of {@code recent}
 * @param markersByStep the markers of the round's window, and of its steps up to the reference step
 * @param afterRead probes that were committed after the round's settled read began
 */
record SharedHistory(
    ClientSlots slots,
    IdentitySet verified,
    IdentitySet recent,
    IdentitySet beforeFault,
    Outcomes outcomes,
    List<List<Marker>> markersByStep,
    IdentitySet afterRead) {
  /**
   * A write that was sent before the fault can be retried on a later primary, so only the origin of
   * its ack shows that it precedes the failover.
   */
  ExpectedRows deriveExpectedRows() {
    IdentitySet required = verified.subtract(recent);
    IdentitySet witnesses = selectLastProbes();
    Map<AckOrigin, IdentitySet> probeAcks = new TreeMap<>();
    outcomes
        .getAcksByOrigin()
        .forEach((origin, acks) -> probeAcks.put(origin, slots.selectProbeWrites(acks)));
    probeAcks.values().removeIf(IdentitySet::isEmpty);
    Optional<AckOrigin> faulted = findFaultedOrigin(probeAcks);
    IdentitySet beforeFork = new IdentitySet();
    IdentitySet afterFork = new IdentitySet();
    IdentitySet afterPromotion = new IdentitySet();
    for (Map.Entry<AckOrigin, IdentitySet> entry : probeAcks.entrySet()) {
      IdentitySet acks = entry.getValue();
      if (faulted.equals(Optional.of(entry.getKey()))) {
        beforeFork = selectApplicationAcks(entry.getKey(), probeAcks.keySet()).intersect(verified);
        required =
            required.union(acks.union(beforeFork).intersect(beforeFault).intersect(verified));
        // The settled primary left this origin's log before the first probe that it lacks.
        witnesses = witnesses.union(acks.subtract(verified));
        afterFork = afterFork.union(acks.subtract(verified));
      } else if (faulted.isPresent()) {
        IdentitySet successorAcks = acks.subtract(beforeFault).intersect(verified);
        witnesses = witnesses.union(successorAcks);
        afterPromotion = afterPromotion.union(successorAcks);
      }
    }
    IdentitySet applicationRows =
        slots.selectApplicationWrites(
            verified.subtract(recent.subtract(outcomes.getIdentities(Outcome.ACKNOWLEDGED))));
    List<CommitOrder> orders = new ArrayList<>();
    if (!applicationRows.isEmpty()) {
      orders.add(new CommitOrder(beforeFork, afterFork, afterPromotion));
      for (List<Marker> markers : markersByStep) {
        markers.stream()
            .filter(marker -> (marker.clientId() - 1) % slots.countSlots() == 0)
            .forEach(first -> orders.add(deriveOrder(first, markers, applicationRows)));
      }
    }
    return new ExpectedRows(
        required,
        witnesses,
        outcomes.getIssued().subtract(verified),
        outcomes.getIssued(),
        orders,
        new CommitOrder(applicationRows, afterRead));
  }

  /**
   * An application's {@code before} marker omits its open writes, so its acks up to there precede
   * every probe that is sent later. {@code first} is the marker of the first probe client, which
   * shares the application's worker. Other workers take theirs at other times.
   */
  private CommitOrder deriveOrder(Marker first, List<Marker> markers, IdentitySet applicationRows) {
    IdentitySet answered = new IdentitySet();
    answered.addRanges(applicationRows.subtract(recent));
    IdentitySet later = new IdentitySet();
    later.add(first.clientId(), first.after() + 1, RangeSet.MAX_VALUE);
    // The `before` marker also omits a probe that was sent once and awaits its retry.
    IdentitySet laterUnlessRetried = new IdentitySet();
    laterUnlessRetried.add(first.clientId(), first.before() + 1, RangeSet.MAX_VALUE);
    for (Marker marker : markers) {
      int offset = marker.clientId() - first.clientId();
      if (slots.isApplicationClient(marker.clientId())) {
        if (offset > 0 && offset < slots.countSlots() && marker.before() > 0) {
          answered.add(marker.clientId(), 1, marker.before());
        }
      } else if (!Marker.isWindowStep(marker.step())) {
        // Only a step's `after` markers follow the `before` markers of all workers.
        later.add(marker.clientId(), marker.after() + 1, RangeSet.MAX_VALUE);
      }
    }
    return new CommitOrder(
        answered.intersect(applicationRows),
        later.intersect(verified),
        laterUnlessRetried.intersect(verified));
  }

  /** Returns each client's probes beyond those of a read that has passed its {@code cut}. */
  static IdentitySet selectProbesAfterRead(ClientSlots slots, IdentitySet read, IdentitySet cut) {
    IdentitySet pastCut = slots.selectProbeWrites(read.subtract(cut));
    IdentitySet later = new IdentitySet();
    for (int clientId : pastCut.getClientIds()) {
      long last = pastCut.getRanges(clientId).getMaximum();
      // Open-ended ranges would overflow the set's cardinality, which its encoding includes.
      later.add(clientId, last + 1, last + Integer.MAX_VALUE);
    }
    return later;
  }

  /** Returns the origin of most acks before the fault. */
  private Optional<AckOrigin> findFaultedOrigin(Map<AckOrigin, IdentitySet> probeAcks) {
    return probeAcks.entrySet().stream()
        .map(entry -> Map.entry(entry.getKey(), entry.getValue().intersect(beforeFault)))
        .filter(entry -> !entry.getValue().isEmpty())
        .max(Comparator.comparingLong(entry -> entry.getValue().getCardinality()))
        .map(Map.Entry::getKey);
  }

  /** An application names at most the node of an ack, which may have been the primary twice. */
  private IdentitySet selectApplicationAcks(AckOrigin origin, Set<AckOrigin> origins) {
    if (origins.stream().filter(other -> other.node().equals(origin.node())).count() > 1) {
      return new IdentitySet();
    }
    return slots.selectApplicationWrites(outcomes.getAcks(origin.node()));
  }

  /** Returns each client's last probe of the round, if the settled primary has it. */
  private IdentitySet selectLastProbes() {
    IdentitySet probes = slots.selectProbeWrites(outcomes.getIssued());
    IdentitySet last = new IdentitySet();
    for (int clientId : probes.getClientIds()) {
      long sequence = probes.getRanges(clientId).getMaximum();
      // A client that died before the read has no late probe.
      if (!recent.contains(clientId, sequence + 1)) {
        last.add(clientId, sequence, sequence);
      }
    }
    return last.subtract(beforeFault).intersect(verified);
  }
}
