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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.result.AttemptSummary;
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

  /** Groups {@code trials} in the order of each profile's first trial. */
  static List<Variant> groupVariants(List<TrialSummary> trials, Function<String, TrialPlan> plans) {
    List<Variant> variants = new ArrayList<>();
    for (List<TrialSummary> profile : Lists.groupBy(trials, TrialSummary::profile).values()) {
      List<Variant> sameName =
          Lists.groupBy(profile, trial -> List.of(trial.expectation(), trial.buildVersion()))
              .values()
              .stream()
              .flatMap(sameBuild -> splitBySettings(sameBuild, plans))
              .flatMap(Pooling::splitByEnvironment)
              .toList();
      for (int index = 0; index < sameName.size(); index++) {
        variants.add(sameName.get(index).withNumber(sameName.size() == 1 ? null : index + 1));
      }
    }
    return variants;
  }

  /**
   * Other settings can be resolved by fault, so all of a profile's settings in one campaign are one
   * group. Campaigns that have any of them in common share that group.
   */
  private static Stream<List<TrialSummary>> splitBySettings(
      List<TrialSummary> profile, Function<String, TrialPlan> plans) {
    Function<TrialSummary, String> toSettings =
        trial -> plans.apply(trial.settingsDigest()).settingsWithoutFault();
    Map<String, Set<String>> groups = new HashMap<>();
    for (List<TrialSummary> campaign : Lists.groupBy(profile, TrialSummary::campaignId).values()) {
      Set<String> group = new HashSet<>();
      campaign.stream()
          .map(toSettings)
          .forEach(settings -> group.addAll(groups.getOrDefault(settings, Set.of(settings))));
      group.forEach(settings -> groups.put(settings, group));
    }
    return Lists.groupBy(
        profile, trial -> Objects.requireNonNull(groups.get(toSettings.apply(trial))))
        .values()
        .stream();
  }

  /** An attempt that observed nothing takes the environment of its trial, or else its campaign. */
  private static Stream<Variant> splitByEnvironment(List<TrialSummary> planned) {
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
        .map(
            group ->
                new Variant(
                    /* number= */ null,
                    group.getKey().buildVersion(),
                    group.getKey().servers(),
                    group.getValue(),
                    planned));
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
}
