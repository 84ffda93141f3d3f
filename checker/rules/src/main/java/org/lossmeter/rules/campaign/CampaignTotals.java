package org.lossmeter.rules.campaign;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.lossmeter.rules.trial.Counts;
import org.lossmeter.rules.trial.Verdict;

/**
 * Sums over the trials of a row, a profile or a whole campaign.
 *
 * @param failovers conclusive attempts, except recoveries
 * @param recoveries conclusive attempts in which the original primary resumed its role
 * @param unresolvedAttempts invalid and inconclusive attempts that no rerun replaces
 * @param uncountedFaults attempts whose fault began and that have no counts, replaced or not
 * @param counts the sum over all attempts that no rerun replaces; null if none has counts
 */
public record CampaignTotals(
    int plannedTrials,
    int attempts,
    int failovers,
    int failoversWithLoss,
    int recoveries,
    int recoveriesWithLoss,
    int invalidAttempts,
    int inconclusiveAttempts,
    int unresolvedAttempts,
    int uncountedFaults,
    @Nullable Counts counts) {

  public static CampaignTotals of(List<TrialSummary> trials) {
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    Predicate<AttemptSummary> conclusive = attempt -> attempt.verdict().isConclusive();
    Predicate<AttemptSummary> loss = attempt -> attempt.verdict() == Verdict.LOSS;
    Predicate<AttemptSummary> recovery = attempt -> attempt.evidence().recovery();
    return new CampaignTotals(
        trials.size(),
        attempts.size(),
        countMatches(attempts, conclusive.and(recovery.negate())),
        countMatches(attempts, loss.and(recovery.negate())),
        countMatches(attempts, conclusive.and(recovery)),
        countMatches(attempts, loss.and(recovery)),
        countMatches(attempts, attempt -> attempt.verdict() == Verdict.INVALID),
        countMatches(attempts, attempt -> attempt.verdict() == Verdict.INCONCLUSIVE),
        countMatches(attempts, AttemptSummary::isUnresolved),
        countMatches(attempts, AttemptSummary::isUncountedFault),
        attempts.stream()
            .filter(attempt -> !attempt.isReplaceable())
            .map(AttemptSummary::counts)
            .filter(Objects::nonNull)
            .reduce(Counts::add)
            .orElse(null));
  }

  public int countConclusive() {
    return failovers + recoveries;
  }

  public int countWithLoss() {
    return failoversWithLoss + recoveriesWithLoss;
  }

  static <T> int countMatches(List<T> elements, Predicate<T> condition) {
    return (int) elements.stream().filter(condition).count();
  }
}
