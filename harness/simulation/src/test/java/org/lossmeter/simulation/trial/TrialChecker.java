package org.lossmeter.simulation.trial;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.StepObservation;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.Rounds;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.database.SimulatedServer;
import org.lossmeter.simulation.kernel.Simulator;

/** Checks every {@link TrialInvariant} once the cluster has stopped changing. */
final class TrialChecker {

  private final Scenario scenario;
  private final TrialSettings settings;
  private final GroundTruth truth;
  private final List<? extends SimulatedServer> primaries;
  private final Replay replay;

  /**
   * Repeats the trial until {@code untilNanos}, but no request of the controller arrives from
   * {@code cutNanos} on.
   */
  interface Replay {
    GroundTruth runWithoutController(long cutNanos, long untilNanos);
  }

  TrialChecker(
      Scenario scenario,
      GroundTruth truth,
      List<? extends SimulatedServer> primaries,
      Replay replay) {
    this.replay = replay;
    this.scenario = scenario;
    this.settings = scenario.settings();
    this.truth = truth;
    this.primaries = primaries;
  }

  void checkResult(
      TrialResult result,
      Recording recording,
      List<GroundTruth.RoundEnd> ends,
      Function<TrialResult.Round, Verdict> verdictRule) {
    if (result.verdict() != Verdict.INVALID) {
      Rounds rounds = new Rounds(recording);
      Classification classes = new Classification(rounds);
      List<IdentitySet> lostByRound = rounds.splitByRound(classes.getIdentities(WriteClass.LOST));
      Set<Integer> missingIds = new HashSet<>();
      ends.forEach(end -> missingIds.addAll(end.missingWriteIds()));
      checkLostWrites(classes, missingIds);
      checkBounds(result.lossBounds(), classes.getIdentities(WriteClass.LOST), recording);
      checkPresentWrites(classes, missingIds);
      GroundTruth.RoundEnd previous =
          new GroundTruth.RoundEnd(0, List.of(findInitialPrimary()), Set.of());
      for (TrialResult.Round round : result.rounds()) {
        GroundTruth.RoundEnd end = ends.get(round.number() - 1);
        RoundChecker checker = new RoundChecker(settings, truth, previous, end);
        checker.checkRound(round, verdictRule.apply(round));
        checker.checkAttribution(lostByRound.get(round.number() - 1));
        if (!scenario.isHarnessDisturbed()) {
          checker.checkExactCount(round, scenario.database());
        }
        previous = end;
      }
    }
    checkKeptRounds(result, ends);
    if (scenario.machineFailures().isEmpty()) {
      checkOpenEffects(result.trial().observations());
    }
    TrialInvariant.SAFE_PRESET_REACHES_ZERO_LOSS.check(
        result.verdict() == Verdict.ZERO_LOSS
            || !scenario.safePreset()
            || scenario.isHarnessDisturbed(),
        result.verdict());
  }

  private void checkKeptRounds(TrialResult result, List<GroundTruth.RoundEnd> ends) {
    for (TrialResult.Round round : result.keptRounds()) {
      GroundTruth.RoundEnd previous =
          round.number() == 1
              ? new GroundTruth.RoundEnd(0, List.of(findInitialPrimary()), Set.of())
              : ends.get(round.number() - 2);
      new RoundChecker(settings, truth, previous, ends.get(round.number() - 1))
          .checkRound(round, round.verdict());
    }
  }

  /** A machine that pauses during set-up causes a failover before the load. */
  private GroundTruth.Promotion findInitialPrimary() {
    return truth.listPromotions().stream()
        .filter(promotion -> promotion.startNanos() <= truth.getLoadStartNanos())
        .reduce(truth.listPromotions().get(0), (first, second) -> second);
  }

  /** A lost write may be on a remaining primary only if a node lacked it at a read under load. */
  private void checkBounds(LossBounds bounds, IdentitySet lost, Recording recording) {
    IdentitySet missingAtReads = new IdentitySet();
    for (String read : recording.reads().keySet()) {
      missingAtReads =
          missingAtReads.union(
              lost.subtract(Identities.createScan(truth.getStateAtRead(read)).valid()));
    }
    TrialInvariant.LOSS_IS_WITHIN_BOUNDS.check(
        bounds.lower() == lost.getCardinality(), lost.getCardinality() + " writes are lost");
    for (SimulatedServer primary : primaries) {
      long missingCount =
          Identities.createScan(truth.observeEnd(List.of(primary)).missingWriteIds())
              .valid()
              .union(missingAtReads)
              .getCardinality();
      TrialInvariant.LOSS_IS_WITHIN_BOUNDS.check(
          bounds.lower() <= missingCount && missingCount <= bounds.upper(),
          primary.getName() + " or a node that was read lacks " + missingCount + " acks");
    }
  }

