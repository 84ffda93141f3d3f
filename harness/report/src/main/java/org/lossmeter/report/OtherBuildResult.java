package org.lossmeter.report;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.report.view.LegacyText;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialResult.Round;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Compares the {@code result.json} of another build with the {@code current} result of the same
 * recording. Every build counts alike, but its rules may give other reasons and upper bounds.
 */
record OtherBuildResult(TrialResult stored, TrialResult current) {
  /** Returns whether the counts agree, and each stored verdict follows from the stored figures. */
  boolean isIntact() {
    return listCounts(stored).equals(listCounts(current))
        && (current.verdict() == Verdict.INVALID
            ? stored.verdict() == Verdict.INVALID
            : followsFromCounts(
                    stored.verdict(), stored.counts(), stored.lossBounds(), stored.reasons())
                && (stored.anomalies().isEmpty() || stored.reasons().contains(Reason.ANOMALY))
                && stored.rounds().stream()
                    .allMatch(round -> stored.reasons().containsAll(round.reasons())))
        && stored.listJudgedRounds().stream()
            .allMatch(
                round ->
                    followsFromCounts(
                        round.verdict(), round.counts(), round.lossBounds(), round.reasons()));
  }

  /** Requires an intact result. */
  String describeCorrection() {
    String changes =
        Stream.concat(
                describeChange("the trial", describeTrial(current), describeTrial(stored)),
                Stream.concat(
                        current.listJudgedRounds().stream(), stored.listJudgedRounds().stream())
                    .map(Round::number)
                    .distinct()
                    .sorted()
                    .flatMap(
                        number ->
                            describeChange(
                                "round " + number,
                                describeRound(current, number),
                                describeRound(stored, number))))
            .collect(Collectors.joining("; "));
    return "the counts of build %s match; %s"
        .formatted(
            Objects.requireNonNull(current.trial()).buildVersion(),
            changes.isEmpty() ? "so do its verdicts, but not all details" : changes);
  }

  private static List<@Nullable Object> listCounts(TrialResult result) {
    TrialRecord trial = result.trial();
    return Arrays.asList(
        trial == null
            ? null
            : List.of(trial.attemptId(), trial.seed(), trial.settings().toString()),
        result.fault(),
        result.counts(),
        result.clients(),
        result.lostByNode(),
        result.counts() == null ? null : result.lossWindows(),
        result.rounds().stream().map(Round::counts).toList(),
        result.roundLoss() == null ? 0 : result.roundLoss().lower(),
        result.roundFindings().stream()
            .filter(round -> round.lossBounds().lower() > 0)
            .map(round -> List.of(round.number(), round.lossBounds().lower(), round.lostWrites()))
            .toList());
  }

  private static boolean followsFromCounts(
      Verdict verdict, @Nullable Counts counts, @Nullable LossBounds bounds, List<Reason> reasons) {
    return counts != null
        && bounds != null
        && bounds.lower() == counts.lost()
        && bounds.upper() >= VerdictRules.computeLossBounds(counts).upper()
        && verdict == VerdictRules.decideVerdict(counts, reasons);
  }

  private static Stream<String> describeChange(String subject, String current, String stored) {
    return current.equals(stored)
        ? Stream.empty()
        : Stream.of("%s is %s (stored: %s)".formatted(subject, current, stored));
  }

  private static String describeTrial(TrialResult result) {
    return LegacyText.describeResult(
        result.verdict(), result.counts() == null ? result.roundLoss() : result.lossBounds());
  }

  private static String describeRound(TrialResult result, int number) {
    return result.listJudgedRounds().stream()
        .filter(round -> round.number() == number)
        .map(
            round ->
                LegacyText.describeResult(round.verdict(), round.lossBounds())
                    + round.reasons().stream()
                        .map(reason -> ", " + reason.getLabel())
                        .collect(Collectors.joining()))
        .findFirst()
        .orElse("not kept");
  }
}
