package org.lossmeter.coordinator.reproduction;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.adapter.Adapters;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.placement.ResourceModel;
import org.lossmeter.coordinator.reproduction.TrialPool.Outcome;
import org.lossmeter.rules.campaign.FixRules;
import org.lossmeter.settings.RoundDraw;
import org.lossmeter.settings.StepList;
import org.lossmeter.settings.TrialSettings;

/** Measures candidates with real trials, and keeps the time that the final trials need. */
final class PoolExperiment implements Experiment {
  private static final int MAX_SLOT_COUNT = 8;

  /** Without a needed step, every round of a candidate may wait for failover.deadline. */
  private static final double CANDIDATE_TIMEOUT_FACTOR = 1.25;

  private static final Duration MIN_CANDIDATE_TIMEOUT = Duration.ofSeconds(30);

  private final TrialPool pool;
  private final SettingsVariant variant;
  private final RunOptions options;
  private final @Nullable Duration deadline;
  private final int slotCount;
  private final long startNanos = System.nanoTime();
  private int reservedTrialCount;

  /** The median of the latest sample of one candidate. */
  private Duration trialDuration;

  /** What that sample took for each {@code slotCount} trials, with the waits for their starts. */
  private Duration batchDuration;

  PoolExperiment(
      TrialPool pool,
      SettingsVariant variant,
      StepList steps,
      RunOptions options,
      @Nullable Duration deadline) {
    this.pool = pool;
    this.variant = variant;
    this.options = options;
    this.deadline = deadline;
    TrialSettings settings = variant.resolveSettings(steps);
    this.slotCount = pool.countSlots(settings, MAX_SLOT_COUNT);
    this.trialDuration = ResourceModel.estimateDuration(settings);
    this.batchDuration = trialDuration;
  }

  /** Raises {@code trialCount} to the trials that run at once, which take no further time. */
  int fillSlots(int trialCount) {
    return Math.max(trialCount, slotCount);
  }

  /** Makes {@link #hasTimeFor} leave the time for {@code trialCount} later trials. */
  void reserveTime(int trialCount) {
    reservedTrialCount = trialCount;
  }

  @Override
  public boolean isValid(StepList steps) {
    try {
      Adapters.validateSettings(variant.resolveSettings(steps));
      return true;
    } catch (UsageException refused) {
      return false;
    }
  }

  @Override
  public boolean hasTimeFor(int trialCount) {
    long batchCount = countBatches(trialCount) + countBatches(reservedTrialCount);
    return !options.cancellation().isCancelled()
        && (deadline == null
            || getElapsed()
                    .plus(addMargin(batchDuration.multipliedBy(batchCount)))
                    .compareTo(deadline)
                <= 0);
  }

  @Override
  public List<Measurement> measureCandidates(
      String purpose, List<StepList> candidates, int trialCount)
      throws IOException, InterruptedException {
    List<TrialSettings> trials =
        IntStream.range(0, candidates.size() * trialCount)
            .mapToObj(index -> variant.resolveSettings(candidates.get(index / trialCount)))
            .toList();
    Duration start = getElapsed();
    List<Outcome> outcomes =
        pool.runTrials(
            trials,
            trialCount == 1
                ? Collections.max(List.of(addMargin(trialDuration), MIN_CANDIDATE_TIMEOUT))
                : null);
    if (trialCount > 1 && !outcomes.isEmpty()) {
      batchDuration = getElapsed().minus(start).dividedBy(countBatches(outcomes.size()));
      trialDuration =
          outcomes.stream().map(Outcome::duration).sorted().toList().get(outcomes.size() / 2);
    }
    List<Measurement> measurements = new ArrayList<>();
    for (StepList candidate : candidates) {
      measurements.add(
          summarizeOutcomes(
              candidate,
              outcomes.stream()
                  .filter(outcome -> outcome.index() / trialCount == measurements.size())
                  .toList()));
    }
    logMeasurements(purpose, measurements);
    return measurements;
  }

  void logMeasurements(String purpose, List<Measurement> measurements) {
    options
        .log()
        .accept(
            measurements.stream()
                .map(
                    measurement ->
                        "%s of %s with %s"
                            .formatted(
                                measurement.losingDraws().size(),
                                measurement.roundCount(),
                                Numbers.formatCount(measurement.steps().countSteps(), "step")))
                .collect(
                    Collectors.joining(
                        ", ",
                        ProgressText.formatElapsed(getElapsed())
                            + " Losing rounds of "
                            + purpose
                            + ": ",
                        ".")));
  }

  static Measurement summarizeOutcomes(StepList steps, List<Outcome> outcomes) {
    return new Measurement(
        steps,
        outcomes.stream().mapToInt(outcome -> FixRules.countRounds(outcome.summary())).sum(),
        outcomes.stream()
            .flatMap(
                outcome ->
                    LosingRound.countLostByRound(outcome.result()).keySet().stream()
                        .map(
                            number ->
                                StepList.of(
                                    RoundDraw.drawRound(outcome.settings(), number).steps())))
            .toList());
  }

  private long countBatches(int trialCount) {
    return (trialCount + slotCount - 1L) / slotCount;
  }

  private static Duration addMargin(Duration duration) {
    return Duration.ofMillis(Math.round(duration.toMillis() * CANDIDATE_TIMEOUT_FACTOR));
  }

  private Duration getElapsed() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }
}
