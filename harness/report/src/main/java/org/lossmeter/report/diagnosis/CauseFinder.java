package org.lossmeter.report.diagnosis;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.result.TrialResult;

/**
 * Selects the causes of one round's loss. A setting alone is no cause: each also needs an
 * observation that its mechanism was at work. Without one, the cause stays unknown.
 */
final class CauseFinder {
  private final RoundFacts round;
  private final RestartedPrimary restarts;
  private final Map<LossMechanism, LossCause> causes = new LinkedHashMap<>();

  private CauseFinder(RoundFacts round) {
    this.round = round;
    this.restarts = new RestartedPrimary(round);
  }

  /** Returns the most direct cause first. */
  static List<LossCause> findCauses(RoundFacts round, TrialResult.Round result) {
    CauseFinder finder = new CauseFinder(round);
    Optional<LossCause> replacedDisk = finder.restarts.findReplacedDisk();
    if (replacedDisk.isPresent()) {
      return List.of(replacedDisk.get());
    }
    new TreeMap<>(result.lostByNode())
        .forEach(
            (node, lostCount) -> finder.explainNode(node, lostCount).forEach(finder::addCause));
    if (result.newPrimary() != null
        && Objects.requireNonNull(result.counts()).acknowledgedLogOnly() > 0) {
      finder.restarts.findUnsyncedCommit(result.newPrimary()).ifPresent(finder::addCause);
    }
    return List.copyOf(finder.causes.values());
  }

  private void addCause(LossCause cause) {
    causes.putIfAbsent(cause.mechanism(), cause);
  }

  /** Explains the {@code lostCount} writes that {@code node} acknowledged. */
  private List<LossCause> explainNode(String node, long lostCount) {
    List<LossCause> found = new ArrayList<>();
    String primary =
        round.history().findLastPrimary(round.faultMillis()).map(RoleObservation::node).orElse("");
    boolean replaced = false;
    for (RoleObservation promotion : round.listPromotions()) {
      if (primary.equals(node) && !promotion.node().equals(node)) {
        replaced = true;
        found.addAll(explainFailover(node, promotion, lostCount));
      }
      primary = promotion.node();
    }
    if (!replaced) {
      findReturnedPrimary(node).ifPresent(found::add);
      restarts.findUnsyncedCommit(node).ifPresent(found::add);
      restarts.findResumedRole(node, round.faultMillis()).ifPresent(found::add);
    }
    return found;
  }

  /** Finds a first primary that outlasted its successor {@code node} without a new promotion. */
  private Optional<LossCause> findReturnedPrimary(String node) {
    return round
        .history()
        .findLastPrimary(round.faultMillis())
        .filter(
            first ->
                !first.node().equals(node)
                    && round.history().listPrimaries(round.endMillis()).equals(List.of(first)))
        .map(
            first ->
                LossCause.of(
                    LossMechanism.RETURNED_PRIMARY,
                    "%s never gave up the primary's role, and its successor %s did."
                        .formatted(first.node(), node),
                    "The failover tool kept the old primary, which had none of its successor's writes.",
                    "Fence an unresponsive primary, for example with a watchdog, and test a newer version of the failover tool."));
  }

  private List<LossCause> explainFailover(String node, RoleObservation successor, long lostCount) {
    UnreplicatedAcks acks = new UnreplicatedAcks(round, node, successor);
    DiscardedCopies copies = new DiscardedCopies(round, node, successor);
    List<LossCause> found = new ArrayList<>(copies.listElectionCauses());
    // An ack after a cancel does not show that the node had stopped waiting for replicas.
    Optional<LossCause> unreplicated =
        acks.findCause()
            .filter(
                cause ->
                    cause.mechanism() != LossMechanism.NO_REPLICA_WAIT
                        || acks.listClientCauses(lostCount).isEmpty());
    // A deposed primary accepts no new write if it waits for a replica or is shutting down.
    Optional<LossCause> twoPrimaries =
        unreplicated
            .filter(cause -> cause.mechanism() != LossMechanism.FORCED_SHUTDOWN)
            .flatMap(cause -> acks.findTwoPrimaries());
    twoPrimaries
        .flatMap(cause -> restarts.findResumedRole(node, successor.millis()))
        .ifPresent(found::add);
    if (found.isEmpty() || acks.hasImpairedLinks()) {
      found.addAll(unreplicated.map(List::of).orElseGet(() -> acks.listClientCauses(lostCount)));
    }
    twoPrimaries.ifPresent(cause -> found.add(acks.hasImpairedLinks() ? found.size() : 0, cause));
    return found.isEmpty() && restarts.listWipes().isEmpty() ? copies.listRestartCauses() : found;
  }
}
