package org.lossmeter.simulation.trial;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.observation.NodeRole;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.PrimaryTimeline;
import org.lossmeter.rules.trial.RoleHistory;
import org.lossmeter.simulation.kernel.Simulator;
import org.lossmeter.simulation.trial.GroundTruth.Promotion;

/** The facts from which a {@link NamedScenario} decides whether one run reached its situation. */
record ScenarioRun(TrialSimulation.Summary summary) {
  TrialResult getResult() {
    return summary.result();
  }

  Observations getObservations() {
    return Objects.requireNonNullElse(
        summary.recording().trial().observations(), Observations.NONE);
  }

  /** Returns the recorded rounds from {@code number} on, which counts from 1. */
  Stream<RoundObservation> streamRoundsFrom(int number) {
    return getObservations().rounds().stream().skip(number - 1);
  }

  Stream<StepObservation> streamSteps(String name) {
    return streamRoundsFrom(1)
        .flatMap(round -> round.steps().stream())
        .filter(step -> step.name().equals(name));
  }

  PrimaryTimeline createTimeline() {
    return new PrimaryTimeline(new RoleHistory(getObservations().roles()), 0, Long.MAX_VALUE);
  }

  boolean hasSettledRead(String node) {
    return streamRoundsFrom(1)
        .anyMatch(round -> round.read() != null && round.read().node().equals(node));
  }

  boolean hasEvent(String kind) {
    return summary.recording().events().stream().anyMatch(event -> event.kind().equals(kind));
  }

  boolean hasRole(NodeRole role) {
    return getObservations().roles().stream().anyMatch(observed -> observed.role() == role);
  }

  /** Returns whether round {@code number} has {@code reason}, also in an invalid trial. */
  boolean hasReason(int number, Reason reason) {
    return getResult().rounds().stream()
            .anyMatch(round -> round.number() == number && round.reasons().contains(reason))
        || getResult().roundFindings().stream()
            .anyMatch(round -> round.number() == number && round.reasons().contains(reason));
  }

  boolean hasCleanRound(int number) {
    return getResult().rounds().stream()
        .anyMatch(round -> round.number() == number && round.verdict() == Verdict.ZERO_LOSS);
  }

  long countLost() {
    return LossBounds.ZERO.add(getResult().lossBounds()).add(getResult().roundLoss()).lower();
  }

  int countMachineFailures() {
    return summary.machineFailures().size();
  }

  /** Returns the true promotions that acknowledged a write which reached the ledger. */
  List<Promotion> listServingPrimaries() {
    return summary.truth().listPromotions().stream()
        .filter(promotion -> summary.truth().findLastAckIndex(promotion).isPresent())
        .toList();
  }

  /** Returns the serving primaries that a restart made, and no election. */
  List<Promotion> listServingRestarts() {
    return listServingPrimaries().stream()
        .filter(promotion -> !summary.truth().listElections().contains(promotion))
        .toList();
  }

  /**
   * Returns by how many milliseconds each serving restart preceded the election of its successor.
   */
  Stream<Long> streamRestartLeads() {
    return listServingRestarts().stream()
        .flatMap(
            restart ->
                summary.truth().listElections().stream()
                    .filter(election -> election.term() > restart.term())
                    .limit(1)
                    .map(
                        election ->
                            (election.startNanos() - restart.startNanos())
                                / Simulator.MILLISECOND));
  }

  /** Returns whether a primary acknowledged a write that was sent after a later term had begun. */
  boolean hasAckOfDeposedPrimary() {
    return summary.truth().getAcks().stream()
        .anyMatch(
            ack ->
                summary.truth().listElections().stream()
                    .anyMatch(
                        election ->
                            election.term() > ack.primary().term()
                                && election.startNanos() < ack.sendNanos()));
  }

  /** Returns the times of the true elections after the first, on the load's clock. */
  Stream<Long> streamElectionMillis() {
    return summary.truth().listElections().stream()
        .skip(1)
        .map(
            election ->
                (election.startNanos() - summary.truth().getLoadStartNanos())
                    / Simulator.MILLISECOND);
  }

  /** Returns whether an elected successor had {@code role} at a poll while its process survived. */
  boolean hasSuccessorThatTurned(NodeRole role) {
    List<RoleObservation> roles = getObservations().roles();
    return roles.stream()
        .filter(promotion -> promotion.role() == NodeRole.PRIMARY)
        .skip(1)
        .flatMap(
            promotion ->
                roles.stream()
                    .filter(
                        later ->
                            later.node().equals(promotion.node())
                                && later.millis() > promotion.millis())
                    .limit(1))
        .anyMatch(next -> next.role() == role);
  }
}
