package org.lossmeter.report;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.lossmeter.report.view.ProfileView;
import org.lossmeter.report.view.Timings;
import org.lossmeter.result.Answer;
import org.lossmeter.result.ObservedSetup;
import org.lossmeter.result.ProfileSummary;

/**
 * Whether zero loss can be promised for one profile under test, and for what exactly.
 *
 * @param variant a number from 1 if several builds, settings or servers ran under {@code name}
 * @param nightsNeeded further campaigns like these that reach the target bound; null unless the
 *     answer is not yet and further clean campaigns can change it
 * @param tested the database, its failover manager and the settings that bear on durability
 * @param serverVersions as the servers reported them; likewise {@code serverSettings}
 * @param legacyFormat whether an attempt was imported from formats 1 to 7
 */
public record ProfileAnswer(
    String name,
    @Nullable Integer variant,
    Answer answer,
    @Nullable Long nightsNeeded,
    String explanation,
    String tested,
    List<String> serverVersions,
    Map<String, List<String>> serverSettings,
    String buildVersion,
    boolean legacyFormat,
    Timings timings,
    @Nullable ObservedSetup observedSetup) {

  static ProfileAnswer of(ProfileView view) {
    ProfileSummary profile = view.getProfile();
    return new ProfileAnswer(
        profile.name(),
        profile.variant(),
        view.findAnswer().orElseThrow(),
        view.countNightsNeeded(),
        view.explainAnswer(),
        view.describeDatabase(),
        view.getServers().versions(),
        view.getServers().settings(),
        profile.buildVersion(),
        profile.hasLegacyFormat(),
        view.computeTimings(),
        view.findObservedSetup());
  }
}
