package org.lossmeter.settings;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.lossmeter.settings.reader.FaultReader;

/** Shortens a trial's settings to the rounds and writes that its earlier attempts left. */
public final class RemainingRounds {
  private RemainingRounds() {}

  /**
   * Keeps the interval between the rounds, and the load before {@code fault.at}.
   *
   * @param roundCount the remaining rounds; less than {@code fault.count}
   * @param finishedWriteCount the writes of the other rounds
   */
  public static TrialSettings shortenSettings(
      TrialSettings planned, int roundCount, long finishedWriteCount) {
    FaultSettings fault = planned.fault();
    Duration duration = planned.load().computeDuration();
    Duration spread = duration.minus(Objects.requireNonNullElse(fault.at(), Duration.ZERO));
    Duration skipped =
        Duration.ofMillis(
            Math.max(0, spread.toMillis()) * (fault.count() - roundCount) / fault.count());
    // The defaults of these two differ for a single round.
    Duration at =
        fault.at() == null && roundCount == 1
            ? new RoundSchedule(planned).computeOffset(1)
            : fault.at();
    Boolean varied =
        (fault.varied() == null && roundCount == 1 && FaultReader.isPreset(fault.type()))
            ? Boolean.TRUE
            : fault.varied();
    return planned
        .withLoad(skipLoad(planned.load(), skipped, finishedWriteCount))
        .withFault(fault.withCount(roundCount).withAt(at).withVaried(varied));
  }

  private static LoadSettings skipLoad(
      LoadSettings load, Duration skipped, long finishedWriteCount) {
    Long writes = load.writes();
    if (load.duration() != null) {
      return load.withDuration(load.duration().minus(skipped));
    }
    if (writes != null) {
      long skippedWriteCount = Math.round(load.computeSlotsThrough(skipped.toNanos()));
      return load.withWrites(Math.max(1, writes - Math.min(finishedWriteCount, skippedWriteCount)));
    }
    List<LoadStage> stages = new ArrayList<>();
    Duration end = skipped.negated();
    for (LoadStage stage : load.stages()) {
      end = end.plus(stage.duration());
      if (end.compareTo(Duration.ZERO) > 0) {
        stages.add(stages.isEmpty() ? new LoadStage(end, stage.rate()) : stage);
      }
    }
    return load.withStages(stages);
  }
}
