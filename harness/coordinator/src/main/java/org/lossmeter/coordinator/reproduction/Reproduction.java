package org.lossmeter.coordinator.reproduction;

import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.comparison.FixComparison;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.result.Verdict;
import org.lossmeter.settings.StepList;

/**
 * The content of {@code reproduction.json}.
 *
 * @param original the steps of {@code source}
 * @param reduced measured by trials that took no part in the choice of its steps, and after a
 *     signal also by those that did
 * @param fix null without a change to test
 */
public record Reproduction(
    int formatVersion,
    LosingRound source,
    Sample original,
    Sample reduced,
    @Nullable FixComparison fix) {
  public static final String TRIAL_FILE_NAME = "trial.yaml";

  static final String FILE_NAME = "reproduction.json";
  static final int FORMAT_VERSION = 1;

  /** What {@code steps} lost. {@code rounds} includes the inconclusive ones. */
  public record Sample(StepList steps, int rounds, int roundsWithLoss) {
    static Sample of(Measurement measurement) {
      return new Sample(
          measurement.steps(), measurement.roundCount(), measurement.losingDraws().size());
    }

    String describeLoss() {
      return "%s lost writes in %s of %s"
          .formatted(
              Numbers.formatCount(steps.countSteps(), "step"),
              roundsWithLoss,
              Numbers.formatCount(rounds, "round"));
    }
  }

  /** Returns the verdict whose exit code the command has. It is about the fix, if there is one. */
  public Verdict selectVerdict() {
    if (fix == null) {
      return reduced.roundsWithLoss > 0 ? Verdict.LOSS : Verdict.INCONCLUSIVE;
    }
    return switch (fix.decision()) {
      case ACCEPTED -> Verdict.ZERO_LOSS;
      case REJECTED -> Verdict.LOSS;
      case UNDECIDED -> Verdict.INCONCLUSIVE;
    };
  }

  public String formatText() {
    TextBuilder text = new TextBuilder();
    String withoutLoss = reduced.rounds == 0 ? "Not measured: " : "Not reproduced: ";
    text.addLine(
        (reduced.roundsWithLoss > 0 ? "Reproduced: " : withoutLoss) + reduced.describeLoss() + ".");
    text.addLine(
        "Before the search, round %s of attempt %s was repeated, and its %s."
            .formatted(source.number(), source.attemptId(), original.describeLoss()));
    text.addList("Steps", reduced.steps.formatSteps());
    if (fix != null) {
      fix.addText(text);
    }
    return text.toString();
  }

  String formatTrialFile() {
    return "# %s. Run it with: lossmeter trial %s --output DIR\n"
            .formatted(reduced.describeLoss(), TRIAL_FILE_NAME)
        + source.template().formatFile(reduced.steps);
  }
}
