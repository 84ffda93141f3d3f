package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.common.Lists;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;

/**
 * One of the directories that {@code report} pools, of which several may hold the same campaign.
 *
 * @param generation that of the coordinator that last wrote it; 0 if unknown
 * @param ended whether that coordinator published its final result
 * @param running whether a coordinator holds the lock of {@code directory}
 */
public record CampaignCopy(
    Path directory, CampaignResult result, long generation, boolean ended, boolean running) {
  public static CampaignCopy of(Path directory, CampaignResult result, boolean running)
      throws IOException {
    // The progress of a running campaign may be newer or older than its result.
    return CampaignProgress.readFrom(directory)
        .filter(progress -> !running)
        .map(
            progress ->
                new CampaignCopy(
                    directory, result, progress.generation(), progress.ended(), running))
        .orElse(new CampaignCopy(directory, result, 0, /* ended= */ false, running));
  }

  /**
   * Returns the result, in which the trials that a later one of {@code copies} has ended are not
   * pending.
   */
  public CampaignResult resolvePendingTrials(List<CampaignCopy> copies) throws IOException {
    Map<String, List<TrialSummary>> laterTrials =
        Lists.groupBy(
            copies.stream()
                .filter(this::mayPrecedeCopy)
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
    Map<String, List<TrialSummary>> publishedTrials =
        generation > 0
            ? Map.of()
            : Lists.groupBy(CampaignFiles.read(directory).trials(), TrialSummary::trialId);
    List<TrialSummary> trials = new ArrayList<>();
    for (TrialSummary trial : result.trials()) {
      List<AttemptKey> trialKeys = keysByTrial.getOrDefault(trial.trialId(), List.of());
      List<TrialSummary> published = publishedTrials.getOrDefault(trial.trialId(), List.of());
      boolean resolved =
          laterTrials.getOrDefault(trial.trialId(), List.of()).stream()
              .anyMatch(
                  later ->
                      generation > 0
                          ? listsUncountedAttempts(later, trial, trialKeys)
                          : countsUnpublishedAttempts(later, published, trialKeys));
      trials.add(trial.withPending(trial.pending() && !resolved));
    }
    return result.withTrials(trials);
  }

  /** Another resumed copy of the campaign may never have known the attempts of {@code keys}. */
  private static boolean listsUncountedAttempts(
      TrialSummary later, TrialSummary trial, List<AttemptKey> keys) {
    return excludeAttempts(excludeAttempts(keys, listCountedAttempts(trial)), later.attempts())
        .isEmpty();
  }

  /**
   * Format 3 has no generation, and its trials are pending only for attempts that {@code published}
   * omits. Counts for all of those prove that {@code other} is the later copy of the trial.
   */
  private static boolean countsUnpublishedAttempts(
      TrialSummary other, List<TrialSummary> published, List<AttemptKey> keys) {
    List<AttemptKey> unpublished = excludeAttempts(keys, TrialSummary.listAttempts(published));
    return published.stream().noneMatch(TrialSummary::pending)
        && !unpublished.isEmpty()
        && excludeAttempts(unpublished, listCountedAttempts(other)).isEmpty();
  }

  private static List<AttemptSummary> listCountedAttempts(TrialSummary trial) {
    return trial.attempts().stream().filter(attempt -> attempt.counts() != null).toList();
  }

  private static List<AttemptKey> excludeAttempts(
      List<AttemptKey> keys, List<AttemptSummary> attempts) {
    return keys.stream()
        .filter(
            key ->
                attempts.stream().noneMatch(attempt -> key.attemptId().equals(attempt.attemptId())))
        .toList();
  }

  private boolean mayPrecedeCopy(CampaignCopy other) {
    return !running
        && (generation == 0 || (other.ended && other.generation >= generation))
        && !other.directory.equals(directory)
        && TrialSummary.listCampaignIds(other.result.trials())
            .equals(TrialSummary.listCampaignIds(result.trials()));
  }
}
