package org.lossmeter.rules.trial;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.lossmeter.common.fact.ActionProperties.Impact;
import org.lossmeter.recording.observation.StepObservation;

/**
 * Finds the load that the harness itself withheld during a round. The workers that a partition
 * leaves with the primary are also judged alone, because only they can load it.
 */
public final class OfferRule {
  /** The time before a step in which dropped load lets the replicas catch up. */
  private static final long STEP_WINDOW_MILLIS = 600;

  private final RoundLoad round;
  private final OfferedLoad allWorkers;
  private final List<PrimarySide> primarySides;

  /** The workers that still reached the primary during a partition. */
  private record PrimarySide(OfferedLoad workers, long startMillis, long endMillis) {}

  public OfferRule(RoundLoad round) {
    this.round = round;
    allWorkers = new OfferedLoad(round.timeline(), round.listWorkers());
    List<StepObservation> partitions =
        round.observed().steps().stream()
            .filter(step -> step.hasImpact(Impact.LINK_OUTAGE))
            .toList();
    primarySides = partitions.stream().flatMap(step -> findPrimarySide(step, partitions)).toList();
  }

  private Stream<PrimarySide> findPrimarySide(
      StepObservation step, List<StepObservation> partitions) {
    List<StepObservation> lasting =
        partitions.subList(0, partitions.indexOf(step) + 1).stream()
            .filter(
                partition -> partition.equals(step) || partition.lastsBeyond(step.startMillis()))
            .toList();
    return round.facts().history().findLastPrimary(lasting.get(0).startMillis()).stream()
        .map(
            primary ->
                new ClientAccess(round.facts().topology(), primary.node())
                    .listUnaffectedWorkers(lasting))
        .filter(workers -> !workers.isEmpty() && workers.size() < round.listWorkers().size())
        .map(
            workers ->
                new PrimarySide(
                    new OfferedLoad(round.timeline(), workers),
                    step.startMillis(),
                    Objects.requireNonNullElse(step.endMillis(), round.getEndMillis())));
  }

  /** Returns the most load that was dropped within 2 s, from the first injection on. */
  public long computeOutageMillis() {
    long endMillis = round.getEndMillis();
    return primarySides.stream()
        .mapToLong(side -> side.workers().computeOutageMillis(side.startMillis(), endMillis))
        .reduce(
            allWorkers.computeOutageMillis(round.getFirstInjection().startMillis(), endMillis),
            Math::max);
  }

  /** Returns the milliseconds of the load just before {@code step} that were dropped. */
  public long computeDroppedMillis(StepObservation step) {
    return allWorkers.computeDroppedMillis(
        Math.max(0, step.startMillis() - STEP_WINDOW_MILLIS), step.startMillis());
  }

  /**
   * Writes whose replies the harness discards are no load, because none can be lost. That holds
   * until the fault ends, because a deposed primary can still acknowledge.
   */
  public boolean wereRepliesStalled(StepObservation step) {
    long effectMillis = new AdmissionRule(round).findEffectMillis(step);
    return allWorkers.wereRepliesStalled(effectMillis, round.getEndMillis())
        || primarySides.stream()
            .filter(side -> side.endMillis() >= effectMillis)
            .anyMatch(
                side ->
                    side.workers()
                        .wereRepliesStalled(
                            Math.max(effectMillis, side.startMillis()), side.endMillis()));
  }
}
