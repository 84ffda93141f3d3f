package org.lossmeter.rules.campaign;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which attempts are the same attempt, and which are samples of the same experiment. */
public final class Pooling {
  private record PlanKey(
      String profile, Expectation expectation, String buildVersion, String sharedSettings) {}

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
      Environment environment, List<TrialSummary> trials, List<TrialSummary> planned) {
    String getName() {
      return trials.get(0).profile();
    }
  }

  private record RowKey(String fault, String settingsDigest, boolean unplanned) {}

  private Pooling() {}

  /**
   * Merges copies of a trial so that each attempt counts once. An earlier copy of a campaign may
   * hold the invalid record of an attempt whose recording arrived later.
   */
  public static List<TrialSummary> mergeCopies(List<TrialSummary> trials) {
    Comparator<AttemptSummary> byEvidence =
        Comparator.comparing((AttemptSummary attempt) -> attempt.counts() != null)
            .thenComparing(AttemptSummary::hasMissingAck)
            .thenComparing(AttemptSummary::isUnresolved);
    List<TrialSummary> merged = new ArrayList<>();
    for (List<TrialSummary> copies :
        groupBy(trials, trial -> List.of(trial.campaignId(), trial.trialId())).values()) {
      Map<String, AttemptSummary> attemptsById = new LinkedHashMap<>();
      for (AttemptSummary attempt : TrialSummary.listAttempts(copies)) {
        String id = Objects.requireNonNullElse(attempt.attemptId(), attempt.directory());
        attemptsById.merge(id, attempt, BinaryOperator.maxBy(byEvidence));
      }
      merged.add(copies.get(0).withAttempts(List.copyOf(attemptsById.values())));
    }
    return merged;
  }

  /**
   * Groups {@code trials} in the order of each group's first trial.
   *
   * @param sharedSettings maps a settings digest to a value that is equal for settings that differ
   *     only in the fault
   */
  public static List<ProfileSummary> groupProfiles(
      List<TrialSummary> trials, Function<String, String> sharedSettings) {
    Function<TrialSummary, PlanKey> toPlan =
        trial ->
            new PlanKey(
                trial.profile(),
                trial.expectation(),
                trial.buildVersion(),
                sharedSettings.apply(trial.settingsDigest()));
    List<Variant> variants =
        groupBy(trials, toPlan).values().stream().flatMap(Pooling::splitByEnvironment).toList();
    List<ProfileSummary> profiles = new ArrayList<>();
    for (List<Variant> sameName : groupBy(variants, Variant::getName).values()) {
      for (int index = 0; index < sameName.size(); index++) {
        profiles.add(createProfile(sameName.get(index), sameName.size() == 1 ? null : index + 1));
      }
    }
    return profiles;
  }

  /** An attempt that observed nothing takes the environment of its trial, or else its campaign. */
  private static Stream<Variant> splitByEnvironment(List<TrialSummary> planned) {
    Map<Environment, List<TrialSummary>> groups = new LinkedHashMap<>();
    Environment planDefault =
        findEnvironment(planned)
            .orElse(new Environment(planned.get(0).buildVersion(), null, null, null));
    for (List<TrialSummary> campaign : groupBy(planned, TrialSummary::campaignId).values()) {
      Environment campaignDefault = findEnvironment(campaign).orElse(planDefault);
      for (TrialSummary trial : campaign) {
        Environment trialDefault = findEnvironment(List.of(trial)).orElse(campaignDefault);
        splitTrial(
            trial,
            trialDefault,
            attempt -> findEnvironment(trial, attempt).orElse(trialDefault),
            groups);
      }
    }
    return groups.entrySet().stream()
        .map(group -> new Variant(group.getKey(), group.getValue(), planned));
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
    return Optional.of(
        new Environment(
            attempt.buildVersion(),
            servers,
            unplannedSettings,
            unknown ? trial.campaignId() : null));
  }

  /** Every fault that the variant's campaigns planned has a row, even if it has no attempt. */
  private static ProfileSummary createProfile(Variant variant, @Nullable Integer number) {
    List<TrialSummary> trials = variant.trials();
    Set<String> campaignIds = listCampaignIds(trials);
    Map<RowKey, List<TrialSummary>> groups = new LinkedHashMap<>();
    variant.planned().stream()
        .filter(trial -> campaignIds.contains(trial.campaignId()))
        .forEach(trial -> groups.putIfAbsent(createRowKey(trial, false), new ArrayList<>()));
    for (TrialSummary trial : trials) {
      RowKey plannedKey = createRowKey(trial, false);
      splitTrial(
          trial, plannedKey, attempt -> createRowKey(trial, attempt.hasUnplannedLoss()), groups);
    }
    List<CampaignRow> rows = new ArrayList<>();
    groups.forEach((key, rowTrials) -> rows.add(createRow(variant, number, key, rowTrials)));
    return new ProfileSummary(
        variant.getName(),
        number,
        trials.get(0).expectation(),
        variant.environment().buildVersion(),
        variant.environment().servers(),
        trials,
        CampaignTotals.of(trials),
        rows,
        CampaignRules.checkProfile(trials));
  }

  private static RowKey createRowKey(TrialSummary trial, boolean unplanned) {
    return new RowKey(trial.fault(), trial.settingsDigest(), unplanned);
  }

  private static CampaignRow createRow(
      Variant variant, @Nullable Integer number, RowKey key, List<TrialSummary> trials) {
    CampaignTotals totals = CampaignTotals.of(trials);
    List<AttemptSummary> attempts = TrialSummary.listAttempts(trials);
    Set<Long> seeds =
        attempts.stream()
            .filter(attempt -> attempt.verdict().isConclusive())
            .map(attempt -> attempt.evidence().seed())
            .collect(Collectors.toSet());
    int unresolved = totals.unresolvedAttempts();
    return new CampaignRow(
        variant.getName(),
        number,
        key.fault(),
        variant.trials().get(0).expectation(),
        key.settingsDigest(),
        variant.environment().buildVersion(),
        key.unplanned(),
        totals,
        totals.counts() == null ? null : totals.counts().computeLossBounds(),
        attempts.stream()
            .map(AttemptSummary::worstWindow)
            .filter(Objects::nonNull)
            .min(WindowSummary.WORST_FIRST)
            .orElse(null),
        totals.countConclusive() == 0 || key.unplanned()
            ? null
            : ConfidenceBound.computeUpperBound(
                totals.countWithLoss() + unresolved, totals.countConclusive() + unresolved),
        totals.countConclusive() - seeds.size());
  }

  /** Adds {@code trial} to the group of each of its attempts, with only that group's attempts. */
  private static <K> void splitTrial(
      TrialSummary trial,
      K keyWithoutAttempts,
      Function<AttemptSummary, K> classifier,
      Map<K, List<TrialSummary>> groups) {
    Map<K, List<AttemptSummary>> parts =
        trial.attempts().isEmpty()
            ? Map.of(keyWithoutAttempts, List.of())
            : groupBy(trial.attempts(), classifier);
    parts.forEach(
        (key, part) ->
            groups.computeIfAbsent(key, absent -> new ArrayList<>()).add(trial.withAttempts(part)));
  }

  static Set<String> listCampaignIds(List<TrialSummary> trials) {
    return trials.stream().map(TrialSummary::campaignId).collect(Collectors.toSet());
  }

  private static <T, K> Map<K, List<T>> groupBy(List<T> elements, Function<T, K> classifier) {
    return elements.stream()
        .collect(Collectors.groupingBy(classifier, LinkedHashMap::new, Collectors.toList()));
  }
}
