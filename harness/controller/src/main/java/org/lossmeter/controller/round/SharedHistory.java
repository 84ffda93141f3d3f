package org.lossmeter.controller.round;

import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.lossmeter.adapter.ExpectedRows;
import org.lossmeter.recording.ClientSlots;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcomes;
import org.lossmeter.recording.history.AckOrigin;

/**
 * Derives a finished round's {@link ExpectedRows}.
 *
 * @param verified the rows up to the round's cut that its settled primary had
 * @param recent the writes between the previous round's cut and that one
 * @param beforeFault the writes that were sent before the round's reference step
 * @param outcomes those of {@code recent}
 */
record SharedHistory(
    ClientSlots slots,
    IdentitySet verified,
    IdentitySet recent,
    IdentitySet beforeFault,
    Outcomes outcomes) {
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
    for (Map.Entry<AckOrigin, IdentitySet> entry : probeAcks.entrySet()) {
      IdentitySet acks = entry.getValue();
      if (faulted.equals(Optional.of(entry.getKey()))) {
        IdentitySet committed =
            acks.union(selectApplicationAcks(entry.getKey(), probeAcks.keySet()));
        required = required.union(committed.intersect(beforeFault).intersect(verified));
        // The settled primary left this origin's log before the first probe that it lacks.
        witnesses = witnesses.union(acks.subtract(verified));
      } else if (faulted.isPresent()) {
        witnesses = witnesses.union(acks.subtract(beforeFault).intersect(verified));
      }
    }
    return new ExpectedRows(
        required,
        witnesses,
        outcomes.getIssued().subtract(verified),
        outcomes.getIssued(),
        slots.selectProbeWrites(recent.subtract(beforeFault)),
        faulted.map(AckOrigin::node).orElse(""));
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
