package org.lossmeter.coordinator.reproduction;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.settings.StepList;

/**
 * Looks for few steps that lose writes in most of their rounds. One trial screens a candidate, and
 * new trials must confirm it, because the best of many short samples overstates its share. Used
 * once.
 */
final class StepSearch {
  /** The timing is varied below this share, which leaves a margin above half of the rounds. */
  private static final double TARGET_SHARE = 0.7;

  /** Fewer steps are preferred down to this share, or this fraction of a lower one. */
  private static final double SUFFICIENT_SHARE = 0.6;

  private static final double TOLERATED_FRACTION = 0.75;

  /** Wide ranges cross a timeout, and narrow ones stay near a race. */
  private static final List<Double> RANGE_FACTORS = List.of(3.0, 1.5);

  private final Experiment experiment;
  private final int sampleTrialCount;
  private final Map<StepList, Measurement> screenings = new HashMap<>();
  private final Set<StepList> refutedCandidates = new HashSet<>();
  private Measurement best;

  /** {@code sampleTrialCount} trials measure a candidate's share. */
  StepSearch(Experiment experiment, int sampleTrialCount, Measurement original) {
    this.experiment = experiment;
    this.sampleTrialCount = sampleTrialCount;
    this.best = original;
  }

  StepList reduceSteps() throws IOException, InterruptedException {
    varyTiming();
    while (!best.losingDraws().isEmpty() && removeSteps()) {
      // A removed step may have been all that needed another one.
    }
    varyTiming();
    return best.steps();
  }

  /** Returns the search's own measurement of the steps that {@link #reduceSteps} returned. */
  Measurement getBestMeasurement() {
    return best;
  }

  private void varyTiming() throws IOException, InterruptedException {
    for (double factor : RANGE_FACTORS) {
      if (best.computeLossShare() >= TARGET_SHARE || !experiment.hasTimeFor(2 * sampleTrialCount)) {
        return;
      }
      StepList ranges = TimingVariation.createRanges(best.steps(), factor, experiment::isValid);
      if (ranges.equals(best.steps())) {
        return;
      }
      List<StepList> losingDraws = measureSample("varied timing", ranges).losingDraws();
      if (!losingDraws.isEmpty() && experiment.hasTimeFor(sampleTrialCount)) {
        Measurement mean =
            measureSample(
                "the mean timing of the losing rounds", TimingVariation.averageDraws(losingDraws));
        if (mean.computeLossShare() > best.computeLossShare()) {
          best = mean;
        }
      }
    }
  }

  /** Returns whether it has removed a step. */
  private boolean removeSteps() throws IOException, InterruptedException {
    StepList steps = best.steps();
    List<List<Integer>> units = listRemovableUnits(steps);
    List<StepList> passed = screenCandidates(units.stream().map(steps::removeSteps).toList());
    List<StepList> combinations = new ArrayList<>();
    Set<Integer> indexes = new HashSet<>();
    // Two steps that can each replace the other pass alone, and fail together.
    for (StepList candidate : passed) {
      units.stream()
          .filter(unit -> steps.removeSteps(unit).equals(candidate))
          .findFirst()
          .ifPresent(indexes::addAll);
      combinations.add(0, steps.removeSteps(indexes));
    }
    List<StepList> ranked =
        new ArrayList<>(
            screenCandidates(combinations.stream().filter(experiment::isValid).toList()));
    ranked.addAll(passed);
    ranked.sort(Comparator.comparingInt(StepList::countSteps));
    for (StepList candidate : ranked) {
      if (!refutedCandidates.contains(candidate) && experiment.hasTimeFor(sampleTrialCount)) {
        Measurement measurement = measureSample("fewer steps", candidate);
        if (measurement.computeLossShare() >= computeRequiredShare()) {
          best = measurement;
          return true;
        }
        refutedCandidates.add(candidate);
      }
    }
    return false;
  }

  /**
   * Returns each step's index, with that of a later step if the rest is only valid without both.
   */
  private List<List<Integer>> listRemovableUnits(StepList steps) {
    List<List<Integer>> units = new ArrayList<>();
    for (int index = 0; index < steps.countSteps(); index++) {
      int firstIndex = index;
      IntStream.range(index, steps.countSteps())
          .mapToObj(otherIndex -> List.of(firstIndex, otherIndex))
          .filter(unit -> experiment.isValid(steps.removeSteps(unit)))
          .findFirst()
          .ifPresent(units::add);
    }
    return units;
  }

  /** Returns the candidates that may lose often enough, with the highest share first. */
  private List<StepList> screenCandidates(List<StepList> candidates)
      throws IOException, InterruptedException {
    List<StepList> unknown =
        new ArrayList<>(
            candidates.stream()
                .distinct()
                .filter(candidate -> !screenings.containsKey(candidate))
                .toList());
    while (!unknown.isEmpty() && !experiment.hasTimeFor(unknown.size() + sampleTrialCount)) {
      unknown.remove(unknown.size() - 1);
    }
    if (!unknown.isEmpty()) {
      experiment
          .measureCandidates("removed steps", unknown, 1)
          .forEach(measurement -> screenings.put(measurement.steps(), measurement));
    }
    return candidates.stream()
        .distinct()
        .flatMap(candidate -> Stream.ofNullable(screenings.get(candidate)))
        .filter(measurement -> measurement.computeLossShare() >= computeRequiredShare() / 2)
        .sorted(Comparator.comparingDouble(Measurement::computeLossShare).reversed())
        .map(Measurement::steps)
        .toList();
  }

  private double computeRequiredShare() {
    return Math.min(SUFFICIENT_SHARE, TOLERATED_FRACTION * best.computeLossShare());
  }

  private Measurement measureSample(String purpose, StepList steps)
      throws IOException, InterruptedException {
    return experiment.measureCandidates(purpose, List.of(steps), sampleTrialCount).get(0);
  }
}
