package org.lossmeter.rules.trial;

import static org.lossmeter.rules.trial.Intervals.createInterval;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.lossmeter.common.fact.ActionProperties.Evidence;
import org.lossmeter.recording.RangeSet;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.RoleObservation;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Decides whether the load reached the primary at a step, and for as long as the step's effect
 * lasted. {@link PrimaryLoad} says when it did, and which silence the fault itself explains. More
 * than {@link LoadRules#MAX_IDLE_MILLIS} of any other silence could hide a loss.
 */
public record AdmissionRule(RoundLoad round) {
  /** How often a probe may incur a planned delay: in both directions of two round trips. */
  private static final int MAX_HOLDS_PER_PROBE = 4;

  /** The load before a hook's effect must be as steady as that before any first step. */
  private static final long WINDOW_MILLIS = 5_000;

  /** No load was seen to reach {@code node} for {@code millis}, and no step explains that. */
  public record Silence(String node, long millis) {}

  /** Returns the longest silence at {@code step} that exceeds the limit. */
  public Optional<Silence> findSilence(StepObservation step) {
    return selectPrimary(step)
        .flatMap(primary -> findSilence(step, primary).or(() -> findShortfall(step, primary)));
  }

  private Optional<Silence> findSilence(StepObservation step, PrimaryLoad primary) {
    long roundStartMillis = round.getFirstInjection().startMillis();
    long fromMillis =
        Math.max(primary.promotion.millis(), roundStartMillis - RoundSamples.LEAD_MILLIS);
    long endMillis = findEndMillis(step);
    // Until a new primary has had load, its clients may be reconnecting.
    if (primary.promotion.millis() > roundStartMillis
        && !round.isReferenceStep(step)
        && primary.arrivals.intersect(createInterval(fromMillis, step.startMillis())).isEmpty()) {
      return Optional.empty();
    }
    RangeSet explained = primary.findExplainedTimes(step);
    return createInterval(fromMillis, endMillis)
        .subtract(primary.arrivals)
        .streamRanges()
        .filter(gap -> gap.last() + 1 >= step.startMillis())
        .map(gap -> selectRelevantPart(gap, step, primary, endMillis))
        .map(gap -> new Silence(primary.getNode(), measureExcess(gap, explained, primary)))
        .filter(silence -> silence.millis() > 0)
        .max(Comparator.comparingLong(Silence::millis));
  }

  /** Acks that resume during a step's effect would show its loss, so silence hides none there. */
  private static RangeSet selectRelevantPart(
      RangeSet.Range gap, StepObservation step, PrimaryLoad primary, long endMillis) {
    boolean resumed = !primary.acks.intersect(createInterval(gap.last(), endMillis)).isEmpty();
    // A hook's effect follows its start.
    if (resumed && step.properties().external()) {
      return new RangeSet();
    }
    return createInterval(gap.first(), resumed ? step.startMillis() : gap.last() + 1);
  }

  /**
   * Returns the unexplained length of {@code gap} if that exceeds the limit, and otherwise 0. A
   * planned delay explains no silence of a worker whose own delay is shorter.
   */
  private long measureExcess(RangeSet gap, RangeSet explained, PrimaryLoad primary) {
    RangeSet unexplained = gap.subtract(explained);
    if (unexplained.getCardinality() <= LoadRules.MAX_IDLE_MILLIS) {
      return 0;
    }
    Map<Long, RangeSet> silenceByHoldMillis = new TreeMap<>();
    for (String worker : round.listWorkers()) {
      silenceByHoldMillis.merge(
          primary.sumHoldMillis(worker, gap),
          unexplained.intersect(primary.findDemandTimes(worker)),
          RangeSet::union);
    }
    RangeSet silence = new RangeSet();
    long excessMillis = 0;
    for (Map.Entry<Long, RangeSet> group : silenceByHoldMillis.entrySet()) {
      silence = silence.union(group.getValue());
      if (silence.getCardinality()
          > LoadRules.MAX_IDLE_MILLIS + MAX_HOLDS_PER_PROBE * group.getKey()) {
        excessMillis = silence.getCardinality();
      }
    }
    return excessMillis;
  }

  /**
   * No marker precedes the effect of an external first step, so the samples must show the share of
   * acks there. If the acks lasted until a promotion, no effect ended them.
   */
  private Optional<Silence> findShortfall(StepObservation step, PrimaryLoad primary) {
    long effectMillis = findEffectMillis(step);
    if (!step.equals(round.getFirstInjection())
        || step.properties().evidence() == Evidence.LAG
        || !round.facts().history().listPromotions(step.startMillis(), effectMillis).isEmpty()) {
      return Optional.empty();
    }
    long missingMillis =
        round
            .timeline()
            .computeUnacknowledgedMillis(
                Math.max(step.startMillis(), effectMillis - WINDOW_MILLIS), effectMillis);
    return Optional.of(new Silence(primary.getNode(), missingMillis))
        .filter(silence -> silence.millis() > LoadRules.MAX_IDLE_MILLIS);
  }

  /** Returns the start of {@code step} or, for an external one, the end of the primary's acks. */
  long findEffectMillis(StepObservation step) {
    if (!step.properties().external()) {
      return step.startMillis();
    }
    long endMillis = findEndMillis(step);
    return createInterval(step.startMillis(), endMillis)
        .subtract(selectPrimary(step).map(primary -> primary.acks).orElseGet(RangeSet::new))
        .streamRanges()
        .filter(gap -> gap.last() - gap.first() >= LoadRules.MAX_IDLE_MILLIS)
        .map(RangeSet.Range::first)
        .findFirst()
        .orElse(endMillis);
  }

  /** An external step takes effect at any time until the next injection. */
  private long findEndMillis(StepObservation step) {
    return step.properties().external()
        ? step.findNextInjectionMillis(round.observed().steps()).orElse(round.getEndMillis())
        : Math.min(
            round.getEndMillis(), Objects.requireNonNullElse(step.endMillis(), Long.MAX_VALUE));
  }

  /**
   * Of several primaries, a step concerns its targets, then those that clients can reach, and then
   * the oldest, for which load on a successor also counts. A silent primary keeps its role.
   */
  private Optional<PrimaryLoad> selectPrimary(StepObservation step) {
    RoleHistory history = round.facts().history();
    List<RoleObservation> writable = history.listPrimaries(step.startMillis());
    return (writable.isEmpty()
            ? history.findLastPrimary(step.startMillis()).stream()
            : writable.stream())
        .map(promotion -> new PrimaryLoad(round, promotion))
        .min(
            Comparator.comparing((PrimaryLoad load) -> !step.targets().contains(load.getNode()))
                .thenComparing(load -> load.isBlockedAt(step.startMillis() - 1))
                .thenComparingLong(load -> load.promotion.millis()));
  }
}
