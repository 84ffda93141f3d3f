package org.lossmeter.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.RoundTally;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;

/**
 * A {@code campaign.json} of the current format that another build wrote. Its recordings are judged
 * again, so that no conclusion outlives the correction of a rule.
 */
record OtherBuildCampaign(Path directory, CampaignResult stored) {
  /** Returns the result that the current rules give. */
  CampaignResult judgeCampaign() throws IOException {
    return stored.withTrials(ParallelAnalysis.mapInputs(stored.trials(), this::judgeTrial));
  }

  /** Compares the stored entries with {@code judged}, and the stored sums with the entries. */
  List<String> listProblems(CampaignResult judged) throws IOException {
    List<AttemptSummary> entries = TrialSummary.listAttempts(stored.trials());
    List<AttemptSummary> attempts = TrialSummary.listAttempts(judged.trials());
    List<String> problems = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      if (!matchesAttempt(entries.get(index), attempts.get(index))) {
        problems.add(entries.get(index).directory() + ": " + Verification.ENTRY_PROBLEM);
      }
    }
    StoredReports.checkReportBuild(stored).ifPresent(problems::add);
    if (problems.isEmpty() && !followsFromEntries()) {
      problems.add(Verification.TOTALS_PROBLEM);
    }
    return problems;
  }

  /** Names each stored conclusion that {@code judged} does not have. */
  List<String> listCorrections(CampaignResult judged) {
    List<String> corrections =
        new ArrayList<>(
            LegacyCampaign.listCorrections(Json.getMapper().valueToTree(stored), judged));
    if (!stored.totals().equals(judged.totals()) || !stored.rows().equals(judged.rows())) {
      corrections.add(
          "%s: the rows and totals have %s (stored: %s)"
              .formatted(
                  CampaignFiles.CAMPAIGN_JSON, describeTotals(judged), describeTotals(stored)));
    }
    return corrections;
  }

  private static String describeTotals(CampaignResult result) {
    return "%d conclusive, %d unresolved and %d uncovered rounds"
        .formatted(
            result.totals().countConclusive(),
            result.totals().unresolvedRounds(),
            result.totals().uncoveredRounds());
  }

  /** An entry whose recording is missing, damaged or replaced stays, and verification names it. */
  private TrialSummary judgeTrial(TrialSummary trial) throws IOException {
    List<AttemptSummary> attempts = new ArrayList<>();
    for (AttemptSummary entry : trial.attempts()) {
      AttemptSummary judged =
          entry.recordingDigest() == null
              ? entry
              : AttemptReader.readSummary(directory, directory.resolve(entry.directory()));
      attempts.add(
          Objects.equals(judged.recordingDigest(), entry.recordingDigest()) ? judged : entry);
    }
    return trial.withAttempts(attempts);
  }

  /** The entry repeats the stored {@code result.json}, unless {@code analyze} has replaced that. */
  private boolean matchesAttempt(AttemptSummary entry, AttemptSummary attempt) throws IOException {
    if (!listFacts(entry).equals(listFacts(attempt))) {
      return false;
    }
    List<@Nullable Object> conclusions = listConclusions(entry);
    if (conclusions.equals(listConclusions(attempt))) {
      return true;
    }
    Path resultFile = directory.resolve(entry.directory()).resolve(TrialFiles.RESULT);
    try {
      TrialResult result = Json.fromBytes(Files.readAllBytes(resultFile), TrialResult.class);
      return conclusions.equals(
          Arrays.asList(
              result.verdict(), result.reasons(), result.lossBounds(), result.roundLoss()));
    } catch (UncheckedIOException malformed) {
      return false;
    }
  }

  /** Returns what no correction of a rule changes. */
  private static List<@Nullable Object> listFacts(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return Arrays.asList(
        attempt.attemptId(),
        attempt.buildVersion(),
        attempt.settingsDigest(),
        attempt.counts(),
        attempt.calibration(),
        LossBounds.ZERO.add(attempt.lossBounds()).add(attempt.evidence().roundLoss()).lower(),
        rounds.planned(),
        rounds.withLoss());
  }

  private static List<@Nullable Object> listConclusions(AttemptSummary attempt) {
    return Arrays.asList(
        attempt.verdict(), attempt.reasons(), attempt.lossBounds(), attempt.evidence().roundLoss());
  }

  /** Every build gives zero loss only without a finding, and a yes only without an obstacle. */
  private boolean followsFromEntries() {
    CampaignResult expected = stored.recompute();
    return listSums(stored).equals(listSums(expected))
        && (stored.verdict() == Verdict.LOSS) == (expected.verdict() == Verdict.LOSS)
        && (stored.verdict() == Verdict.ZERO_LOSS) == stored.findings().isEmpty()
        && stored.profiles().stream()
            .filter(profile -> profile.answer() == Answer.YES)
            .allMatch(this::hasNoObstacle);
  }

  private boolean hasNoObstacle(ProfileAnswer profile) {
    return profile.obstacles().isEmpty()
        && stored.rows().stream()
            .filter(row -> row.profile().equals(profile.name()))
            .filter(row -> Objects.equals(row.variant(), profile.variant()))
            .allMatch(row -> row.totals().countWithLoss() + row.totals().unresolvedRounds() == 0);
  }

  private static List<?> listSums(CampaignResult result) {
    return Stream.concat(
            Stream.of(result.totals()), result.rows().stream().map(CampaignRow::totals))
        .map(
            totals ->
                Arrays.<@Nullable Object>asList(
                    totals.failovers(),
                    totals.failoversWithLoss(),
                    totals.recoveries(),
                    totals.recoveriesWithLoss(),
                    totals.uncoveredRounds(),
                    totals.lossBounds(),
                    totals.counts()))
        .toList();
  }
}
