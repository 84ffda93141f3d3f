package org.lossmeter.simulation.trial;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.Action;
import org.lossmeter.settings.FaultStep;
import org.lossmeter.settings.TrialSettings;
import org.lossmeter.simulation.database.SimulatedNode;
import org.lossmeter.simulation.database.WriteIds;
import org.lossmeter.simulation.kernel.Simulator;

/** Checks every {@link TrialInvariant} once the cluster has stopped changing. */
final class TrialChecker {
  private static final long LOAD_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Below the verdict's 90%, because its markers only approximate the window's two instants. */
  private static final double MIN_ACKNOWLEDGED_SHARE = 0.85;

  private final Scenario scenario;
  private final TrialSettings settings;
  private final GroundTruth truth;
  private final List<SimulatedNode> primaries;
  private final Replay replay;

  /**
   * Repeats the trial until {@code untilNanos}, but no request of the controller arrives from
   * {@code cutNanos} on.
   */
  interface Replay {
    GroundTruth runWithoutController(long cutNanos, long untilNanos) throws IOException;
  }

  TrialChecker(Scenario scenario, GroundTruth truth, List<SimulatedNode> primaries, Replay replay) {
    this.replay = replay;
    this.scenario = scenario;
    this.settings = scenario.settings();
    this.truth = truth;
    this.primaries = primaries;
  }

  void checkResult(Verdict verdict, LossBounds bounds) throws IOException {
    if (verdict != Verdict.INVALID) {
      checkBounds(bounds);
    }
    if (verdict == Verdict.ZERO_LOSS) {
      checkLoad();
      checkEveryPrimary();
      checkFailover();
    }
    checkOpenEffects();
    TrialInvariant.SAFE_PRESET_REACHES_ZERO_LOSS.check(
        verdict == Verdict.ZERO_LOSS || !scenario.safePreset() || scenario.isHarnessDisturbed(),
        verdict);
  }

  private void checkBounds(LossBounds bounds) throws IOException {
    for (SimulatedNode primary : primaries) {
      Set<Integer> state = WriteIds.readStateIds(primary.getDatabase());
      long lostCount = countAcks(ack -> !state.contains(ack.writeId()));
      TrialInvariant.LOSS_IS_WITHIN_BOUNDS.check(
          bounds.lower() <= lostCount && lostCount <= bounds.upper(),
          primary.getName() + " lacks " + lostCount + " acks");
    }
    TrialInvariant.UNDISTURBED_COUNT_IS_EXACT.check(
        scenario.isHarnessDisturbed() || bounds.lower() == bounds.upper(), bounds);
  }

  private void checkLoad() {
    TrialInvariant.ZERO_LOSS_NEEDS_LOAD.check(
        !truth.getDisruptionNanos().isEmpty(), "no step reached a target");
    long faultNanos = truth.getDisruptionNanos().get(0);
    long startNanos = Math.max(truth.getLoadStartNanos(), faultNanos - LOAD_WINDOW_NANOS);
    double scheduledCount = settings.load().computeSlotsThrough(faultNanos - startNanos);
    long ackCount =
        countAcks(ack -> ack.sendNanos() >= startNanos && ack.sendNanos() <= faultNanos);
    TrialInvariant.ZERO_LOSS_NEEDS_LOAD.check(
        ackCount >= MIN_ACKNOWLEDGED_SHARE * scheduledCount,
        ackCount + " acks for " + Math.round(scheduledCount) + " scheduled writes");
  }

  private void checkFailover() {
    TrialInvariant.ZERO_LOSS_NEEDS_FAILOVER.check(
        primaries.size() == 1, primaries.size() + " primaries remain");
    GroundTruth.Promotion last = truth.getPromotion(primaries.get(0));
    TrialInvariant.ZERO_LOSS_NEEDS_FAILOVER.check(
        !settings.fault().requiresFailover()
            || !last.node().equals(truth.listPromotions().get(0).node()),
        "the first primary remains");
    long faultNanos = truth.getDisruptionNanos().get(0);
    TrialInvariant.ZERO_LOSS_NEEDS_FAILOVER.check(
        countAcks(ack -> ack.primary().equals(last) && ack.sendNanos() > faultNanos) > 0,
        last + " acknowledged no write after the fault");
  }

  /**
   * A node that restarts as primary of its old term was not promoted, so it counts only if it
   * remains.
   */
  private void checkEveryPrimary() {
    Map<Long, GroundTruth.Promotion> firstByTerm = new TreeMap<>();
    truth
        .listPromotions()
        .forEach(promotion -> firstByTerm.putIfAbsent(promotion.term(), promotion));
    for (GroundTruth.Promotion promotion : firstByTerm.values()) {
      long lostCount =
          countAcks(
              ack ->
                  ack.primary().term() < promotion.term()
                      && !promotion.loggedWriteIds().contains(ack.writeId()));
      TrialInvariant.ZERO_LOSS_HOLDS_ON_EVERY_PRIMARY.check(
          lostCount == 0, promotion + " lacked " + lostCount + " acks");
    }
  }

  private void checkOpenEffects() throws IOException {
    List<FaultStep> steps = settings.fault().steps();
    for (int index = steps.size() - 1;
        index >= 0 && steps.get(index).action() != Action.HEAL;
        index--) {
      FaultStep step = steps.get(index);
      Long endNanos = truth.getReversalNanos().get(step);
      if (step.duration() == null && endNanos != null) {
        TrialInvariant.EFFECT_LASTS_UNTIL_REACTION.check(
            !hasPrecededReaction(endNanos),
            step.name() + " ended at " + endNanos / Simulator.MILLISECOND + " ms");
      }
    }
  }

  private boolean hasPrecededReaction(long endNanos) throws IOException {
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

  private long countAcks(Predicate<GroundTruth.Ack> condition) {
    return truth.getAcks().stream().filter(condition).count();
  }
}
