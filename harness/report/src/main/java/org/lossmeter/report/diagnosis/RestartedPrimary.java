package org.lossmeter.report.diagnosis;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.lossmeter.common.EventKinds;
import org.lossmeter.recording.cause.LossCause;
import org.lossmeter.recording.cause.LossMechanism;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/** Finds the losses that follow from a node's being primary after a restart. */
record RestartedPrimary(RoundFacts round) {
  /** Finds a node that became primary after a wipe, with no other primary to catch up from. */
  Optional<LossCause> findReplacedDisk() {
    for (StepObservation wipe : listWipes()) {
      for (RoleObservation promotion : round.listPromotions()) {
        String node = promotion.node();
        long restartMillis =
            round
                .findRestart(node, promotion.millis())
                .map(RoleObservation::millis)
                .orElse(wipe.startMillis());
        if (wipe.targets().contains(node)
            && promotion.millis() > wipe.startMillis()
            && !round.isPromotedByOperator(promotion)
            && round
                .acks()
                .listIntervals(other -> !other.equals(node), restartMillis, promotion.millis())
                .isEmpty()) {
          return Optional.of(
              new LossCause(
                  LossMechanism.REPLACED_DISK,
                  "A step wiped the disk of %s (%s), which then restarted and became primary."
                      .formatted(node, round.readStepField(wipe, "wipe")),
                  "It served an empty or old data set, and the replicas followed it.",
                  "Do not let a restarted node become primary before its position is compared with the other nodes'.",
                  DiscardedCopies.listQuorumOverrides(round)));
        }
      }
    }
    return Optional.empty();
  }

  List<StepObservation> listWipes() {
    return round.streamSteps().filter(step -> step.action().equals("wipe")).toList();
  }

  /**
   * Finds that {@code node} restarted after {@code afterMillis} and was writable without a check.
   */
  Optional<LossCause> findResumedRole(String node, long afterMillis) {
    Optional<LossCause> specific = round.findAdapterCause(LossMechanism.RESTARTED_PRIMARY, node);
    boolean unchecked =
        specific.isPresent()
            || round.readSetting("failover.restart_as_primary").equals("true")
            || !round.hasBuiltinManager();
    return round
        .findRestart(node, round.endMillis())
        .filter(restart -> unchecked && restart.millis() > afterMillis)
        .filter(
            restart ->
                round.listPromotions().stream()
                    .anyMatch(
                        promotion ->
                            promotion.node().equals(node)
                                && promotion.millis() >= restart.millis()
                                && round.timeline().isRestart(promotion)))
        .map(
            restart ->
                new LossCause(
                    LossMechanism.RESTARTED_PRIMARY,
                    "The old primary " + node + " restarted and was writable again.",
                    "The restarted node resumed its role without a comparison of its log with the other nodes'.",
                    specific
                        .map(LossCause::remedy)
                        .orElse(
                            "Restart every node read-only, and let the failover tool choose the primary."),
                    DiscardedCopies.listQuorumOverrides(round)));
  }

  /**
   * Explains the lost acks of {@code successor}, whose predecessor returned with {@code restart}.
   */
  Optional<LossCause> findDisplacedSuccessor(RoleObservation restart, String successor) {
    String repointSteps =
        round
            .streamSteps("repoint", successor, round.endMillis())
            .filter(
                step -> step.peers().contains(restart.node()) && step.countEffects(successor) > 0)
            .map(step -> "Step '%s' made %s follow it.".formatted(step.name(), successor))
            .collect(Collectors.joining(" "));
    return findResumedRole(restart.node(), round.faultMillis())
        .map(cause -> cause.addObservation(repointSteps));
  }

  /**
   * Explains why {@code node} lacks, in its state, writes that it had committed before a restart.
   */
  Optional<LossCause> findUnsyncedCommit(String node) {
    Optional<LossCause> general =
        Optional.of(
                LossCause.of(
                    LossMechanism.UNSYNCED_COMMIT,
                    "Nodes confirm a write before fsync.",
                    "The crash erased commits that the node had not yet synced.",
                    "Confirm a write only after fsync.",
                    "replication.ack_point=fsync"))
            .filter(
                cause ->
                    round.readSetting("replication.ack_point").equals("receive")
                        && round.streamEvents(EventKinds.POWER_CUT, node).findAny().isPresent());
    return round
        .findAdapterCause(LossMechanism.UNSYNCED_COMMIT, node)
        .or(() -> general)
        .filter(cause -> round.findRestart(node, round.endMillis()).isPresent())
        .map(cause -> cause.addObservation(node + " was read after a restart."));
  }
}
