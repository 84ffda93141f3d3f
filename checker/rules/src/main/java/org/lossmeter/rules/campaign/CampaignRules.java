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
import org.lossmeter.result.Objection;
import org.lossmeter.result.Objection.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.result.Verdict;

/** Decides a campaign's verdict from all its attempts, so that a rerun hides nothing. */
public final class CampaignRules {
  private CampaignRules() {}

  /** Zero loss needs a profile under test, and no objection to any profile. */
  public static Verdict decideVerdict(List<ProfileSummary> profiles) {
    return profiles.stream().anyMatch(ProfileSummary::isUnderTest)
        ? toVerdict(profiles.stream().flatMap(profile -> profile.objections().stream()).toList())
        : Verdict.INCONCLUSIVE;
  }

  /** Returns the verdict that {@code trial} permits, without the checks of whole profiles. */
  public static Verdict decideTrialVerdict(TrialSummary trial) {
    return toVerdict(checkTrials(List.of(trial)));
  }

  /** Returns the objections to the profile that consists of {@code trials}. */
  static List<Objection> checkProfile(List<TrialSummary> trials) {
    List<Objection> objections = checkTrials(trials);
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    Expectation expectation = trials.get(0).expectation();
    if (expectation == Expectation.LOSS
        && attempts.stream().noneMatch(CampaignRules::hasPlannedLoss)) {
      objections.add(new Objection(Kind.CONTROL_WITHOUT_LOSS, trials.size()));
    }
    if (expectation == Expectation.CALIBRATION
        && attempts.stream().noneMatch(CampaignRules::hasPlantedLoss)) {
      objections.add(new Objection(Kind.NOTHING_PLANTED, trials.size()));
    }
    return objections;
  }

  /** A control or a calibration is expected to lose writes, so a possible loss is no objection. */
  private static List<Objection> checkTrials(List<TrialSummary> trials) {
    CampaignTotals totals = RowRules.sumTrials(trials);
    boolean underTest = trials.get(0).expectation() == Expectation.ZERO_LOSS;
    int failedCount =
        Lists.countMatches(TrialSummary.listAttempts(trials), AttemptSummary::hasFailedCalibration);
    int unfinishedCount =
        Lists.countMatches(
            trials, trial -> trial.attempts().stream().noneMatch(AttemptRules::isComplete));
    return Stream.of(
            new Objection(Kind.LOSS, underTest ? totals.countWithLoss() : 0),
            new Objection(Kind.UNRESOLVED_ATTEMPTS, underTest ? totals.unresolvedAttempts() : 0),
            new Objection(Kind.UNCOVERED_WRITES, underTest ? totals.uncoveredRounds() : 0),
            new Objection(Kind.CALIBRATION_FAILED, failedCount),
            new Objection(Kind.NO_CONCLUSIVE_ATTEMPT, unfinishedCount))
        .filter(objection -> objection.count() > 0)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static boolean hasPlannedLoss(AttemptSummary attempt) {
    return attempt.verdict() == Verdict.LOSS && !AttemptRules.hasUnplannedLoss(attempt);
  }

  private static boolean hasPlantedLoss(AttemptSummary attempt) {
    return attempt.calibration() != null
        && attempt.calibration().status() != CalibrationOutcome.Status.NOTHING_PLANTED;
  }

  private static Verdict toVerdict(List<Objection> objections) {
    if (objections.stream().anyMatch(objection -> objection.kind() == Kind.LOSS)) {
      return Verdict.LOSS;
    }
    return objections.isEmpty() ? Verdict.ZERO_LOSS : Verdict.INCONCLUSIVE;
  }
}
