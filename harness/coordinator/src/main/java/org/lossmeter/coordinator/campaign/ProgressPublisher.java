package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.lossmeter.common.Numbers;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.Cancellation;
import org.lossmeter.coordinator.attempt.ProgressText;
import org.lossmeter.coordinator.campaign.RunningAttempts.Completion;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.view.Phrases;
import org.lossmeter.result.Answer;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.settings.AnswerSettings;

/** Keeps the terminal and the campaign's files current. Confined to the scheduler's thread. */
final class ProgressPublisher {
  private static final Duration FILE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(1);

  private final CampaignContext context;
  private final TrialQueue queue;
  private final RunningAttempts running;
  private final CampaignManifests manifests;
  private final EarlierCampaigns earlier;
  private final AnswerSettings answerSettings;
  private final RewritePolicy rewrites;
  private Duration nextFileTime = Duration.ZERO;
  private Duration nextLogTime = Duration.ZERO;

  ProgressPublisher(
      CampaignContext context,
      TrialQueue queue,
      RunningAttempts running,
      CampaignManifests manifests,
      EarlierCampaigns earlier,
      AnswerSettings answerSettings) {
    this.answerSettings = answerSettings;
    this.earlier = earlier;
    this.manifests = manifests;
    this.context = context;
    this.queue = queue;
    this.running = running;
    this.rewrites = new RewritePolicy(queue.countPlannedTrials());
  }

  void logCompletion(Completion completion) {
    AttemptSummary summary = completion.summary();
    rewrites.recordAttempt(queue.getTrial(completion.key().trialId()).profile(), summary);
    List<String> details = new ArrayList<>();
    if (summary.counts() != null) {
      details.add(
          "%s lost of %s acknowledged"
              .formatted(
                  Phrases.formatBounds(Objects.requireNonNull(summary.lossBounds())),
                  Numbers.formatCount(summary.counts().countAcknowledged())));
    }
    details.addAll(summary.reasonDetails());
    queue
        .findOpenChain(completion.key().trialId())
        .ifPresent(
            chain ->
                details.add(
                    "the finished rounds count, and a continuation runs the remaining %s of %s"
                        .formatted(chain.countRemainingRounds(), chain.origin().plannedRounds())));
    context.logLine(
        "[%s/%s] %s, attempt %s: %s (%s)"
            .formatted(
                queue.countFinishedTrials(),
                queue.countPlannedTrials(),
                completion.key().trialId(),
                completion.key().number(),
                summary.verdict().getLabel(),
                String.join("; ", details)));
  }

  void publishProgress(Duration elapsed) throws IOException {
    running.recordMissingAcks();
    manifests.publishFindings();
    if (elapsed.compareTo(nextFileTime) < 0) {
      return;
    }
    nextFileTime = elapsed.plus(FILE_INTERVAL);
    manifests.publishManifest();
    if (rewrites.isRewriteDue()) {
      publishResult();
    }
    CampaignProgress progress = writeProgress(/* ended= */ false);
    if (elapsed.compareTo(nextLogTime) >= 0) {
      nextLogTime = elapsed.plus(LOG_INTERVAL);
      context.logLine(ProgressText.formatElapsed(elapsed) + " " + progress.formatSummary());
    }
  }

  /** Also deletes the reports of an earlier run, which this one may refute. */
  void publishResult() throws IOException {
    CampaignFiles.deleteReports(context.directory());
    CampaignFiles.writeJson(context.directory(), queue.buildInterimResult(describeCampaign()));
    rewrites.recordRewrite();
  }

  /**
   * @throws UsageException if the result lacks a finding that an earlier coordinator knew
   */
  CampaignResult publishFinalResult() throws IOException {
    CampaignResult result = queue.buildResult(describeCampaign());
    CampaignFiles.writeJson(context.directory(), result);
    ResumeCheck.requireNoneOmitted(queue.listOmittedFindings());
    CampaignFiles.writeReports(context.directory(), result);
    CampaignProgress progress = writeProgress(/* ended= */ true);
    if (!manifests.isOpen()) {
      CampaignSeal seal = CampaignSeal.findFinalSeal(manifests.listSeals()).orElseThrow();
      context.logLine(
          "Campaign %s was sealed at %s%s."
              .formatted(
                  seal.campaignId(),
                  seal.sealedAt(),
                  manifests.isComplete() ? ", and has no trial left" : ""));
    }
    if (progress.queuedTrials() > 0) {
      Cancellation cancellation = context.getCancellation();
      context.logLine(
          "Stopped %s: %s. Continue with --resume."
              .formatted(
                  cancellation.isCancelled()
                      ? "by " + cancellation.getCause()
                      : "because no further trial can finish before the deadline",
                  progress.formatFinished()));
    } else if (context.identity().goal().untilAnswer()
        && result.profiles().stream().anyMatch(profile -> profile.answer() == Answer.NOT_YET)) {
      context.logLine(
          queue.countQueuedTrials() > 0
              ? "A yes at %s lacks trials, and a complete campaign gets none. Start another campaign in a new --output, and pool both with report."
                  .formatted(Phrases.formatPercent(result.targetBound()))
              : "Stopped without an answer, because further trials are unlikely to give one. The report names the obstacles.");
    }
    return result;
  }

  private CampaignInfo describeCampaign() {
    CampaignIdentity identity = context.identity();
    return new CampaignInfo(
        identity.campaignId(),
        identity.startedAt(),
        answerSettings,
        identity.planDigest(),
        manifests.listSeals(),
        manifests.isOpen(),
        earlier.listCampaigns(),
        identity.goal().untilAnswer());
  }

  private CampaignProgress writeProgress(boolean ended) throws IOException {
    Map<String, String> findings = running.describeFindings();
    Map<String, Integer> findingVersions = new TreeMap<>();
    for (String name : findings.keySet()) {
      findingVersions.put(
          name, new AttemptDirectory(context.directory().resolve(name)).countSegments());
    }
    List<CampaignStatus.RunningAttempt> attempts = running.describeAttempts();
    // A complete campaign never starts the trials that a tighter --bound lacks.
    int excludedCount = manifests.isComplete() ? queue.countQueuedTrials() : 0;
    CampaignProgress progress =
        new CampaignProgress(
            queue.countPlannedTrials() - excludedCount,
            queue.countFinishedTrials(),
            queue.countQueuedTrials() - excludedCount,
            context.getFleet().listAgents().size(),
            context.getFleet().listAvailableMachines().size(),
            context.getFleet().listMachineStatuses(),
            attempts,
            attempts.stream()
                .collect(
                    Collectors.toMap(
                        CampaignStatus.RunningAttempt::directory,
                        CampaignStatus.RunningAttempt::description)),
            findings,
            findingVersions,
            context.getFleet().getGeneration(),
            ended);
    progress.writeTo(context.directory());
    return progress;
  }
}
