package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CalibrationOutcome;
import org.lossmeter.result.CampaignTotals;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ProfileFinding;
import org.lossmeter.result.ProfileFinding.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;

/** Decides a campaign's verdict from all its attempts, so that a rerun hides nothing. */
public final class CampaignRules {
  private CampaignRules() {}

  /** Zero loss needs a profile under test, and no finding to any profile. */
  static Verdict decideVerdict(List<ProfileSummary> profiles) {
    return profiles.stream().anyMatch(ProfileSummary::isUnderTest)
        ? toVerdict(profiles.stream().flatMap(profile -> profile.findings().stream()).toList())
        : Verdict.INCONCLUSIVE;
  }

  /** Returns the verdict that {@code trial} permits, without the checks of whole profiles. */
  public static Verdict decideTrialVerdict(TrialSummary trial) {
    return toVerdict(checkTrials(List.of(trial)));
  }

  /** Returns the findings of the profile that consists of {@code trials}. */
  static List<ProfileFinding> checkProfile(List<TrialSummary> trials) {
    List<ProfileFinding> findings = checkTrials(trials);
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    Expectation expectation = trials.get(0).expectation();
    if (expectation == Expectation.LOSS
        && attempts.stream().noneMatch(CampaignRules::hasPlannedLoss)) {
      findings.add(new ProfileFinding(Kind.CONTROL_WITHOUT_LOSS, trials.size()));
    }
    if (expectation == Expectation.CALIBRATION
        && attempts.stream().noneMatch(CampaignRules::hasPlantedLoss)) {
      findings.add(new ProfileFinding(Kind.NOTHING_PLANTED, trials.size()));
    }
    return findings;
  }

  /** A control or a calibration is expected to lose writes, so a possible loss is no finding. */
  private static List<ProfileFinding> checkTrials(List<TrialSummary> trials) {
    CampaignTotals totals = RowRules.sumTrials(trials);
    boolean underTest = trials.get(0).expectation() == Expectation.ZERO_LOSS;
    int failedCount =
        Lists.countMatches(TrialSummary.listAttempts(trials), AttemptSummary::hasFailedCalibration);
    int unfinishedCount =
        Lists.countMatches(
            trials,
            trial ->
                trial.pending()
                    || !AttemptChain.completesTrial(trial.attempts(), trial.expectation()));
    return Stream.of(
            new ProfileFinding(Kind.LOSS, underTest ? totals.countWithLoss() : 0),
            new ProfileFinding(
                Kind.UNRESOLVED_ATTEMPTS, underTest ? totals.unresolvedAttempts() : 0),
            new ProfileFinding(Kind.UNCOVERED_WRITES, underTest ? totals.uncoveredRounds() : 0),
            new ProfileFinding(Kind.CALIBRATION_FAILED, failedCount),
            new ProfileFinding(Kind.NO_CONCLUSIVE_ATTEMPT, unfinishedCount))
        .filter(finding -> finding.count() > 0)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean hasPlannedLoss(AttemptSummary attempt) {
    return AttemptRules.hasJudgedRounds(attempt)
        && AttemptChain.hasLoss(attempt)
        && !AttemptRules.hasUnplannedLoss(attempt);
  }

  private static boolean hasPlantedLoss(AttemptSummary attempt) {
    return attempt.calibration() != null
        && attempt.calibration().status() != CalibrationOutcome.Status.NOTHING_PLANTED;
  }

  private static Verdict toVerdict(List<ProfileFinding> findings) {
    if (findings.stream().anyMatch(finding -> finding.kind() == Kind.LOSS)) {
      return Verdict.LOSS;
    }
    return findings.isEmpty() ? Verdict.ZERO_LOSS : Verdict.INCONCLUSIVE;
  }
}
