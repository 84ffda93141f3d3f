package org.lossmeter.coordinator.status;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Numbers;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.coordinator.campaign.CampaignManifests;
import org.lossmeter.coordinator.campaign.CampaignTrial;
import org.lossmeter.process.BlockingTasks;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.ProfileAnswer;
import org.lossmeter.report.status.CampaignStatus.FindingKind;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.TrialSummary;

/**
 * Runs the hooks of one run of a campaign. It learns of findings from the manifest in the output
 * directory, on a thread of its own, so it shares no state with the scheduler.
 */
public final class CampaignAlerts {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final Path directory;
  private final @Nullable AlertHook findingHook;
  private final @Nullable AlertHook endHook;
  private final Consumer<String> log;
  private final CountDownLatch endLatch = new CountDownLatch(1);
  private CompletableFuture<Void> polling = CompletableFuture.allOf();

  /** Confined to the polling thread until {@code polling} completes. */
  private CampaignManifest.Severity reportedSeverity = CampaignManifest.Severity.NONE;

  public CampaignAlerts(
      Path directory,
      @Nullable AlertHook findingHook,
      @Nullable AlertHook endHook,
      Consumer<String> log) {
    this.directory = directory;
    this.findingHook = findingHook;
    this.endHook = endHook;
    this.log = log;
  }

  public void startPolling() {
    if (findingHook != null) {
      polling = CompletableFuture.runAsync(this::pollFindings, BlockingTasks.EXECUTOR);
    }
  }

  /**
   * Waits for the finding's hook, and then runs that of the end.
   *
   * @param result null if the run was refused or failed
   */
  public void reportEnd(int exitCode, @Nullable CampaignResult result) {
    endLatch.countDown();
    polling.exceptionally(failure -> null).join();
    if (result != null) {
      reportFinding();
    }
    if (endHook == null) {
      return;
    }
    Map<String, String> environment = createEnvironment("end");
    environment.put("LOSSMETER_EXIT_CODE", Integer.toString(exitCode));
    String summary = "The campaign in %s failed or was refused".formatted(directory);
    if (result != null) {
      String campaignId = result.campaigns().get(0).campaignId();
      environment.put("LOSSMETER_CAMPAIGN", campaignId);
      environment.put("LOSSMETER_VERDICT", result.verdict().getLabel());
      result.profiles().stream()
          .map(ProfileAnswer::answer)
          .max(Comparator.naturalOrder())
          .ifPresent(answer -> environment.put("LOSSMETER_ANSWER", answer.getLabel()));
      summary =
          "Campaign %s ended with %s".formatted(campaignId, result.verdict().getLabel())
              + result.profiles().stream()
                  .map(
                      profile ->
                          "; "
                              + Phrases.formatProfile(profile.name(), profile.variant())
                              + ": "
                              + profile.answer().getLabel())
                  .collect(Collectors.joining());
    }
    environment.put(
        "LOSSMETER_MESSAGE",
        Phrases.replaceUnprintable(summary + " (exit code " + exitCode + ")."));
    endHook.runHook(environment, log);
  }

  private void pollFindings() {
    try {
      while (!endLatch.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        reportFinding();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Reports the first finding, and the first loss if that finding was none. */
  private void reportFinding() {
    if (findingHook == null || reportedSeverity == CampaignManifest.Severity.MISSING_ACK) {
      return;
    }
    try {
      CampaignManifest manifest =
          JsonFiles.readIfExists(
                  directory.resolve(CampaignManifests.FILE_NAME), CampaignManifest.class)
              .orElse(null);
      if (manifest == null) {
        return;
      }
      CampaignManifest.Finding worst =
          manifest.findings().values().stream()
              .max(
                  Comparator.comparing(CampaignAlerts::rankFinding)
                      .thenComparingLong(CampaignManifest.Finding::lostCount))
              .filter(
                  finding ->
                      rankFinding(finding) == CampaignManifest.Severity.MISSING_ACK
                          || (reportedSeverity == CampaignManifest.Severity.NONE
                              && finding.severity() != reportedSeverity))
              .orElse(null);
      if (worst != null) {
        Map<String, String> environment = describeFinding(manifest.campaignId(), worst);
        reportedSeverity = rankFinding(worst);
        findingHook.runHook(environment, log);
      }
    } catch (IOException | RuntimeException unreadable) {
      // A rebuilt campaign has its manifest before its result, so the next poll tries again.
    }
  }

  /** A failed calibration is no loss, although it lacks its planted writes. */
  private static CampaignManifest.Severity rankFinding(CampaignManifest.Finding finding) {
    return finding.calibration() ? CampaignManifest.Severity.UNRESOLVED : finding.severity();
  }

  private Map<String, String> describeFinding(String campaignId, CampaignManifest.Finding finding)
      throws IOException {
    String firstId = CampaignTrial.parseFirstId(finding.trialId());
    TrialSummary trial =
        CampaignFiles.read(directory).trials().stream()
            .filter(other -> other.trialId().equals(firstId))
            .findFirst()
            .orElseThrow();
    FindingKind kind =
        Objects.requireNonNull(
            StatusReading.classifySeverity(finding.severity(), trial.expectation()));
    String profile = Phrases.replaceUnprintable(trial.profile());
    Map<String, String> environment = createEnvironment("finding");
    environment.put("LOSSMETER_CAMPAIGN", campaignId);
    environment.put("LOSSMETER_FINDING", kind.getLabel());
    environment.put("LOSSMETER_TRIAL", finding.trialId());
    environment.put("LOSSMETER_PROFILE", profile);
    environment.put("LOSSMETER_FAULT", trial.fault());
    environment.put("LOSSMETER_LOST_WRITES", Long.toString(finding.lostCount()));
    environment.put(
        "LOSSMETER_MESSAGE",
        "Campaign %s: profile %s %s under %s, in trial %s."
            .formatted(
                campaignId,
                profile,
                kind == FindingKind.LOSS && finding.lostCount() > 0
                    ? "lost " + Numbers.formatCount(finding.lostCount(), "acknowledged write")
                    : "has the finding " + kind.getLabel(),
                trial.fault(),
                finding.trialId()));
    return environment;
  }

  private Map<String, String> createEnvironment(String event) {
    return new HashMap<>(
        Map.of(
            "LOSSMETER_EVENT",
            event,
            "LOSSMETER_OUTPUT",
            directory.toAbsolutePath().normalize().toString()));
  }
}
