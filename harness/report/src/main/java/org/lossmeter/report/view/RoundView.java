package org.lossmeter.report.view;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.TrialResult;
import org.lossmeter.rules.campaign.RoundClass;
import org.lossmeter.rules.campaign.SampleRules;

/** The wording of one round of {@code result}. */
public record RoundView(TrialResult result, TrialResult.Round round) {
  static final Comparator<RoundView> WORST_FIRST =
      Comparator.comparingLong((RoundView view) -> -view.getBounds().lower())
          .thenComparing(view -> !view.isUnresolved())
          .thenComparingLong(view -> -view.getBounds().upper())
          .thenComparing(view -> view.round.verdict().isConclusive())
          .thenComparingLong(view -> -view.findDowntime().orElse(0L));

  public static Table tabulateRounds(List<RoundView> rounds) {
    return new Table.Builder<>(rounds)
        .addText("Round", view -> Integer.toString(view.round.number()))
        .addText("Verdict", RoundView::formatVerdict)
        .addNumbers("Lost", view -> Phrases.formatBounds(view.getBounds()))
        .addNumbers("Downtime", RoundView::formatDowntime)
        .addNumbers(
            "Longest gap",
            view ->
                view.findValue(view.result.diagnosis().writeDowntimeMillis())
                    .map(Phrases::formatMillis)
                    .orElse(Table.NO_VALUE))
        .addText(
            "Old primary",
            view -> Objects.requireNonNullElse(view.round.oldPrimary(), Table.NO_VALUE))
        .addText(
            "New primary",
            view -> Objects.requireNonNullElse(view.round.newPrimary(), Table.NO_VALUE))
        .addText("Cause or reason", RoundView::describeCause)
        .build();
  }

  public String describeRound() {
    String cause = describeCause();
    return "Round %s: %s, %s lost, downtime %s%s"
        .formatted(
            round.number(),
            formatVerdict(),
            Phrases.formatBounds(getBounds()),
            formatDowntime(),
            cause.isEmpty() ? "" : "; " + cause);
  }

  /** An imported round is not classified again. */
  boolean isUnresolved() {
    return result.legacy() == null
        && SampleRules.classifyRound(result, round) == RoundClass.UNRESOLVED;
  }

  private String formatVerdict() {
    return round.verdict().getLabel() + (isUnresolved() ? " (unresolved)" : "");
  }

  private String describeCause() {
    return Stream.concat(
            result.diagnosis().explanations().stream()
                .filter(explanation -> explanation.rounds().contains(round.number()))
                .map(Diagnosis.Explanation::formatTitle),
            round.reasons().stream().map(Reason::getLabel))
        .collect(Collectors.joining("; "));
  }

  private String formatDowntime() {
    return result.diagnosis().unrecoveredRounds().contains(round.number())
        ? "never resumed"
        : findDowntime().map(Phrases::formatMillis).orElse(Table.NO_VALUE);
  }

  private Optional<Long> findDowntime() {
    return findValue(result.diagnosis().totalDowntimeMillis());
  }

  private Optional<Long> findValue(List<@Nullable Long> valuesByRound) {
    return round.number() > valuesByRound.size()
        ? Optional.empty()
        : Optional.ofNullable(valuesByRound.get(round.number() - 1));
  }

  private LossBounds getBounds() {
    return Objects.requireNonNullElse(round.lossBounds(), LossBounds.ZERO);
  }
}
