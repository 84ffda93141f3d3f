package org.lossmeter.settings;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@code fault.*} settings.
 *
 * @param count the number of rounds
 * @param varied whether a preset uses its varied schedule; null for the default
 * @param replayRound the round whose draw the trial's only round uses
 */
@RecordBuilder
public record FaultSettings(
    String type,
    @JsonProperty("steps") FaultSchedule schedule,
    @Nullable Direction direction,
    @Nullable Duration duration,
    @Nullable Duration at,
    boolean requiresFailover,
    int count,
    @Nullable Boolean varied,
    @Nullable Integer replayRound)
    implements FaultSettingsBuilder.With {

  /** The settings of a format 1 recording have no {@code count}. */
  public FaultSettings {
    count = Math.max(1, count);
  }

  /** Returns every step that any round may have, with each range at its maximum. */
  public List<FaultStep> steps() {
    return schedule.possibleSteps();
  }
}
