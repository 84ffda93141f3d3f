package org.lossmeter.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.Pooling;

/**
 * Collects campaigns for one report. A campaign may be added twice, or as both a partial and a
 * finished copy. Not thread-safe.
 */
public final class CampaignPool {
  private final Path baseDirectory;
  private final Map<String, JsonNode> settingsByDigest = new HashMap<>();
  private final List<TrialSummary> trials = new ArrayList<>();
  private final Set<CampaignInfo> campaigns =
      new TreeSet<>(
          Comparator.comparing((CampaignInfo campaign) -> Instant.parse(campaign.startedAt()))
              .thenComparing(CampaignInfo::campaignId));
  private boolean allTrialsPending;

  /** The pooled report refers to attempts by paths relative to {@code baseDirectory}. */
  public CampaignPool(Path baseDirectory) {
    this.baseDirectory = baseDirectory;
  }

  /** Adds the campaign that was read from {@code campaignDirectory}. */
  public void addCampaign(Path campaignDirectory, CampaignResult result) {
    campaigns.addAll(result.campaigns());
    settingsByDigest.putAll(result.settings());
    for (TrialSummary trial : result.trials()) {
      trials.add(
          trial.withAttempts(
              trial.attempts().stream()
                  .map(attempt -> rebaseAttempt(campaignDirectory, attempt))
                  .toList()));
    }
  }

  /**
   * Stands for a campaign whose trials are unknown: it may be the rebuild of any profile's loss.
   */
  public void markAllTrialsPending() {
    allTrialsPending = true;
  }

  public CampaignReport buildReport(double targetBound) {
    List<CampaignInfo> ordered = List.copyOf(campaigns);
    List<String> ids = ordered.stream().map(CampaignInfo::campaignId).toList();
    List<TrialSummary> merged =
        Pooling.mergeCopies(trials).stream()
            .map(trial -> allTrialsPending ? trial.withPending(true) : trial)
            .sorted(Comparator.comparingInt(trial -> ids.indexOf(trial.campaignId())))
            .toList();
    return new CampaignReport(
        CampaignResult.of(ordered, settingsByDigest, merged, targetBound), baseDirectory);
  }

  private AttemptSummary rebaseAttempt(Path campaignDirectory, AttemptSummary attempt) {
    return attempt.withDirectory(
        AttemptReader.relativizePath(
            baseDirectory, campaignDirectory.resolve(attempt.directory())));
  }
}
