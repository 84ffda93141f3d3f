package org.lossmeter.report.diagnosis;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.lossmeter.common.Event;
import org.lossmeter.common.EventKinds;
import org.lossmeter.common.Numbers;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.RoleObservation;

/** Finds why {@code successor} lacks writes of {@code node} that had reached a replica. */
record DiscardedCopies(RoundFacts round, String node, RoleObservation successor) {

  /** Returns the causes that the election shows. */
  List<LossCause> listElectionCauses() {
    return Stream.of(
            findDiscardedBacklog(), findStaleCandidate(), findMissingQuorum(), findLostSite())
        .flatMap(Optional::stream)
        .toList();
  }

  /**
   * Returns the ways in which replicas that restarted before the promotion drop confirmed writes,
   * or are skipped. Nothing shows how many they dropped, so these apply only if no other cause
   * does.
   */
  List<LossCause> listRestartCauses() {
    List<LossCause> causes = new ArrayList<>();
    for (String replica : round.streamPeers(node).toList()) {
      if (round.findRestart(replica, successor.millis()).isPresent()) {
        Stream.of(
                round.findAdapterCause(LossMechanism.BACKLOG_LOST_AT_RESTART, replica),
                findUnsyncedReplica(replica))
            .flatMap(Optional::stream)
            .map(
                cause ->
                    cause.addObservation(
                        "The replica " + replica + " restarted before the promotion."))
            .forEach(causes::add);
      }
    }
    return causes.isEmpty() ? findSkippedReplica().stream().toList() : causes;
  }

  /** Returns the settings that make the failover tool compare every node's position. */
  static List<String> listQuorumOverrides(RoundFacts round) {
    return round.readSetting("database.cluster").isEmpty()
        ? List.of(
            "failover.manager=builtin",
            "failover.require_quorum=true",
            "failover.restart_as_primary=false",
            "failover.promotion=most-received")
        : List.of();
  }

  private Optional<LossCause> findDiscardedBacklog() {
    return round
        .streamEvents(EventKinds.BACKLOG_DISCARDED, successor.node())
        .map(event -> event.readNumber("records", 0))
        .filter(recordCount -> recordCount > 0)
        .findFirst()
        .map(
            recordCount ->
                LossCause.of(
                    LossMechanism.BACKLOG_DISCARDED,
                    "%s discarded %s that it had received and not applied."
                        .formatted(
                            successor.node(), Numbers.formatCount(recordCount, "log record")),
                    "The promotion did not wait for the replica's backlog, which held acknowledged writes.",
                    "Apply the whole backlog before a replica is promoted.",
                    "failover.apply_backlog=true"));
  }

  private Optional<LossCause> findStaleCandidate() {
    String policy = round.readSetting("failover.promotion");
    long position =
        streamElectionEvents(EventKinds.CANDIDATE_POSITION, successor.node())
            .mapToLong(event -> event.readNumber("received", Long.MAX_VALUE))
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return round
        .streamPeers(node)
        .flatMap(peer -> streamElectionEvents(EventKinds.CANDIDATE_POSITION, peer))
        .filter(
            other -> !policy.equals("most-received") && other.readNumber("received", 0) > position)
        .findFirst()
        .map(
            other ->
                LossCause.of(
                    LossMechanism.STALE_CANDIDATE,
                    "%s was promoted %s %s behind %s, by the policy %s."
                        .formatted(
                            successor.node(),
                            Numbers.formatCount(other.readNumber("received", 0) - position),
                            other.details().getOrDefault("unit", "positions"),
                            other.node(),
                            policy),
                    "Only the replica that was not promoted had received the lost writes.",
                    "Promote the replica that has received the most.",
                    "failover.promotion=most-received"));
  }

  private Optional<LossCause> findMissingQuorum() {
    if (round.hasBuiltinManager() && round.readSetting("failover.require_quorum").equals("true")) {
      return Optional.empty();
    }

    return round
        .streamPeers(node)
        .filter(this::wasUnreachable)
        .filter(this::wasAheadOfSuccessor)
        .findFirst()
        .map(
            peer ->
                new LossCause(
                    LossMechanism.NO_QUORUM,
                    "%s had been down or cut off from %s, and was promoted while %s was unreachable."
                        .formatted(successor.node(), node, peer),
                    "The failover tool promoted a stale replica without asking the one that had the writes.",
                    "Promote only after every node that may hold an acknowledged write has reported its position. Writes stay down until then.",
                    listQuorumOverrides(round)));
  }

  /** Another failover tool records no positions, and may skip a replica that has just returned. */
  private Optional<LossCause> findSkippedReplica() {
    if (round.hasBuiltinManager() || round.isPromotedByOperator(successor)) {
      return Optional.empty();
    }
    return round
        .streamPeers(node)
        .filter(this::wasAheadOfSuccessor)
        .filter(peer -> round.findRestart(peer, successor.millis()).isPresent())
        .findFirst()
        .map(
            peer ->
                new LossCause(
                    LossMechanism.STALE_CANDIDATE,
                    "%s had been down or cut off from %s, and was promoted after %s had restarted."
                        .formatted(successor.node(), node, peer),
                    "The failover tool preferred a stale replica to the restarted one that had received the writes.",
                    "Promote the replica that has received the most, also if it has just restarted.",
                    listQuorumOverrides(round)));
  }

  private Optional<LossCause> findLostSite() {
    Optional<String> site = round.findSite(node);
    if (site.equals(round.findSite(successor.node()))
        || !round.readSetting("replication.mode").equals("semi-sync")) {
      return Optional.empty();
    }
    return round
        .streamPeers(node)
        .filter(peer -> site.equals(round.findSite(peer)))
        .filter(
            peer ->
                wasUnreachable(peer)
                    || round
                        .streamLinkSteps(successor.node(), peer, successor.millis())
                        .findAny()
                        .isPresent())
        .findFirst()
        .map(
            peer ->
                new LossCause(
                    LossMechanism.LOST_SITE,
                    "%s and its replica %s were in the site %s, and %s was promoted in another one."
                        .formatted(node, peer, site.orElseThrow(), successor.node()),
                    "The replica beside the primary confirmed the writes before they reached the other site.",
                    "Make commits wait for a replica in another site, which adds a round trip to each. Otherwise, promote no node until the lost site has returned.",
                    listQuorumOverrides(round)));
  }

  private boolean wasAheadOfSuccessor(String peer) {
    return round.wasAhead(node, peer, successor.node(), successor.millis());
  }

  private boolean wasUnreachable(String peer) {
    return round.isUnreachable(peer, successor.millis())
        || streamElectionEvents(EventKinds.CANDIDATE_UNREACHABLE, peer).findAny().isPresent();
  }

  private Optional<LossCause> findUnsyncedReplica(String replica) {
    Optional<LossCause> specific = round.findAdapterCause(LossMechanism.UNSYNCED_REPLICA, replica);
    if (specific.isPresent() || !round.readSetting("replication.ack_point").equals("receive")) {
      return specific;
    }
    return round
        .streamEvents(EventKinds.POWER_CUT, replica)
        .findFirst()
        .map(
            event ->
                LossCause.of(
                    LossMechanism.UNSYNCED_REPLICA,
                    "Replicas confirm a write on receipt, and " + replica + " lost power.",
                    "The power cut erased writes that the replica had confirmed and not yet synced.",
                    "Let replicas confirm a write only after fsync.",
                    "replication.ack_point=fsync"));
  }

  private Stream<Event> streamElectionEvents(String kind, String candidate) {
    return round
        .streamEvents(kind, candidate)
        .filter(event -> event.readNumber("term", -1) == successor.term());
  }
}