  private void checkPresentWrites(Classification classes, Set<Integer> missingIds) {
    IdentitySet overlooked =
        classes
            .getIdentities(WriteClass.PRESENT)
            .intersect(Identities.createScan(missingIds).valid());
    TrialInvariant.ROUND_COUNTS_ITS_LOSS.check(overlooked.isEmpty(), overlooked);
  }

  private void checkLostWrites(Classification classes, Set<Integer> missingAtRoundEnds) {
    Set<Integer> missingIds = new HashSet<>(missingAtRoundEnds);

    missingIds.addAll(truth.getMissingAtReads());
    for (GroundTruth.Promotion promotion : truth.listPromotions()) {
      RoundLoss.listLackedAcks(truth, promotion).forEach(ack -> missingIds.add(ack.writeId()));
    }
    truth
        .listElections()
        .forEach(promotion -> missingIds.addAll(truth.listMissingIds(promotion, 0)));
    if (primaries.isEmpty()) {
      missingIds.addAll(truth.getFinalRead().missingWriteIds());
    }
    IdentitySet invented =
        classes.getIdentities(WriteClass.LOST).subtract(Identities.createScan(missingIds).valid());
    TrialInvariant.LOST_WRITE_WAS_MISSING.check(invented.isEmpty(), invented);
  }

  private void checkOpenEffects(Observations observed) {
    List<FaultStep> steps = RoundDraw.drawRound(settings, 1).steps();
    for (int index = steps.size() - 1;
        index >= 0 && steps.get(index).action() != Action.HEAL;
        index--) {
      FaultStep step = steps.get(index);
      Long endNanos =
          truth.findReversalNanos(step, node -> mayBeTarget(observed, step, node)).orElse(null);
      if (step.duration() == null
          && endNanos != null
          && !isEndOfEarlierStall(observed, step, endNanos)) {
        TrialInvariant.EFFECT_LASTS_UNTIL_REACTION.check(
            !hasPrecededReaction(endNanos),
            step.name() + " ended at " + endNanos / Simulator.MILLISECOND + " ms");
      }
    }
  }

  /** Any node may be a target of a step that was not recorded. */
  private static boolean mayBeTarget(Observations observed, FaultStep step, String node) {
    return listRuns(observed, step)
        .reduce((first, second) -> second)
        .map(last -> last.targets().contains(node))
        .orElse(true);
  }

  /**
   * The truth has one stall end per node, which is another step's if {@code step} never applied.
   */
  private static boolean isEndOfEarlierStall(Observations observed, FaultStep step, long endNanos) {
    List<StepObservation> runs = listRuns(observed, step).toList();
    return step.action() == Action.APPLY_STALL
        && !runs.isEmpty()
        && runs.stream().noneMatch(run -> run.status() == StepObservation.Status.APPLIED)
        && runs.stream()
            .filter(
                run -> run.targets().stream().anyMatch(node -> mayBeTarget(observed, step, node)))
            .allMatch(run -> endNanos < run.startMillis() * Simulator.MILLISECOND);
  }

  private static Stream<StepObservation> listRuns(Observations observed, FaultStep step) {
    return Objects.requireNonNullElse(observed, Observations.NONE).rounds().stream()
        .flatMap(round -> round.steps().stream())
        .filter(recorded -> recorded.name().equals(step.name()));
  }

  private boolean hasPrecededReaction(long endNanos) {
    long stepNanos =
        truth.getDisruptionNanos().stream()
            .filter(nanos -> nanos <= endNanos)
            .reduce(0L, Math::max);
    long deadlineNanos = stepNanos + settings.failover().deadline().toNanos();
    return endNanos < deadlineNanos
        && !hasPromotion(truth, stepNanos, endNanos)
        && hasPromotion(
            replay.runWithoutController(endNanos, deadlineNanos), endNanos, deadlineNanos);
  }

  private static boolean hasPromotion(GroundTruth run, long afterNanos, long untilNanos) {
    return run.listPromotions().stream()
        .anyMatch(
            promotion ->
                promotion.startNanos() > afterNanos && promotion.startNanos() <= untilNanos);
  }
}
