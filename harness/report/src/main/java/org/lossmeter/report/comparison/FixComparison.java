package org.lossmeter.report.comparison;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Numbers;
import org.lossmeter.report.format.TextBuilder;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Difference;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.FixDecision;
import org.lossmeter.result.RoundMetric;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.ComparisonRules;
import org.lossmeter.rules.campaign.FixRules;
import org.lossmeter.settings.AnswerSettings;

/**
 * The effect and the cost of a fix. In each figure, {@code a} is without it and {@code b} with it.
 *
 * @param rounds the rounds with the fix, of the reduced and of the original steps
 * @param trialsByReason the trials with the fix that have each reason
 * @param unrecoveredRounds the rounds with the fix whose acks never resumed
 */
public record FixComparison(
    List<String> set,
    List<String> unset,
    FixDecision decision,
    int rounds,
    int roundsWithLoss,
    int inconclusiveRounds,
    int unrecoveredRounds,
    Map<String, Integer> trialsByReason,
    Difference lossRate,
    Difference latencyP50Micros,
    Difference latencyP99Micros,
    Difference writesPerSecond,
    Difference downtimeMicros) {

  /** See {@link FixRules#decideFix} for the three groups of attempts. */
  public static FixComparison compareAttempts(
      List<String> overrides,
      List<String> unsetNames,
      List<AttemptSummary> unchanged,
      List<AttemptSummary> changed,
      List<AttemptSummary> changedOriginal) {
    List<TrialSummary> a = wrapAttempts(unchanged);
    List<TrialSummary> b = wrapAttempts(changed);
    List<AttemptSummary> withFix =
        Stream.concat(changed.stream(), changedOriginal.stream()).toList();
    Map<String, Integer> trialsByReason = new TreeMap<>();
    withFix.stream()
        .flatMap(attempt -> attempt.reasons().stream().distinct())
        .forEach(reason -> trialsByReason.merge(reason.getLabel(), 1, Integer::sum));
    double correlation = AnswerSettings.DEFAULT.correlation();
    return new FixComparison(
        overrides,
        unsetNames,
        FixRules.decideFix(a, b, wrapAttempts(changedOriginal), correlation),
        withFix.stream().mapToInt(FixRules::countRounds).sum(),
        withFix.stream().mapToInt(attempt -> attempt.evidence().rounds().withLoss()).sum(),
        withFix.stream().mapToInt(attempt -> attempt.evidence().rounds().inconclusive()).sum(),
        withFix.stream().mapToInt(attempt -> attempt.diagnosis().unrecoveredRounds().size()).sum(),
        trialsByReason,
        ComparisonRules.compareLossRates(a, b, correlation),
        ComparisonRules.compareMetric(RoundMetric.LATENCY_P50, a, b),
        ComparisonRules.compareMetric(RoundMetric.LATENCY_P99, a, b),
        ComparisonRules.compareMetric(RoundMetric.THROUGHPUT, a, b),
        ComparisonRules.compareMetric(RoundMetric.DOWNTIME, a, b));
  }

  public void addText(TextBuilder text) {
    List<Measure> timings =
        new ArrayList<>(
            Measure.listLoadTimings(latencyP50Micros, latencyP99Micros, writesPerSecond));
    timings.add(Measure.ofTime("Mean downtime", downtimeMicros));
    List<String> lines = new ArrayList<>();
    lines.add(
        "With it, %s of %s lost writes."
            .formatted(roundsWithLoss, Numbers.formatCount(rounds, "round")));
    if (!trialsByReason.isEmpty()) {
      lines.add(
          trialsByReason.entrySet().stream()
              .map(
                  entry -> entry.getKey() + " in " + Numbers.formatCount(entry.getValue(), "trial"))
              .collect(
                  Collectors.joining(
                      ", ", "Inconclusive rounds: " + inconclusiveRounds + ". Reasons: ", ".")));
    }
    if (unrecoveredRounds > 0) {
      lines.add(
          "Writes never resumed in "
              + Numbers.formatCount(unrecoveredRounds, "round")
              + ", which the downtime leaves out.");
    }
    timings.stream().filter(Measure::isNotable).map(Measure::describeChange).forEach(lines::add);
    if (decision != FixDecision.REJECTED) {
      lines.add(
          decision == FixDecision.ACCEPTED
              ? "That holds for these steps. Only a campaign can give a yes."
              : "An acceptance needs enough conclusive rounds, clearly more loss without the fix, and no round that may hide a loss.");
    }
    String changes =
        Stream.concat(set.stream(), unset.stream().map(name -> "the default of " + name))
            .collect(Collectors.joining(", "));
    text.addList("Fix " + decision.getLabel() + ": " + changes, lines);
    timings.add(0, Measure.ofShare("Rounds with loss", lossRate));
    text.addHeading("The steps above, with 95% confidence intervals");
    text.addTable(Measure.createTable(timings, "Unchanged", "Fixed"));
  }

  private static List<TrialSummary> wrapAttempts(List<AttemptSummary> attempts) {
    return attempts.stream()
        .map(
            attempt ->
                new TrialSummary(
                    "",
                    attempt.directory(),
                    "",
                    "",
                    Expectation.ZERO_LOSS,
                    "",
                    "",
                    List.of(attempt)))
        .toList();
  }
}
