package org.lossmeter.report.view;

import static org.lossmeter.common.Numbers.formatCount;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Forecast;
import org.lossmeter.result.ProfileAssessment;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.rules.campaign.AttemptRules;

/** Words what stands between one profile and a yes. */
public record ObstacleText(ProfileView view) {
  /** Omits what further trials would remove, if no further evidence can give a yes. */
  String describeObstacles() {
    ProfileAssessment assessment = view.getAssessment();
    Forecast forecast = assessment.forecast();
    return Phrases.joinSentences(
        assessment.obstacles().stream()
            .filter(
                obstacle ->
                    forecast != null
                        || obstacle.getRemedy() != AnswerObstacle.Remedy.MORE_EVIDENCE
                        || obstacle == AnswerObstacle.UNSEALED_CAMPAIGNS
                        || obstacle == AnswerObstacle.MISSING_CAMPAIGNS)
            .map(this::describeObstacle)
            .distinct()
            .toArray(String[]::new));
  }

  private String describeObstacle(AnswerObstacle obstacle) {
    return switch (obstacle) {
      case ASYNC_REPLICATION -> "Its primary waits for no replica, which rules out a yes.";
      case COMMIT_OVERRIDE -> "A yes is ruled out, because " + describeOverrides() + ".";
      case UNRESOLVED_ROUNDS, CALIBRATION_FAILED ->
          "The findings rule out a yes, and further nights do not change that: %s."
              .formatted(describeFindings());
      case MATCHING_FINDING ->
          "A yes is ruled out, because %s. If you have since repaired the servers in a way that their settings do not show, delete the earlier nights' manifests, and omit those nights from the report."
              .formatted(describeBlockers());
      case LEGACY_FORMAT -> "Recordings of formats 1 to 7 never support a yes; run new trials.";
      case UNKNOWN_SETTINGS ->
          "The servers did not report "
              + String.join(", ", view.getServers().listUnknownSettings())
              + ", and a yes requires every setting to be known.";
      case MISSING_INPUTS -> describeMissingInputs();
      case SERVERS_NOT_OBSERVED -> "No attempt has observed its servers.";
      case UNSEALED_CAMPAIGNS ->
          "A yes needs the seal of %s, because an unfinished attempt may have found a loss; wait for a running campaign, or continue a stopped one with --resume and the build that ran it."
                  .formatted(String.join(", ", view.getScope().unsealedIds()))
              + (view.listPendingTrials().isEmpty()
                  ? ""
                  : " " + StringUtils.capitalize(view.describePendingTrials()) + ".");
      case MISSING_CAMPAIGNS ->
          "The report lacks campaign %s, which may have found a loss; add it to the report, or name it in --exclude."
              .formatted(String.join(", ", view.getScope().missingIds()));
      case CONTROL_NOT_PASSED -> "A control or calibration has not passed; see the findings.";
      case UNPROVEN_FAULTS ->
          "No profile has shown that %s can lose writes on this type of database; add a control (expect: loss) that does, or list the fault in accept_unproven."
              .formatted(String.join(", ", view.listFaults(CampaignRow::lacksRequiredProof)));
      case BOUND_ABOVE_TARGET, TOO_FEW_FAILOVERS -> describeForecast();
    };
  }

  /** Returns a clause. */
  public String describeOverrides() {
    boolean hasUnknownValue =
        view.getServers().commitOverrides().stream()
            .anyMatch(override -> override.value().equals(ServerSummary.UNKNOWN_VALUE));
    String verb = hasUnknownValue ? "may be" : "is";
    return view.getServers().commitOverrides().stream()
        .map(
            override ->
                "%s commits with %s = %s"
                    .formatted(override.scope(), override.name(), override.value()))
        .collect(
            Collectors.joining(
                ", and ", "", ", which " + verb + " weaker than what the load tests"));
  }

  /** Returns a clause. */
  public String describeBlockers() {
    ProfileSummary profile = view.getProfile();
    return Stream.of(
            profile.blockingProfiles().stream()
                .map(
                    other ->
                        "a loss or unresolved round of profile %s may have hit the same system"
                            .formatted(Phrases.formatProfile(other.name(), other.variant()))),
            profile.blockingLosses().stream()
                .map(
                    loss ->
                        "campaign %s, which this report omits, %s with these settings"
                            .formatted(
                                loss.campaignId(),
                                loss.lostCount() == 0
                                    ? "kept acknowledged writes only in a log"
                                    : "lost "
                                        + formatCount(loss.lostCount(), "acknowledged write"))),
            profile.matchingUnresolved().stream()
                .filter(finding -> !finding.excluded())
                .map(
                    finding ->
                        "campaign %s, which this report omits%s %s"
                            .formatted(
                                finding.campaignId(),
                                finding.loss()
                                    ? ", lost acknowledged writes"
                                    : " and --exclude does not name, had an unresolved round",
                                finding.fingerprint() == null
                                    ? "with settings that it did not record"
                                    : "with these settings"))
                .distinct())
        .flatMap(Function.identity())
        .collect(Collectors.joining(", and "));
  }

  private String describeFindings() {
    return Phrases.joinNames(
        Stream.concat(
                view.getProfile().listAttempts().stream()
                    .filter(AttemptRules::isUnresolved)
                    .map(
                        attempt ->
                            "%s is unresolved (%s)"
                                .formatted(
                                    attempt.directory(),
                                    Phrases.describeUnresolvedReasons(attempt.reasons()))),
                view.listPoolAttempts().stream()
                    .filter(AttemptSummary::hasFailedCalibration)
                    .map(attempt -> "the calibration failed in " + attempt.directory()))
            .toList());
  }

  private String describeMissingInputs() {
    return view.getServers().missingInputs().stream()
        .map(MissingInput::formatRequirement)
        .collect(Collectors.joining(" "));
  }

  private String describeForecast() {
    Long campaignCount = view.countCampaignsNeeded();
    if (campaignCount == null) {
      List<String> faults = view.listFaults(row -> row.totals().countConclusive() == 0);
      return faults.isEmpty()
          ? "A yes needs failovers, and every conclusive round was a recovery."
          : "A bound or forecast needs a conclusive round of " + String.join(", ", faults) + ".";
    }
    Forecast.Row need = view.findForecast().orElseThrow().sumRows();
    return "A yes needs at most %s, which takes %s%s%s, or %s of this campaign%s."
        .formatted(
            Phrases.formatPercent(view.getTargetBound()),
            formatCount(need.roundCount() - need.recoveryCount(), "more clean failover"),
            need.recoveryCount() == 0
                ? ""
                : " and " + Phrases.describeSamples(0, need.recoveryCount()),
            need.trialCount() == need.roundCount()
                ? ""
                : " in " + formatCount(need.trialCount(), "trial"),
            formatCount(campaignCount, "more night"),
            view.getProfile().rows().stream().anyMatch(row -> row.repeatedSeeds() > 0)
                ? " with new seeds"
                : "");
  }
}
