package org.lossmeter.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.observation.CommitContract;
import org.lossmeter.recording.observation.CommitOverride;
import org.lossmeter.recording.observation.MissingInput;
import org.lossmeter.report.view.AnswerCard;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Timings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AnswerObstacle;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.Forecast;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.ServerSummary;

/**
 * Whether zero loss can be promised for one profile under test, and for what exactly.
 *
 * @param variant a number from 1 if several builds, settings or servers ran under {@code name}
 * @param obstacles every requirement of a yes that is not met; empty unless the answer is not yet
 * @param nightsNeeded further campaigns like these that reach the target bound; null unless the
 *     answer is not yet and further clean campaigns can change it. Likewise {@code trialsNeeded}
 * @param lossProbabilityBound the highest of the rows; null if one has none. Likewise {@code
 *     trialLossProbabilityBound}
 * @param tested the database, its failover manager and the settings that bear on durability
 * @param serverVersions as the servers reported them; likewise {@code serverSettings}
 * @param legacyFormat whether an attempt was imported from formats 1 to 7
 */
public record ProfileAnswer(
    String name,
    @Nullable Integer variant,
    Answer answer,
    List<AnswerObstacle> obstacles,
    @Nullable Long nightsNeeded,
    @Nullable Long trialsNeeded,
    String explanation,
    AnswerCard card,
    double correlation,
    @Nullable Double lossProbabilityBound,
    @Nullable Double trialLossProbabilityBound,
    int unresolvedRounds,
    String tested,
    List<String> serverVersions,
    Map<String, List<String>> serverSettings,
    List<CommitContract> commitContracts,
    List<CommitOverride> commitOverrides,
    List<MissingInput> missingInputs,
    String buildVersion,
    boolean legacyFormat,
    Timings timings,
    @Nullable ObservedSetup observedSetup) {

  static ProfileAnswer of(ProfileView view, List<CampaignChange> changes) {
    ProfileSummary profile = view.getProfile();
    ServerSummary servers = view.getServers();
    Forecast forecast = view.getAssessment().forecast();
    Answer answer = view.findAnswer().orElseThrow();
    return new ProfileAnswer(
        profile.name(),
        profile.variant(),
        answer,
        view.getAssessment().obstacles(),
        view.countCampaignsNeeded(),
        forecast == null || answer == Answer.YES ? null : forecast.sumRows().trialCount(),
        view.explainAnswer(),
        AnswerCard.of(view, changes),
        profile.correlation(),
        view.findHighestBound(CampaignRow::lossProbabilityBound).orElse(null),
        view.findHighestBound(CampaignRow::trialLossProbabilityBound).orElse(null),
        profile.totals().unresolvedRounds(),
        view.describeDatabase(),
        servers.versions(),
        servers.settings(),
        servers.commitContracts(),
        servers.commitOverrides(),
        servers.missingInputs(),
        profile.buildVersion(),
        profile.hasLegacyFormat(),
        view.computeTimings(),
        view.findObservedSetup());
  }
}
