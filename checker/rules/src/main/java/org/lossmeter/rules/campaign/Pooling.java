package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignRow;
import org.lossmeter.result.ProfileSummary;
import org.lossmeter.result.RowKey;
import org.lossmeter.result.ServerSummary;
import org.lossmeter.result.TrialSummary;

/** Decides which attempts are the same attempt, and which are samples of the same experiment. */
public final class Pooling {

  /**
   * {@code unplannedSettings} is the attempt's digest if it differs from its trial's. {@code
   * campaignId} is set if a server setting is unknown, and so may differ in another campaign.
   */
  private record Environment(
      String buildVersion,
      @Nullable ServerSummary servers,
      @Nullable String unplannedSettings,
      @Nullable String campaignId) {}

  /** {@code planned} also holds the trials that ran in the plan's other environments. */
  private record Variant(
      Environment environment,
      List<TrialSummary> trials,
      List<TrialSummary> planned,
      int planIndex) {}

  private Pooling() {}

  /**
   * Merges copies of a trial so that each attempt counts once. An earlier copy of a campaign may
   * hold the invalid record of an attempt whose recording or findings arrived later.
   */
  public static List<TrialSummary> mergeCopies(List<TrialSummary> trials) {
    Comparator<AttemptSummary> byEvidence =
        Comparator.comparing((AttemptSummary attempt) -> attempt.counts() != null)
            .thenComparing(AttemptRules::hasMissingAck)
            .thenComparingLong(
                attempt -> LossBounds.ZERO.add(attempt.evidence().roundLoss()).lower())
            .thenComparingInt(AttemptRules::countUnresolvedRounds)
            .thenComparingInt(attempt -> attempt.evidence().rounds().uncovered())
            .thenComparing(attempt -> attempt.recordingDigest() != null);
    return TrialSummary.mergeCopies(trials, BinaryOperator.maxBy(byEvidence));
  }

  /** Groups {@code trials} whose settings are all stated, and none observed. */
  public static List<ProfileSummary> groupProfiles(
      List<TrialSummary> trials, Function<String, String> sharedSettings) {
    return groupProfiles(trials, sharedSettings, sharedSettings.andThen(List::of));
  }

  /**
   * Groups {@code trials} in the order of each group's first trial.
   *
   * @param sharedSettings maps a settings digest to a value that is equal for settings that differ
   *     only in the fault
   * @param statedSettings maps it to at least one value, of which settings also share one if they
   *     differ in what was observed on the servers. Such settings form variants of one plan
   */
  public static List<ProfileSummary> groupProfiles(
      List<TrialSummary> trials,
      Function<String, String> sharedSettings,
      Function<String, List<String>> statedSettings) {
    List<List<TrialSummary>> plans =
        Lists.groupBy(
                trials,
                trial -> List.of(trial.profile(), trial.expectation(), trial.buildVersion()))
            .values()
            .stream()
            .flatMap(profile -> splitByPlan(profile, statedSettings))
            .toList();
    List<Variant> variants =
        IntStream.range(0, plans.size())
            .boxed()
            .flatMap(
                planIndex ->
                    splitByPlan(plans.get(planIndex), sharedSettings.andThen(List::of))
                        .flatMap(planned -> splitByEnvironment(planned, planIndex)))
            .toList();
    List<ProfileSummary> profiles = new ArrayList<>();
    for (List<Variant> sameName :
        Lists.groupBy(variants, variant -> variant.trials().get(0).profile()).values()) {
      for (int index = 0; index < sameName.size(); index++) {
        Variant variant = sameName.get(index);
        profiles.add(
            createProfile(
                variant, plans.get(variant.planIndex()), sameName.size() == 1 ? null : index + 1));
      }
    }
    return profiles;
  }

  /**
   * Other settings can be resolved by fault, so all of a profile's settings in one campaign are one
   * plan. Campaigns that have any of them in common share that plan.
   */
  private static Stream<List<TrialSummary>> splitByPlan(
      List<TrialSummary> profile, Function<String, List<String>> sharedSettings) {
    Function<TrialSummary, List<String>> toSettings =
        sharedSettings.compose(TrialSummary::settingsDigest);
    Map<String, Set<String>> plans = new HashMap<>();
    for (List<TrialSummary> campaign : Lists.groupBy(profile, TrialSummary::campaignId).values()) {
      Set<String> plan = new HashSet<>();
      campaign.stream()
          .map(toSettings)
          .flatMap(List::stream)
          .forEach(settings -> plan.addAll(plans.getOrDefault(settings, Set.of(settings))));
      plan.forEach(settings -> plans.put(settings, plan));
    }
    return Lists.groupBy(
        profile, trial -> Objects.requireNonNull(plans.get(toSettings.apply(trial).get(0))))
        .values()
        .stream();
  }

