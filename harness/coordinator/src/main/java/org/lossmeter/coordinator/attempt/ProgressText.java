package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;

/** Formats an attempt's progress for the terminal. */
public final class ProgressText {
  private ProgressText() {}

  public static String formatProgress(@Nullable AttemptProgress progress) {
    if (progress == null) {
      return formatPhase(Phase.SETUP);
    }
    String phase = formatPhase(progress.phase());
    String activity = progress.activity().isEmpty() ? "" : " (" + progress.activity() + ")";
    if (progress.phase() != Phase.LOAD) {
      return phase + activity;
    }
    return "%s %s: %s sent, %s acknowledged%s"
        .formatted(
            phase,
            formatElapsed(Duration.ofMillis(progress.elapsedMillis())),
            Numbers.formatCount(progress.sent()),
            Numbers.formatCount(progress.acknowledged()),
            activity);
  }

  /** Returns hours, minutes and seconds, such as {@code 1:02:03}. */
  public static String formatElapsed(Duration elapsed) {
    return String.format(
        Locale.ROOT,
        "%d:%02d:%02d",
        elapsed.toHours(),
        elapsed.toMinutesPart(),
        elapsed.toSecondsPart());
  }

  static String formatPhase(Phase phase) {
    return phase.name().toLowerCase(Locale.ROOT);
  }
}
