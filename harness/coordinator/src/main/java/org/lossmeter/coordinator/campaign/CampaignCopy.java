package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.lossmeter.common.Lists;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;

/**
 * One of the directories that {@code report} pools, of which several may hold the same campaign.
 *
 * @param generation that of the coordinator that last wrote it; 0 if unknown
 * @param ended whether that coordinator published its final result
 */
public record CampaignCopy(Path directory, CampaignResult result, long generation, boolean ended) {
  public static CampaignCopy of(Path directory, CampaignResult result, boolean running)
      throws IOException {
    // The progress of a running campaign may be newer or older than its result.
    return CampaignProgress.readFrom(directory)
        .filter(progress -> !running)
        .map(
            progress ->
                new CampaignCopy(directory, result, progress.generation(), progress.ended()))
        .orElse(new CampaignCopy(directory, result, 0, /* ended= */ false));
  }

  /**
   * Returns the result, in which the trials that a later one of {@code copies} has ended are not
   * pending.
   */
  public CampaignResult resolvePendingTrials(List<CampaignCopy> copies) throws IOException {
    Map<String, List<TrialSummary>> laterTrials =
        Lists.groupBy(
            copies.stream()
                .filter(this::precedesCopy)
                .flatMap(copy -> copy.result.trials().stream())
                .filter(trial -> !trial.pending())
                .toList(),
            TrialSummary::trialId);
    if (laterTrials.isEmpty()) {
      return result;
    }
    List<AttemptKey> keys = new ArrayList<>();
    for (Path attemptDirectory : AttemptKey.listDirectories(directory)) {
      AttemptInfo.readFrom(attemptDirectory).map(AttemptKey::of).ifPresent(keys::add);
    }
    Map<String, List<AttemptKey>> keysByTrial = Lists.groupBy(keys, AttemptKey::trialId);
    List<TrialSummary> trials = new ArrayList<>();
    for (TrialSummary trial : result.trials()) {
      // Another resumed copy of the campaign may never have known these attempts.
      Set<String> uncountedIds = new HashSet<>();
      keysByTrial
          .getOrDefault(trial.trialId(), List.of())
          .forEach(key -> uncountedIds.add(key.attemptId()));
      trial.attempts().stream()
          .filter(attempt -> attempt.counts() != null)
          .forEach(attempt -> uncountedIds.remove(attempt.attemptId()));
      boolean resolved =
          laterTrials.getOrDefault(trial.trialId(), List.of()).stream()
              .anyMatch(
                  later ->
                      later.attempts().stream()
                          .map(AttemptSummary::attemptId)
                          .toList()
                          .containsAll(uncountedIds));
      trials.add(trial.withPending(trial.pending() && !resolved));
    }
    return CampaignResult.of(result.campaigns(), result.settings(), trials);
  }

  private boolean precedesCopy(CampaignCopy other) {
    return generation > 0
        && other.ended
        && other.generation >= generation
        && !other.directory.equals(directory)
        && other.result.campaigns().equals(result.campaigns());
  }
}
