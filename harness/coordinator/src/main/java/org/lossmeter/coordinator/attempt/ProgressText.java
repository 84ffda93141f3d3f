package org.lossmeter.coordinator.attempt;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.control.AttemptProgress;
import org.lossmeter.control.Phase;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.rules.campaign.SampleRules;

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

  /** Describes the {@code rounds} that lost writes or may have, if there are any. */
  public static Optional<String> formatFindings(List<RoundFindings> rounds) {
    List<RoundFindings> affected = rounds.stream().filter(SampleRules::mayHaveLostWrites).toList();
    if (affected.isEmpty()) {
      return Optional.empty();
    }
    StringJoiner reasons = new StringJoiner(", ", " (", ")").setEmptyValue("");
    affected.stream()
        .flatMap(round -> round.reasons().stream())
        .distinct()
        .sorted()
        .forEach(reason -> reasons.add(reason.getLabel()));
    return Optional.of(
        "%s lost in %s of %s%s"
            .formatted(
                Phrases.formatLoss(affected),
                Numbers.formatCount(affected.size()),
                Numbers.formatCount(rounds.size(), "round"),
                reasons));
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

  public static String formatPhase(Phase phase) {
    return phase.name().toLowerCase(Locale.ROOT);
  }
}
