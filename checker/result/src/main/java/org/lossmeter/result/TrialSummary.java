package org.lossmeter.result;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.soabase.recordbuilder.core.RecordBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Lists;

/**
 * One planned trial and all its attempts, in the order in which they ran.
 *
 * @param settingsDigest identifies the trial's settings without its seed
 * @param buildVersion the build that planned the trial; each attempt states the build that ran it
 * @param pending whether an attempt may have found more than {@code attempts} shows, because the
 *     campaign is running or its coordinator was killed
 */
@RecordBuilder
public record TrialSummary(
    String campaignId,
    String trialId,
    String profile,
    String fault,
    Expectation expectation,
    String settingsDigest,
    String buildVersion,
    List<AttemptSummary> attempts,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pending)
    implements TrialSummaryBuilder.With {

  public TrialSummary {
    attempts = List.copyOf(attempts);
  }

  /** Creates a trial that is not pending. */
  public TrialSummary(
      String campaignId,
      String trialId,
      String profile,
      String fault,
      Expectation expectation,
      String settingsDigest,
      String buildVersion,
      List<AttemptSummary> attempts) {
    this(
        campaignId,
        trialId,
        profile,
        fault,
        expectation,
        settingsDigest,
        buildVersion,
        attempts,
        /* pending= */ false);
  }

  public static List<AttemptSummary> listAttempts(List<TrialSummary> trials) {
    return trials.stream().flatMap(trial -> trial.attempts.stream()).toList();
  }

  /** Adds this trial to the group of each of its attempts, with only that group's attempts. */
  public <K> void addToGroups(
      Map<K, List<TrialSummary>> groups,
      K keyWithoutAttempts,
      Function<AttemptSummary, K> classifier) {
    Map<K, List<AttemptSummary>> parts =
        attempts.isEmpty()
            ? Map.of(keyWithoutAttempts, List.of())
            : Lists.groupBy(attempts, classifier);
    parts.forEach(
        (key, part) ->
            groups.computeIfAbsent(key, absent -> new ArrayList<>()).add(withAttempts(part)));
  }

  public static @Nullable WindowSummary findWorstWindow(List<TrialSummary> trials) {
    return listAttempts(trials).stream()
        .map(AttemptSummary::worstWindow)
        .filter(Objects::nonNull)
        .min(WindowSummary.WORST_FIRST)
        .orElse(null);
  }

  /** Returns the {@code fault.count} of the attempts, or 1 if there is none. */
  public static int countRoundsPerTrial(List<TrialSummary> trials) {
    return listAttempts(trials).stream()
        .mapToInt(attempt -> attempt.evidence().describeOrigin().plannedRounds())
        .max()
        .orElse(1);
  }

  /** Returns the attempts with a conclusive round that have the seed of an earlier one. */
  public static int countRepeatedSeeds(List<TrialSummary> trials) {
    List<Long> seeds =
        listAttempts(trials).stream()
            .map(AttemptSummary::evidence)
            .filter(evidence -> evidence.rounds().conclusive() > 0)
            .map(AttemptEvidence::seed)
            .toList();
    return seeds.size() - Set.copyOf(seeds).size();
  }

  /**
   * Merges the copies of each trial. {@code selector} chooses between two copies of an attempt,
   * which only the first trial that lists it keeps. A trial is pending if any copy is, because the
   * others may never have known its unfinished attempt.
   */
  public static List<TrialSummary> mergeCopies(
      List<TrialSummary> trials, BinaryOperator<AttemptSummary> selector) {
    Map<String, AttemptSummary> unassigned = new HashMap<>();
    listAttempts(trials)
        .forEach(attempt -> unassigned.merge(getIdentifier(attempt), attempt, selector));
    List<TrialSummary> merged = new ArrayList<>();
    for (List<TrialSummary> copies :
        Lists.groupBy(trials, trial -> List.of(trial.campaignId(), trial.trialId())).values()) {
      List<AttemptSummary> attempts = new ArrayList<>();
      for (AttemptSummary copy : listAttempts(copies)) {
        Optional.ofNullable(unassigned.remove(getIdentifier(copy))).ifPresent(attempts::add);
      }
      boolean pending = copies.stream().anyMatch(TrialSummary::pending);
      merged.add(copies.get(0).withAttempts(attempts).withPending(pending));
    }
    return merged;
  }

  private static String getIdentifier(AttemptSummary attempt) {
    return Objects.requireNonNullElse(attempt.attemptId(), attempt.directory());
  }

  public static Set<String> listCampaignIds(List<TrialSummary> trials) {
    return trials.stream().map(TrialSummary::campaignId).collect(Collectors.toSet());
  }
}
