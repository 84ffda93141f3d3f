package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;

/**
 * Sums over the trials of a row, a profile or a whole campaign.
 *
 * @param failovers conclusive rounds, except recoveries
 * @param recoveries conclusive rounds in which the original primary resumed its role
 * @param uncollectedAttempts started attempts that have no recording yet
 * @param unresolvedAttempts invalid and inconclusive attempts that may hide a loss
 * @param uncountedFaults attempts whose fault began and that have no counts, replaced or not
 * @param unboundedAttempts invalid attempts that have a finding, or whose trial is pending; with
 *     one, the true loss may exceed {@code lossBounds.upper}
 * @param inconclusiveRounds rounds of valid attempts that are no evidence
 * @param unresolvedRounds rounds in which the database may have hidden a loss
 * @param uncoveredRounds rounds whose writes a harness failure left unverified
 * @param lossBounds the bounds of all attempts that no rerun replaces, including {@code roundLoss}
 * @param roundLoss what the finished rounds of invalid attempts had found; null if nothing
 * @param counts the sum over all attempts that no rerun replaces, with the kept rounds of invalid
 *     ones; null if none has counts
 */
public record CampaignTotals(
    int plannedTrials,
    int attempts,
    int failovers,
    int failoversWithLoss,
    int recoveries,
    int recoveriesWithLoss,
    int invalidAttempts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int uncollectedAttempts,
    int inconclusiveAttempts,
    int unresolvedAttempts,
    int uncountedFaults,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int unboundedAttempts,
    int inconclusiveRounds,
    int unresolvedRounds,
    int uncoveredRounds,
    @Nullable LossBounds lossBounds,
    @Nullable LossBounds roundLoss,
    @Nullable Counts counts) {

  /** {@code counted} holds the attempts of {@code trials} that no rerun replaces. */
  public static CampaignTotals sumAttempts(
      List<TrialSummary> trials,
      List<AttemptSummary> counted,
      int unresolvedAttempts,
      int unresolvedRounds,
      int uncountedFaults) {
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    List<RoundTally> tallies =
        attempts.stream().map(attempt -> attempt.evidence().rounds()).toList();
    return new CampaignTotals(
        trials.size(),
        attempts.size(),
        tallies.stream().mapToInt(rounds -> rounds.conclusive() - rounds.recoveries()).sum(),
        tallies.stream().mapToInt(rounds -> rounds.withLoss() - rounds.recoveriesWithLoss()).sum(),
        tallies.stream().mapToInt(RoundTally::recoveries).sum(),
        tallies.stream().mapToInt(RoundTally::recoveriesWithLoss).sum(),
        Lists.countMatches(
            attempts,
            attempt -> attempt.verdict() == Verdict.INVALID && !attempt.awaitsCollection()),
        Lists.countMatches(attempts, AttemptSummary::awaitsCollection),
        Lists.countMatches(attempts, attempt -> attempt.verdict() == Verdict.INCONCLUSIVE),
        unresolvedAttempts,
        uncountedFaults,
        countUnboundedAttempts(trials, counted),
        tallies.stream().mapToInt(RoundTally::inconclusive).sum(),
        unresolvedRounds,
        tallies.stream().mapToInt(RoundTally::uncovered).sum(),
        counted.stream()
            .map(CampaignTotals::findLossBounds)
            .filter(Objects::nonNull)
            .reduce(LossBounds::add)
            .orElse(null),
        counted.stream()
            .map(attempt -> attempt.evidence().roundLoss())
            .filter(Objects::nonNull)
            .reduce(LossBounds::add)
            .orElse(null),
        counted.stream()
            .map(CampaignTotals::findCounts)
            .filter(Objects::nonNull)
            .reduce(Counts::add)
            .orElse(null));
  }

  /** The agents may still hold a loss of a pending trial's invalid attempt. */
  private static int countUnboundedAttempts(
      List<TrialSummary> trials, List<AttemptSummary> counted) {
    List<AttemptSummary> pending =
        TrialSummary.listAttempts(trials.stream().filter(TrialSummary::pending).toList());
    List<AttemptSummary> unbounded =
        counted.stream()
            .filter(attempt -> attempt.counts() == null && !keepsOnlyCleanRounds(attempt))
            .toList();
    return unbounded.size()
        + Lists.countMatches(
            pending, attempt -> attempt.counts() == null && !unbounded.contains(attempt));
  }

  /** The unread round of such an attempt is replaced, like an attempt that found nothing. */
  private static boolean keepsOnlyCleanRounds(AttemptSummary attempt) {
    RoundTally rounds = attempt.evidence().rounds();
    return attempt.evidence().finishedPart() != null
        && rounds.withLoss() + rounds.unresolved() + rounds.uncovered() == 0;
  }

  private static @Nullable LossBounds findLossBounds(AttemptSummary attempt) {
    LossBounds roundLoss = attempt.evidence().roundLoss();
    return findCounts(attempt) == null
        ? roundLoss
        : LossBounds.ZERO.add(attempt.lossBounds()).add(roundLoss);
  }

  private static @Nullable Counts findCounts(AttemptSummary attempt) {
    FinishedPart finished = attempt.evidence().finishedPart();
    return attempt.counts() == null && finished != null ? finished.counts() : attempt.counts();
  }

  public boolean hasUpperBound() {
    return unboundedAttempts == 0;
  }

  public int countConclusiveAttempts() {
    return attempts - inconclusiveAttempts - invalidAttempts - uncollectedAttempts;
  }

  /** Returns the conclusive rounds. */
  public int countConclusive() {
    return failovers + recoveries;
  }

  public int countWithLoss() {
    return failoversWithLoss + recoveriesWithLoss;
  }

  /** Returns the rounds that count as losses in a bound, although none of their writes is lost. */
  public int countAssumedLosses() {
    return unresolvedRounds + uncoveredRounds;
  }
}
