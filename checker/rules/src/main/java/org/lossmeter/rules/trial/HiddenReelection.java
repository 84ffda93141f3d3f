package org.lossmeter.rules.trial;

import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * A silent former primary that serves beside the node of {@code read} is either deposed or elected
 * again. Only in the first case did that node lose its acks. Later evidence can rule out such an
 * election but never introduce one, so a running round's lost writes stay lost.
 */
record HiddenReelection(RoundRules round, RoleHistory history, ReadObservation read) {
  /** Returns those of {@code acks} that {@code node} may have sent as the read node's successor. */
  IdentitySet selectPossibleAcks(String node, IdentitySet acks) {
    RoleObservation primary = history.findLastReply(read.node(), read.startMillis()).orElse(null);
    RoleObservation last = history.findLastReply(node, read.endMillis()).orElse(null);
    if (acks.isEmpty()
        || primary == null
        || last == null
        || history.isReplying(node, read.endMillis())
        || history.rulesOutElectionInSilence(node, read.endMillis())
        || new ElectionQuorum(round, history).rulesOutSuccessor(node, primary, read.endMillis())) {
      return new IdentitySet();
    }
    long electionMillis = findEarliestElection(primary);
    return wasStopped(last, electionMillis)
        ? new IdentitySet()
        : new TenureAcks(round, history)
            .excludeMarkedWrites(acks, electionMillis, electionMillis, /* mayHaveServed= */ true);
  }

  /** A silent node may have been elected at any time since the fault and its last reply. */
  private long findEarliestElection(RoleObservation primary) {
    long millis = history.findElectionMillis(primary);
    if (history.isReplying(primary.node(), millis - 1)) {
      return millis;
    }
    return Math.max(
        round.observed().findFirstInjection().map(StepObservation::startMillis).orElse(0L),
        history.findLastReply(primary.node(), millis - 1).map(RoleObservation::millis).orElse(0L));
  }

  /**
   * Returns whether a step ended or paused the process of {@code last} by {@code electionMillis},
   * and until the read.
   */
  private boolean wasStopped(RoleObservation last, long electionMillis) {
    return round.observed().steps().stream()
        .filter(step -> step.countEffects(last.node()) > 0)
        .filter(step -> step.startMillis() >= last.millis() && step.startMillis() <= electionMillis)
        .filter(
            step ->
                step.hasImpact(Impact.EXIT)
                    || (step.hasImpact(Impact.PAUSE) && step.lastsBeyond(read.startMillis())))
        .anyMatch(step -> !mayHaveResumed(last.node(), step));
  }

  private boolean mayHaveResumed(String node, StepObservation stop) {
    return round.observed().steps().stream()
        .dropWhile(step -> !step.equals(stop))
        .filter(step -> step.startMillis() <= read.endMillis())
        .anyMatch(
            step ->
                step.hasImpact(Impact.UNKNOWN)
                    || (step.hasImpact(Impact.RESUMPTION) && step.targets().contains(node)));
  }
}
