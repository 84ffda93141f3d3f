package org.lossmeter.rules.campaign;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.CampaignScope;
import org.lossmeter.result.ProfileAssessment;
import org.lossmeter.result.ProfileFinding.Kind;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;

/**
 * Answers whether zero loss can be promised for each profile under test.
 *
 * @param profiles all of the pool's profiles, including controls and calibrations
 */
record AnswerRules(
    List<ProfileSummary> profiles,
    Function<String, TrialPlan> plans,
    CampaignScope scope,
    double targetBound) {

  ProfileAssessment assessProfile(ProfileSummary profile) {
    if (!profile.isUnderTest()) {
      return new ProfileAssessment(profile, null, List.of(), null);
    }
    if (profile.listAttempts().stream().anyMatch(AttemptRules::hasMissingAck)) {
      return new ProfileAssessment(profile, Answer.NO, List.of(), null);
    }
    List<AnswerObstacle> obstacles =
        Arrays.stream(AnswerObstacle.values())
            .filter(obstacle -> hasObstacle(profile, obstacle))
            .toList();
    boolean reachable =
        obstacles.stream()
            .allMatch(obstacle -> obstacle.getRemedy() == AnswerObstacle.Remedy.MORE_EVIDENCE);
    return new ProfileAssessment(
        profile,
        obstacles.isEmpty() ? Answer.YES : Answer.NOT_YET,
        obstacles,
        reachable ? new ForecastRules(profile, plans, targetBound).createForecast() : null);
  }

  private boolean hasObstacle(ProfileSummary profile, AnswerObstacle obstacle) {
    ServerSummary servers = profile.servers();
    List<CampaignRow> rows = profile.rows();
    return switch (obstacle) {
      case ASYNC_REPLICATION -> profile.hasFinding(Kind.ASYNC_REPLICATION);
      case COMMIT_OVERRIDE -> profile.hasFinding(Kind.COMMIT_OVERRIDE);
      case UNRESOLVED_ROUNDS -> profile.hasFinding(Kind.UNRESOLVED_ATTEMPTS);
      case MATCHING_FINDING -> profile.hasFinding(Kind.MATCHING_FINDING);
      case CALIBRATION_FAILED ->
          profiles.stream().anyMatch(other -> other.hasFinding(Kind.CALIBRATION_FAILED));
      case LEGACY_FORMAT -> profile.hasLegacyFormat();
      case UNKNOWN_SETTINGS -> servers != null && !servers.listUnknownSettings().isEmpty();
      case MISSING_INPUTS -> servers != null && !servers.missingInputs().isEmpty();
      case SERVERS_NOT_OBSERVED -> servers == null;
      case UNSEALED_CAMPAIGNS ->
          !scope.unsealedIds().isEmpty()
              || profiles.stream()
                  .flatMap(other -> other.trials().stream())
                  .anyMatch(TrialSummary::pending);
      case MISSING_CAMPAIGNS -> !scope.missingIds().isEmpty();
      case CONTROL_NOT_PASSED ->
          profiles.stream().anyMatch(other -> isAwaitedControl(profile, other));
      case UNPROVEN_FAULTS -> rows.stream().anyMatch(CampaignRow::lacksRequiredProof);
      case BOUND_ABOVE_TARGET ->
          !rows.stream().allMatch(row -> meetsTarget(row.lossProbabilityBound()));
      // Recoveries alone say nothing about a failover.
      case TOO_FEW_FAILOVERS ->
          rows.stream().noneMatch(row -> meetsTarget(row.failoverLossProbabilityBound()));
    };
  }

  private boolean meetsTarget(@Nullable Double bound) {
    return bound != null && bound <= targetBound;
  }

  /**
   * Returns whether {@code control}, a control or a calibration, must pass before {@code profile}
   * gets a yes. One that finished no trial has not passed, and affects the campaigns that planned
   * it.
   */
  private static boolean isAwaitedControl(ProfileSummary profile, ProfileSummary control) {
    return (control.hasFinding(Kind.CONTROL_WITHOUT_LOSS)
            || control.hasFinding(Kind.NOTHING_PLANTED))
        && (sharesCampaign(profile, control)
            || control.trials().stream()
                .anyMatch(trial -> AttemptChain.hasCompleteChain(trial.attempts())));
  }

  private static boolean sharesCampaign(ProfileSummary profile, ProfileSummary other) {
    return !Collections.disjoint(
        TrialSummary.listCampaignIds(profile.trials()),
        TrialSummary.listCampaignIds(other.trials()));
  }
}
