package org.lossmeter.rules.campaign;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.lossmeter.result.Answer;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Objection;
import org.lossmeter.result.Objection.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.TrialSummary;

/**
 * Answers whether zero loss can be promised for each profile under test.
 *
 * @param profiles all of the campaign's profiles, including controls and calibrations
 * @param targetBound the highest loss probability bound that a yes allows, for each fault
 */
public record AnswerRules(List<ProfileSummary> profiles, double targetBound) {
  /** The objections that no further attempt can remove. */
  private static final Set<Kind> PERMANENT =
      Set.of(Kind.LOSS, Kind.UNRESOLVED_ATTEMPTS, Kind.CALIBRATION_FAILED);

  public Answer decideAnswer(ProfileSummary profile) {
    if (profile.listAttempts().stream().anyMatch(AttemptRules::hasMissingAck)) {
      return Answer.NO;
    }
    boolean boundsMet =
        profile.rows().stream()
            .map(CampaignRow::lossProbabilityBound)
            .allMatch(bound -> bound != null && bound <= targetBound);
    boolean observed = !profile.hasLegacyFormat() && profile.servers() != null;
    boolean proven =
        boundsMet && observed && canReachYes(profile) && listObjections(profile).isEmpty();
    return proven ? Answer.YES : Answer.NOT_YET;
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

  /** Returns whether further clean attempts can give a yes, which needs every server setting. */
  public boolean canReachYes(ProfileSummary profile) {
    return profile.isUnderTest()
        && (profile.servers() == null || profile.servers().listUnknownSettings().isEmpty())
        && listObjections(profile).stream()
            .noneMatch(objection -> PERMANENT.contains(objection.kind()));
  }

  /** If the servers changed during a campaign, an uncounted attempt may have had either variant. */
  private static boolean mayShareFault(ProfileSummary profile, ProfileSummary other) {
    return other.name().equals(profile.name())
        && other.totals().uncountedFaults() > 0
        && !Collections.disjoint(
            TrialSummary.listCampaignIds(profile.trials()),
            TrialSummary.listCampaignIds(other.trials()));
  }
}
