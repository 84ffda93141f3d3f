package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.RoundFindings;
import org.lossmeter.result.AttemptEvidence;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Counts;
import org.lossmeter.result.RowPart;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;
import org.lossmeter.result.WindowSummary;

/** Keeps a loss beside an unplanned fault out of the planned fault's row, round by round. */
public final class RowPartRules {
  private RowPartRules() {}

  /** Returns {@code trial} with each attempt replaced by its parts. */
  public static TrialSummary splitAttempts(TrialSummary trial) {
    return trial.withAttempts(
        trial.attempts().stream()
            .flatMap(
                attempt ->
                    attempt.rowParts().isEmpty()
                        ? Stream.of(attempt)
                        : attempt.rowParts().stream().map(part -> selectPart(attempt, part)))
            .toList());
  }

  /** Returns the planned and the unplanned part, or nothing if one row takes the whole attempt. */
  public static List<RowPart> listParts(TrialResult result) {
    if (result.verdict() == Verdict.INVALID) {
      return splitFindings(result);
    }
    Map<Boolean, List<TrialResult.Round>> groups =
        result.rounds().stream().collect(Collectors.partitioningBy(RowPartRules::hasUnplannedLoss));
    if (groups.values().stream().anyMatch(List::isEmpty)) {
      return List.of();
    }
    List<RowPart> parts = new ArrayList<>();
    groups.forEach(
        (unplanned, rounds) -> {
          List<Integer> numbers = rounds.stream().map(TrialResult.Round::number).toList();
          parts.add(
              new RowPart(
                  unplanned,
                  numbers,
                  SampleRules.tallyRounds(
                      Objects.requireNonNull(result.trial()).countPlannedRounds(),
                      rounds,
                      round -> SampleRules.classifyRound(result, round)),
                  rounds.stream()
                      .flatMap(round -> Stream.ofNullable(round.counts()))
                      .reduce(Counts.ZERO, Counts::add),
                  rounds.stream()
                      .flatMap(round -> Stream.ofNullable(round.lossBounds()))
                      .reduce(LossBounds.ZERO, LossBounds::add),
                  /* roundLogOnlyAcks= */ 0,
                  findWorstWindow(result, numbers),
                  /* finishedPart= */ null));
        });
    return parts;
  }

  private static List<RowPart> splitFindings(TrialResult result) {
    // A kept round has more reasons than its findings.
    Set<Integer> keptUnplanned =
        result.keptRounds().stream()
            .filter(RowPartRules::hasUnplannedLoss)
            .map(TrialResult.Round::number)
            .collect(Collectors.toSet());
    Map<Boolean, List<RoundFindings>> groups =
        result.roundFindings().stream()
            .collect(
                Collectors.partitioningBy(
                    round ->
                        SampleRules.hasUnplannedLoss(round)
                            || keptUnplanned.contains(round.number())));
    if (groups.values().stream().anyMatch(List::isEmpty)) {
      return List.of();
    }
    List<RowPart> parts = new ArrayList<>();
    groups.forEach(
        (unplanned, rounds) -> {
          List<Integer> numbers = rounds.stream().map(RoundFindings::number).toList();
          List<TrialResult.Round> kept =
              result.keptRounds().stream()
                  .filter(round -> numbers.contains(round.number()))
                  .toList();
          AttemptEvidence evidence =
              AttemptRules.assessAttempt(
                  result.withRoundFindings(rounds).withKeptRounds(kept).withRoundLoss(null), null);
          parts.add(
              new RowPart(
                  unplanned,
                  numbers,
                  evidence.rounds(),
                  /* counts= */ null,
                  RoundFindings.sumLossBounds(rounds),
                  evidence.roundLogOnlyAcks(),
                  findWorstWindow(result, numbers),
                  evidence.finishedPart()));
        });
    return parts;
  }

  private static @Nullable WindowSummary findWorstWindow(
      TrialResult result, List<Integer> numbers) {
    return result.lossWindows().stream()
        .filter(window -> numbers.contains(window.round()))
        .map(WindowSummary::of)
        .min(WindowSummary.WORST_FIRST)
        .orElse(null);
  }

  private static boolean hasUnplannedLoss(TrialResult.Round round) {
    return round.verdict() == Verdict.LOSS
        && round.reasons().contains(Reason.UNPLANNED_DATABASE_FAULT);
  }

  private static AttemptSummary selectPart(AttemptSummary attempt, RowPart part) {
    AttemptEvidence evidence = attempt.evidence().withRounds(part.rounds());
    AttemptSummary selected =
        attempt
            .withRowParts(List.of())
            .withWorstWindow(part.worstWindow())
            .withDiagnosis(attempt.diagnosis().selectRounds(part.roundNumbers()));
    if (part.counts() == null) {
      return selected.withEvidence(
          evidence
              .withRoundLoss(LossBounds.ZERO.equals(part.lossBounds()) ? null : part.lossBounds())
              .withRoundLogOnlyAcks(part.roundLogOnlyAcks())
              .withFinishedPart(part.finishedPart()));
    }
    // The planned part lacks some of the rounds, so its verdict is never zero loss.
    return selected
        .withEvidence(evidence)
        .withCounts(part.counts())
        .withLossBounds(part.lossBounds())
        .withVerdict(part.rounds().withLoss() > 0 ? Verdict.LOSS : Verdict.INCONCLUSIVE);
  }
}
