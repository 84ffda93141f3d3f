package org.lossmeter.rules.campaign;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.lossmeter.common.Lists;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.ProfileAssessment;
import org.lossmeter.result.ProfileFinding.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;

/**
 * Decides how many further trials each profile and fault of one campaign lacks for an answer. No
 * answer depends on it, because the bound holds whenever a campaign stops.
 *
 * <p>Further trials are assumed to be clean and of the planned length, so a shortfall never exceeds
 * what the answer needs, and all of its trials may run at once.
 */
public final class ShortfallRules {
  /** A row is abandoned after this many times the clean trials that meet the target. */
  private static final int MAX_TRIAL_FACTOR = 10;

  /** A row is abandoned after this many trials without a conclusive round. */
  private static final int MAX_EMPTY_TRIAL_COUNT = 3;

  /** Allows a control a fair chance to lose writes, however loose the target is. */
  private static final int MIN_CONTROL_TRIAL_LIMIT = 10;

  /** A control runs one more trial at once for each this many that have run. */
  private static final int CONTROL_GROWTH_DIVISOR = 4;

  private final CampaignInput input;
  private final List<ProfileAssessment> profiles;

  private ShortfallRules(CampaignInput input) {
    this.input = input;
    this.profiles = CampaignEvaluator.evaluateCampaign(input).profiles();
  }

  /**
   * Returns the positive shortfalls, each by the ID of the first trial of its profile and fault.
   * They include the trials of {@code input} that have yet to finish.
   */
  public static Map<String, Long> countLackingTrials(CampaignInput input) {
    return new ShortfallRules(input).countByFirstTrial();
  }

  private Map<String, Long> countByFirstTrial() {
    Map<List<String>, List<TrialSummary>> trialsByRow =
        Lists.groupBy(input.trials(), trial -> List.of(trial.profile(), trial.settingsDigest()));
    Map<String, Long> counts = new LinkedHashMap<>();
    for (ProfileAssessment assessment : profiles) {
      for (CampaignRow row : assessment.profile().rows()) {
        List<TrialSummary> trials =
            Objects.requireNonNull(trialsByRow.get(List.of(row.profile(), row.settingsDigest())));
        long count = row.unplannedDatabaseFault() ? 0 : countForRow(assessment, row, trials);
        if (count > 0) {
          counts.merge(trials.get(0).trialId(), count, Math::max);
        }
      }
    }
    return counts;
  }

  /** {@code trials} are those of the row in all variants of its profile. */
  private long countForRow(
      ProfileAssessment assessment, CampaignRow row, List<TrialSummary> trials) {
    ProfileSummary profile = assessment.profile();
    int startedCount = Lists.countMatches(trials, trial -> !trial.attempts().isEmpty());
    long fewestCount = countCleanTrials(profile, row, new RoundSample(List.of(), 0));
    long lackingCount;
    long limit;
    if (profile.isUnderTest()) {
      lackingCount = isUndecided(profile) ? countForBound(profile, row) : 0;
      // A profile that cannot get a yes is searched for a loss as long as one that can.
      limit = assessment.forecast() == null ? fewestCount : MAX_TRIAL_FACTOR * fewestCount;
    } else {
      lackingCount = isAwaited(profile, row) ? 1 + startedCount / CONTROL_GROWTH_DIVISOR : 0;
      limit = Math.max(MIN_CONTROL_TRIAL_LIMIT, fewestCount);
    }
    boolean empty =
        startedCount >= MAX_EMPTY_TRIAL_COUNT
            && trials.stream().filter(ShortfallRules::isExhaustedWithoutEvidence).count()
                == startedCount;
    return empty ? 0 : Math.min(lackingCount, limit - startedCount);
  }

  private static boolean isExhaustedWithoutEvidence(TrialSummary trial) {
    return !trial.pending()
        && !trial.attempts().isEmpty()
        && trial.attempts().stream()
            .allMatch(attempt -> attempt.evidence().rounds().conclusive() == 0);
  }

  private long countForBound(ProfileSummary profile, CampaignRow row) {
    // One fault must meet the target by failovers alone: the one that takes the fewest extra
    // trials.
    boolean countsFailovers =
        profile.rows().stream()
            .filter(other -> other.totals().failovers() > 0)
            .min(Comparator.comparingLong(other -> countExtraTrials(profile, other)))
            .filter(row::equals)
            .isPresent();
    return countCleanTrials(
        profile, row, countsFailovers ? sampleFailovers(profile, row) : sampleRounds(profile, row));
  }

  /** Expects the further trials of {@code row} to have as many recoveries as those so far. */
  private long countExtraTrials(ProfileSummary profile, CampaignRow row) {
    return Stream.of(sampleFailovers(profile, row), sampleRounds(profile, row))
        .map(
            sample ->
                ConfidenceBound.countTrialsNeeded(
                    sample, sample.cleanCounts(), input.targetBound(), profile.correlation()))
        .reduce((failoverCount, roundCount) -> failoverCount - roundCount)
        .orElseThrow();
  }

  private long countCleanTrials(ProfileSummary profile, CampaignRow row, RoundSample sample) {
    return ConfidenceBound.countTrialsNeeded(
        sample, List.of(parsePlan(row).roundCount()), input.targetBound(), profile.correlation());
  }

  /** Returns whether an undecided profile waits for a loss in {@code row} of {@code control}. */
  private boolean isAwaited(ProfileSummary control, CampaignRow row) {
    List<CampaignRow> undecidedRows =
        profiles.stream()
            .map(ProfileAssessment::profile)
            .filter(this::isUndecided)
            .flatMap(profile -> profile.rows().stream())
            .toList();
    if (control.hasFinding(Kind.CONTROL_WITHOUT_LOSS) || control.hasFinding(Kind.NOTHING_PLANTED)) {
      return !undecidedRows.isEmpty();
    }
    List<String> fault = parsePlan(row).faultIdentity();
    return control.expectation() == Expectation.LOSS
        && undecidedRows.stream()
            .filter(CampaignRow::lacksRequiredProof)
            .anyMatch(other -> parsePlan(other).faultIdentity().equals(fault));
  }

  /** A loss of any variant decides the profile. */
  private boolean isUndecided(ProfileSummary profile) {
    return profile.isUnderTest()
        && profiles.stream()
            .noneMatch(
                other ->
                    other.answer() == Answer.NO && other.profile().name().equals(profile.name()));
  }

  private static RoundSample sampleRounds(ProfileSummary profile, CampaignRow row) {
    return RowRules.sampleRounds(profile.listTrials(row), row.countAssumedLosses());
  }

  private static RoundSample sampleFailovers(ProfileSummary profile, CampaignRow row) {
    return RowRules.sampleFailovers(profile.listTrials(row), row.countAssumedLosses());
  }

  private TrialPlan parsePlan(CampaignRow row) {
    return TrialPlan.parseSettings(
        Objects.requireNonNull(input.settingsByDigest().get(row.settingsDigest())),
        input.presetFaults());
  }
}
