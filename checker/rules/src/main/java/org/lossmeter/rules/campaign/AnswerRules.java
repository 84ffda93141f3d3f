package org.lossmeter.rules.campaign;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers whether zero loss can be promised for each profile under test.
 *
 * @param profiles all of the campaign's profiles, including controls and calibrations
 * @param targetBound the highest loss probability bound that a yes allows, for each fault
 */
public record AnswerRules(List<ProfileSummary> profiles, double targetBound) {

  public Answer decideAnswer(ProfileSummary profile) {
    if (profile.listAttempts().stream().anyMatch(AttemptSummary::hasMissingAck)) {
      return Answer.NO;
    }
    boolean boundsMet =
        profile.rows().stream()
            .map(CampaignRow::lossProbabilityBound)
            .allMatch(bound -> bound != null && bound <= targetBound);
    return boundsMet && !profile.hasLegacyFormat() && listObjections(profile).isEmpty()
        ? Answer.YES
        : Answer.NOT_YET;
  }

  /**
   * Returns the profile's own objections, those to the controls and calibrations that validate the
   * count, and those to any variant that may hold one of the profile's uncounted faults.
   */
  public List<Objection> listObjections(ProfileSummary profile) {
    return profiles.stream()
        .filter(
            other -> other.equals(profile) || !other.isUnderTest() || mayShareFault(profile, other))
        .flatMap(other -> other.objections().stream())
        .toList();
  }

  /** Returns whether further attempts without loss can make the answer yes. */
  public boolean canReachYes(ProfileSummary profile) {
    return profile.isUnderTest()
        && listObjections(profile).stream().noneMatch(objection -> objection.kind().isPermanent());
  }

  /** Returns the further clean trials that {@code row} needs, or null if no number gives a yes. */
  public @Nullable Long countTrialsNeeded(ProfileSummary profile, CampaignRow row) {
    if (!canReachYes(profile)) {
      return null;
    }
    int cleanCount = profile.hasLegacyFormat() ? 0 : row.totals().countConclusive();
    return ConfidenceBound.countFailoversNeeded(0, cleanCount, targetBound);
  }

  /**
   * Returns how many more campaigns of the mean size so far hold the trials that each row needs.
   */
  public @Nullable Long countNightsNeeded(ProfileSummary profile) {
    int campaignCount = Pooling.listCampaignIds(profile.trials()).size();
    long nightCount = 0;
    for (CampaignRow row : profile.rows()) {
      Long trialCount = countTrialsNeeded(profile, row);
      if (trialCount == null) {
        return null;
      }
      int plannedCount = Math.max(1, row.totals().plannedTrials());
      nightCount =
          Math.max(nightCount, (trialCount * campaignCount + plannedCount - 1) / plannedCount);
    }
    return nightCount;
  }

  /** If the servers changed during a campaign, an uncounted attempt may have had either variant. */
  private static boolean mayShareFault(ProfileSummary profile, ProfileSummary other) {
    return other.name().equals(profile.name())
        && other.totals().uncountedFaults() > 0
        && !Collections.disjoint(
            Pooling.listCampaignIds(profile.trials()), Pooling.listCampaignIds(other.trials()));
  }
}
