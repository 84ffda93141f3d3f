package org.lossmeter.rules.campaign;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.result.Answer;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileFinding;
import org.lossmeter.result.ProfileFinding.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;

/**
 * Answers whether zero loss can be promised for each profile under test.
 *
 * @param profiles all of the campaign's profiles, including controls and calibrations
 * @param targetBound the highest loss probability bound that a yes allows, for each fault
 * @param asyncSettingsDigests the settings that state async replication, for recordings without an
 *     observed one
 */
public record AnswerRules(
    List<ProfileSummary> profiles, double targetBound, Set<String> asyncSettingsDigests) {
  /** The findings that no further attempt can remove. */
  private static final Set<Kind> PERMANENT =
      Set.of(Kind.LOSS, Kind.UNRESOLVED_ATTEMPTS, Kind.CALIBRATION_FAILED);

  public AnswerRules(List<ProfileSummary> profiles, double targetBound) {
    this(profiles, targetBound, Set.of());
  }

  public Answer decideAnswer(ProfileSummary profile) {
    if (profile.listAttempts().stream().anyMatch(AttemptRules::hasMissingAck)) {
      return Answer.NO;
    }
    boolean proven =
        meetsBoundForEveryFault(profile)
            && meetsBoundByFailovers(profile)
            && hasObservedServers(profile)
            && canReachYes(profile)
            && !awaitsPendingTrial(profile)
            && profiles.stream().noneMatch(other -> isAwaitedControl(profile, other));
    return proven ? Answer.YES : Answer.NOT_YET;
  }

  public boolean meetsBoundForEveryFault(ProfileSummary profile) {
    return profile.rows().stream().allMatch(row -> meetsTarget(row.lossProbabilityBound()));
  }

  /**
   * Recoveries alone say nothing about a failover, so one fault must meet the bound without them.
   */
  public boolean meetsBoundByFailovers(ProfileSummary profile) {
    return profile.rows().stream().anyMatch(row -> meetsTarget(row.failoverLossProbabilityBound()));
  }

  /**
   * Returns the profile's own findings, those of the controls and calibrations that validate the
   * count, and those to any variant that may hold one of the profile's uncounted faults.
   */
  public List<ProfileFinding> listFindings(ProfileSummary profile) {
    return profiles.stream()
        .filter(
            other -> other.equals(profile) || !other.isUnderTest() || mayShareFault(profile, other))
        .flatMap(other -> other.findings().stream())
        .toList();
  }

  /** Returns whether further clean attempts can give a yes, which needs every server setting. */
  public boolean canReachYes(ProfileSummary profile) {
    return profile.isUnderTest()
        && !runsAsync(profile)
        && (profile.servers() == null || profile.servers().listUnknownSettings().isEmpty())
        && !hasPermanentFinding(listFindings(profile));
  }

  /** Returns the other variants whose findings rule out a yes for {@code profile}. */
  public List<ProfileSummary> listBlockingVariants(ProfileSummary profile) {
    return profiles.stream()
        .filter(other -> !other.equals(profile) && other.isUnderTest())
        .filter(other -> mayShareFault(profile, other) && hasPermanentFinding(other.findings()))
        .toList();
  }

  private static boolean hasPermanentFinding(List<ProfileFinding> findings) {
    return findings.stream().anyMatch(finding -> PERMANENT.contains(finding.kind()));
  }

  /**
   * A primary that waits for no replica can lose acks in any failover, whatever its rounds found.
   */
  public boolean runsAsync(ProfileSummary profile) {
    List<ObservedSetup> setups =
        profile.listAttempts().stream()
            .flatMap(attempt -> Stream.ofNullable(attempt.diagnosis().observedSetup()))
            .toList();
    return setups.isEmpty()
        ? profile.trials().stream()
            .anyMatch(trial -> asyncSettingsDigests.contains(trial.settingsDigest()))
        : setups.stream().anyMatch(setup -> setup.replication().waitCount() == 0);
  }

  /** Returns whether an unfinished attempt may have found what rules out a yes. */
  public boolean awaitsPendingTrial(ProfileSummary profile) {
    return profiles.stream()
        .filter(other -> other.name().equals(profile.name()) || !other.isUnderTest())
        .filter(other -> other.planIndex() == profile.planIndex() || sharesCampaign(profile, other))
        .flatMap(other -> other.trials().stream())
        .anyMatch(TrialSummary::pending);
  }

  private boolean meetsTarget(@Nullable Double bound) {
    return bound != null && bound <= targetBound;
  }

  private static boolean hasObservedServers(ProfileSummary profile) {
    return !profile.hasLegacyFormat() && profile.servers() != null;
  }

  /**
   * Returns whether {@code control}, a control or a calibration, must pass before {@code profile}
   * gets a yes. One that finished no trial has not passed, and affects the campaigns that planned
   * it.
   */
  private static boolean isAwaitedControl(ProfileSummary profile, ProfileSummary control) {
    return lacksExpectedLoss(control)
        && (sharesCampaign(profile, control)
            || control.listAttempts().stream().anyMatch(AttemptRules::isComplete));
  }

  private static boolean lacksExpectedLoss(ProfileSummary profile) {
    return profile.findings().stream()
        .map(ProfileFinding::kind)
        .anyMatch(Set.of(Kind.CONTROL_WITHOUT_LOSS, Kind.NOTHING_PLANTED)::contains);
  }

  private static boolean sharesCampaign(ProfileSummary profile, ProfileSummary other) {
    return !Collections.disjoint(
        TrialSummary.listCampaignIds(profile.trials()),
        TrialSummary.listCampaignIds(other.trials()));
  }

  /**
   * If the servers changed, a loss, unresolved round or uncounted fault may belong to either
   * variant.
   */
  private static boolean mayShareFault(ProfileSummary profile, ProfileSummary other) {
    if (other.planIndex() == profile.planIndex()
        && other.listAttempts().stream()
            .filter(
                attempt ->
                    AttemptRules.hasMissingAck(attempt) || AttemptRules.isUnresolved(attempt))
            .anyMatch(attempt -> AttemptRules.mayHaveUsedServers(attempt, profile.servers()))) {
      return true;
    }
    return other.name().equals(profile.name())
        && sharesCampaign(profile, other)
        && other.listAttempts().stream().anyMatch(AttemptRules::isUncountedFault);
  }
}