  /** An attempt that observed nothing takes the environment of its trial, or else its campaign. */
  private static Stream<Variant> splitByEnvironment(List<TrialSummary> planned, int planIndex) {
    Map<Environment, List<TrialSummary>> groups = new LinkedHashMap<>();
    Environment planDefault =
        findEnvironment(planned)
            .orElse(new Environment(planned.get(0).buildVersion(), null, null, null));
    for (List<TrialSummary> campaign : Lists.groupBy(planned, TrialSummary::campaignId).values()) {
      Environment campaignDefault = findEnvironment(campaign).orElse(planDefault);
      for (TrialSummary trial : campaign) {
        Environment trialDefault = findEnvironment(List.of(trial)).orElse(campaignDefault);
        trial.addToGroups(
            groups, trialDefault, attempt -> findEnvironment(trial, attempt).orElse(trialDefault));
      }
    }
    return groups.entrySet().stream()
        .map(group -> new Variant(group.getKey(), group.getValue(), planned, planIndex));
  }

  private static Optional<Environment> findEnvironment(List<TrialSummary> trials) {
    return trials.stream()
        .flatMap(trial -> trial.attempts().stream().map(attempt -> findEnvironment(trial, attempt)))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<Environment> findEnvironment(TrialSummary trial, AttemptSummary attempt) {
    ServerSummary servers = attempt.evidence().servers();
    if (attempt.buildVersion() == null || (servers == null && !attempt.verdict().isConclusive())) {
      return Optional.empty();
    }
    String digest = attempt.settingsDigest();
    String unplannedSettings = trial.settingsDigest().equals(digest) ? null : digest;
    boolean unknown = servers != null && !servers.listUnknownSettings().isEmpty();
    String campaignId = unknown ? trial.campaignId() : null;
    return Optional.of(
        new Environment(attempt.buildVersion(), servers, unplannedSettings, campaignId));
  }

  /**
   * Returns the other variants' attempts whose uncovered rounds may belong to {@code key}. Other
   * observed settings resolve a fault to other steps, so those trials match by the fault's type.
   */
  private static List<AttemptSummary> listSharedAttempts(
      Variant variant, List<TrialSummary> plan, RowKey key) {
    Set<String> plannedDigests =
        variant.planned().stream().map(TrialSummary::settingsDigest).collect(Collectors.toSet());
    List<AttemptSummary> shared =
        plan.stream()
            .filter(
                trial ->
                    plannedDigests.contains(trial.settingsDigest())
                        ? trial.settingsDigest().equals(key.settingsDigest())
                        : trial.fault().equals(key.fault()))
            .flatMap(trial -> trial.attempts().stream())
            .filter(attempt -> attempt.evidence().rounds().uncovered() > 0)
            .filter(
                attempt ->
                    AttemptRules.mayHaveUsedServers(attempt, variant.environment().servers()))
            .toList();
    List<AttemptSummary> own = TrialSummary.listAttempts(variant.trials());
    return shared.stream().filter(attempt -> !own.contains(attempt)).toList();
  }

  /** Every fault that the variant's campaigns planned has a row, even if it has no attempt. */
  private static ProfileSummary createProfile(
      Variant variant, List<TrialSummary> plan, @Nullable Integer number) {
    List<TrialSummary> trials = variant.trials();
    Set<String> campaignIds = TrialSummary.listCampaignIds(trials);
    Map<RowKey, List<TrialSummary>> groups = new LinkedHashMap<>();
    String build = variant.environment().buildVersion();
    variant.planned().stream()
        .filter(trial -> campaignIds.contains(trial.campaignId()))
        .forEach(trial -> groups.putIfAbsent(RowKey.of(trial, number, build), new ArrayList<>()));
    for (TrialSummary trial : trials) {
      RowKey key = RowKey.of(trial, number, build);
      RowPartRules.splitAttempts(trial)
          .addToGroups(
              groups, key, attempt -> key.withUnplanned(AttemptRules.hasUnplannedLoss(attempt)));
    }
    List<CampaignRow> rows = new ArrayList<>();
    groups.forEach(
        (key, group) ->
            rows.add(RowRules.createRow(key, group, listSharedAttempts(variant, plan, key))));
    ServerSummary servers = variant.environment().servers();
    return ProfileSummary.of(
        rows,
        variant.planIndex(),
        servers,
        trials,
        RowRules.sumTrials(trials),
        CampaignRules.checkProfile(trials));
  }
}
