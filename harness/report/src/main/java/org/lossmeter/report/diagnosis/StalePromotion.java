package org.lossmeter.report.diagnosis;

import java.util.Optional;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * Finds, without election positions, that {@code successor} of {@code node} was empty or behind.
 */
record StalePromotion(RoundFacts round, String node, RoleObservation successor) {
  /** Finds a successor that lost its data set as a replica, to a wipe or to an unfinished copy. */
  Optional<LossCause> findEmptiedReplica() {
    String replica = successor.node();
    boolean copyAborted =
        round
            .streamLogLines(LossMechanism.EMPTIED_REPLICA, replica)
            .anyMatch(
                event ->
                    RoundFacts.getMillis(event)
                        <= successor.millis() + UnreplicatedAcks.POLL_DELAY_MILLIS);
    return round
        .streamSteps("wipe", replica, successor.millis())
        .findFirst()
        .map(
            wipe ->
                LossCause.of(
                    LossMechanism.EMPTIED_REPLICA,
                    "A step wiped the disk of %s (%s), which was then promoted."
                        .formatted(replica, round.readStepField(wipe, "wipe")),
                    "The replica had not finished copying the primary's data.",
                    "Rebuild one replica at a time, and do not promote it before it has caught up."))
        .or(
            () ->
                round
                    .findAdapterCause(LossMechanism.EMPTIED_REPLICA, replica)
                    .filter(cause -> copyAborted));
  }

  /** Finds a successor whose replication a step had impaired while another replica kept up. */
  Optional<LossCause> findLaggingReplica() {
    boolean byOperator = round.isPromotedByOperator(successor);
    if ((round.hasBuiltinManager() && !byOperator) || !wasImpaired(successor.node())) {
      return Optional.empty();
    }
    return round
        .streamPeers(node)
        .filter(
            peer ->
                (!wasImpaired(peer)
                        || round.wasDelayedLess(node, peer, successor.node(), successor.millis()))
                    && !round.isUnreachable(peer, successor.millis())
                    && round.findRestart(peer, successor.millis()).isEmpty())
        .findFirst()
        .map(
            peer ->
                LossCause.of(
                    LossMechanism.STALE_CANDIDATE,
                    "%s was promoted%s. It had been down, cut off or delayed from %s, while %s was reachable and %s."
                        .formatted(
                            successor.node(),
                            byOperator ? " by an operator's step" : "",
                            node,
                            peer,
                            wasImpaired(peer) ? "delayed less" : "not impaired"),
                    "Only the replica that was not promoted had received the lost writes.",
                    byOperator
                        ? "Compare every replica's position, and promote the one that has received the most."
                        : "Give every replica that can confirm a write the same failover priority, so that the tool chooses by position."));
  }

  private boolean wasImpaired(String replica) {
    return round.wasBehind(node, replica, successor.millis());
  }
}
