package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Optional;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.RoleObservation;

/**
 * An election that needs a quorum leaves its term on another node. The other nodes' terms can
 * therefore show that a primary which never replied again was not elected a second time.
 */
record ElectionQuorum(RoundRules round, RoleHistory history) {
  /**
   * Returns whether {@code node} last replied as a primary by {@code millis}, and won no later
   * election.
   */
  boolean rulesOutReelection(String node, long millis) {
    RoleObservation last = history.findLastReply(node, millis).orElse(null);
    if (last == null || last.role() != NodeRole.PRIMARY || last.term() == 0 || !requiresQuorum()) {
      return false;
    }
    List<Optional<RoleObservation>> witnesses =
        history.listNodes().stream()
            .filter(other -> !other.equals(node))
            .map(other -> findWitness(other, last))
            .toList();
    long highestTerm =
        witnesses.stream()
            .flatMap(Optional::stream)
            .mapToLong(RoleObservation::term)
            .reduce(last.term(), Math::max);
    return isFirstExitLater(node, millis)
        && witnesses.stream().allMatch(Optional::isPresent)
        && history.haveTermsElectedOthers(last, highestTerm);
  }

  /** Returns whether each node but {@code node} still had the term of {@code primary} or less. */
  boolean rulesOutSuccessor(String node, RoleObservation primary, long millis) {
    return requiresQuorum()
        && primary.term() > 0
        && history.listNodes().stream()
            .filter(other -> !other.equals(node))
            .allMatch(
                other ->
                    history.isReplying(other, millis)
                        && history.findLastReply(other, millis).orElseThrow().term()
                            <= primary.term());
  }

  /**
   * Returns the reply of {@code node} at the round's end, unless a restart may have lost a term.
   */
  private Optional<RoleObservation> findWitness(String node, RoleObservation since) {
    long endMillis = round.observed().findEndMillis();
    Optional<String> process =
        history.findLastReply(node, since.millis()).map(RoleObservation::processIdentity);
    return history
        .findLastReply(node, endMillis)
        .filter(reply -> process.equals(Optional.of(reply.processIdentity())))
        .filter(reply -> !history.wasSilent(node, endMillis));
  }

  /**
   * A later step that ended the node's process shows that it was still running at {@code millis}.
   */
  private boolean isFirstExitLater(String node, long millis) {
    return round.observed().steps().stream()
        .filter(
            step -> step.hasImpact(Impact.EXIT, Impact.UNKNOWN) && step.targets().contains(node))
        .findFirst()
        .filter(step -> step.hasImpact(Impact.EXIT) && step.countEffects(node) > 0)
        .filter(step -> step.startMillis() > millis)
        .isPresent();
  }

  private boolean requiresQuorum() {
    return round.rounds().recording.trial().settings().at("/failover/require_quorum").asBoolean();
  }
}
