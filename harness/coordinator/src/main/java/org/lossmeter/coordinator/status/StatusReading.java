package org.lossmeter.coordinator.status;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Json;
import org.lossmeter.common.Lists;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.campaign.CampaignProgress;
import org.lossmeter.coordinator.campaign.CampaignSnapshot;
import org.lossmeter.coordinator.campaign.KnownFindings;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignInfo;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.report.status.CampaignStatus.Finding;
import org.lossmeter.report.status.CampaignStatus.FindingKind;
import org.lossmeter.report.status.CampaignStatus.State;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.Expectation;
import org.lossmeter.result.TrialSummary;

/**
 * What a campaign's directory showed at one moment. Reading it changes no file.
 *
 * @param progress null if no coordinator has published any
 * @param problems one line for each piece of missing evidence; {@code snapshot} is then no answer
 */
public record StatusReading(
    CampaignSnapshot snapshot, @Nullable CampaignProgress progress, List<String> problems) {

  /** Starts building the JSON deserializers of {@link #read}, which takes a new JVM 0.5 s. */
  public static void preloadDeserializers() {
    Thread thread =
        new Thread(
            () ->
                List.of(CampaignProgress.class, CampaignResult.class, CampaignManifest.class)
                    .forEach(Json.getMapper()::readerFor),
            "preload");
    thread.setDaemon(true);
    thread.start();
  }

  /** Returns empty while a coordinator is {@code running} and has published no result. */
  public static Optional<StatusReading> read(Path directory, boolean running) throws IOException {
    if (running && !Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      return Optional.empty();
    }
    // Read first, the progress never counts a trial that the snapshot lacks.
    CampaignProgress progress = CampaignProgress.readFrom(directory).orElse(null);
    CampaignSnapshot snapshot =
        CampaignSnapshot.read(directory, running, running ? progress : null);
    return Optional.of(
        new StatusReading(
            snapshot.reviseAnswers(directory), progress, snapshot.listMissingEvidence(directory)));
  }

  public State decideState() {
    if (snapshot.running()) {
      return State.RUNNING;
    }
    CampaignStatus.Trials trials = countTrials();
    return trials.finished() < trials.planned()
            || snapshot.result().trials().stream().anyMatch(TrialSummary::pending)
        ? State.STOPPED
        : State.COMPLETE;
  }

  public CampaignStatus createStatus() {
    CampaignResult result = snapshot.result();
    CampaignInfo campaign = result.campaigns().get(0);
    CampaignProgress live = snapshot.running() ? progress : null;
    return new CampaignStatus(
        CampaignStatus.FORMAT_VERSION,
        decideState(),
        campaign.campaignId(),
        campaign.startedAt(),
        result.scope().unsealedIds().isEmpty(),
        result.verdict(),
        result.targetBound(),
        countTrials(),
        result.describeProfiles().stream().map(CampaignStatus.Profile::of).toList(),
        listFindings(),
        live == null ? List.of() : live.attempts(),
        live == null
            ? List.of()
            : live.machineStatuses().stream()
                .map(
                    machine ->
                        new CampaignStatus.Machine(
                            machine.agent().toString(),
                            machine.state().getLabel(),
                            machine.detail()))
                .toList());
  }

  private CampaignStatus.Trials countTrials() {
    List<TrialSummary> trials = snapshot.result().trials();
    int plannedCount = progress == null ? trials.size() : progress.plannedTrials();
    int finishedCount =
        progress == null
            ? Lists.countMatches(trials, trial -> !trial.pending() && !trial.attempts().isEmpty())
            : progress.finishedTrials();
    int runningCount =
        progress == null || !snapshot.running()
            ? 0
            : plannedCount - finishedCount - progress.queuedTrials();
    return new CampaignStatus.Trials(
        plannedCount, finishedCount, runningCount, plannedCount - finishedCount - runningCount);
  }

  private List<Finding> listFindings() {
    List<Finding> findings = new ArrayList<>();
    for (TrialSummary trial : snapshot.result().trials()) {
      for (AttemptSummary attempt : trial.attempts()) {
        FindingKind kind = classifyAttempt(trial, attempt);
        if (kind != null) {
          findings.add(
              new Finding(
                  kind,
                  attempt.directory(),
                  trial.trialId(),
                  trial.profile(),
                  trial.fault(),
                  KnownFindings.countLost(attempt),
                  !attempt.awaitsCollection()));
        }
      }
    }
    findings.sort(
        Comparator.comparing(Finding::kind)
            .thenComparing(Comparator.comparingLong(Finding::lostWrites).reversed()));
    return findings;
  }

  private @Nullable FindingKind classifyAttempt(TrialSummary trial, AttemptSummary attempt) {
    if (trial.expectation() != Expectation.ZERO_LOSS) {
      return attempt.hasFailedCalibration() ? FindingKind.CALIBRATION_FAILED : null;
    }
    CampaignManifest.Severity severity = KnownFindings.assessSeverity(attempt);
    if (severity != CampaignManifest.Severity.MISSING_ACK && attempt.awaitsCollection()) {
      return progress != null && progress.findings().containsKey(attempt.directory())
          ? FindingKind.POSSIBLE_LOSS
          : null;
    }
    return classifySeverity(severity, trial.expectation());
  }

  static @Nullable FindingKind classifySeverity(
      CampaignManifest.Severity severity, Expectation expectation) {
    if (severity != CampaignManifest.Severity.NONE && expectation == Expectation.CALIBRATION) {
      return FindingKind.CALIBRATION_FAILED;
    }
    return switch (severity) {
      case MISSING_ACK -> FindingKind.LOSS;
      case UNRESOLVED -> FindingKind.UNRESOLVED;
      case UNCOVERED -> FindingKind.UNCOVERED;
      case NONE -> null;
    };
  }
}
