package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.attempt.JsonFiles;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.SummaryCache;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.Verification;
import org.lossmeter.report.status.CampaignStatus;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;
import org.lossmeter.rules.campaign.Pooling;

/**
 * Everything that a campaign's directory shows. {@code campaign.json} lags behind the attempts'
 * directories while the campaign runs, after its coordinator was killed, and in a partial copy.
 *
 * @param result {@code campaign.json} with the recordings and findings that it omits
 * @param running whether a coordinator holds the directory's lock
 * @param omissions one line for each started attempt whose findings {@code campaign.json} may omit
 * @param problems one line for each attempt whose evidence is missing; {@code result} is then no
 *     answer
 */
public record CampaignSnapshot(
    CampaignResult published,
    CampaignResult result,
    boolean running,
    List<String> omissions,
    List<String> problems) {

  public static CampaignSnapshot read(Path campaignDirectory) throws IOException {
    return read(campaignDirectory, hasCoordinator(campaignDirectory), null);
  }

  /** Must not be called by the coordinator itself; see {@link OutputLock#isLocked}. */
  public static boolean hasCoordinator(Path campaignDirectory) throws IOException {
    return Files.isReadable(campaignDirectory.resolve(OutputLock.FILE_NAME))
        && OutputLock.isLocked(campaignDirectory);
  }

  /**
   * Does not probe the lock, so the coordinator itself may call it.
   *
   * @param liveProgress that of the running coordinator, or null. With it, a running or invalid
   *     attempt is analyzed only if that coordinator knows more of it than {@code campaign.json}
   *     states. Judging hundreds of those again would take minutes
   */
  public static CampaignSnapshot read(
      Path campaignDirectory, boolean running, @Nullable CampaignProgress liveProgress)
      throws IOException {
    CampaignResult published = CampaignFiles.read(campaignDirectory);
    Collector collector = new Collector(campaignDirectory, published, running);
    for (String name : CampaignProgress.listDirectoriesWithMissingFindings(campaignDirectory)) {
      collector.problems.add(name + ": progress.json shows findings, but their files are missing");
    }
    Set<String> directories = listOpenDirectories(campaignDirectory, published);
    if (liveProgress != null) {
      directories.removeAll(listUnchangedDirectories(campaignDirectory, published, liveProgress));
    }
    for (String directory : directories) {
      collector.addDirectory(directory);
    }
    List<TrialSummary> trials = List.copyOf(collector.trialsById.values());
    CampaignResult result =
        trials.equals(published.trials()) ? published : published.withTrials(trials);
    return new CampaignSnapshot(
        published, result, running, collector.omissions, collector.problems);
  }

  /**
   * Returns {@code problems}, and the evidence that this machine knows of and the directory lacks.
   */
  public List<String> listMissingEvidence(Path campaignDirectory) throws IOException {
    List<String> missing = new ArrayList<>(problems);
    missing.addAll(StaleCopyCheck.listProblems(List.of(campaignDirectory), result.trials()));
    missing.addAll(StaleCopyCheck.listOmittedFollowUps(result));
    return missing;
  }

  /** See {@link RecordedCampaigns#reviseAnswers}. */
  public CampaignSnapshot reviseAnswers(Path campaignDirectory) throws IOException {
    return new CampaignSnapshot(
        published,
        RecordedCampaigns.reviseAnswers(campaignDirectory, result),
        running,
        omissions,
        problems);
  }

  /** Checks {@code published} against the recordings, and returns one line for each mismatch. */
  public List<String> verifyResults(Path campaignDirectory) throws IOException {
    return (running
            ? Verification.verifyRunningCampaign(campaignDirectory, published, result)
            : Verification.verifyWithCache(campaignDirectory, published, result))
        .problems();
  }

  /** Returns the unlisted attempts, and the invalid ones that a coordinator may have reopened. */
  private static Set<String> listOpenDirectories(Path campaignDirectory, CampaignResult published)
      throws IOException {
    Set<String> directories = new TreeSet<>();
    for (Path directory : AttemptKey.listDirectories(campaignDirectory)) {
      directories.add(campaignDirectory.relativize(directory).toString());
    }
    for (TrialSummary trial : published.trials()) {
      trial.attempts().stream()
          .filter(attempt -> attempt.counts() != null || !trial.pending())
          .forEach(attempt -> directories.remove(attempt.directory()));
    }
    return directories;
  }

  /** The manifest has a loss before the progress. */
  private static Set<String> listUnchangedDirectories(
      Path campaignDirectory, CampaignResult published, CampaignProgress progress)
      throws IOException {
    List<AttemptSummary> attempts = TrialSummary.listAttempts(published.trials());
    KnownFindings known = new KnownFindings();
    JsonFiles.readIfExists(
            campaignDirectory.resolve(CampaignManifests.FILE_NAME), CampaignManifest.class)
        .ifPresent(known::addManifest);
    Map<String, CampaignManifest.Finding> unpublished = known.listOmitted(attempts);
    Set<String> trialIds =
        unpublished.values().stream()
            .map(CampaignManifest.Finding::trialId)
            .collect(Collectors.toSet());
    return Stream.concat(
            attempts.stream()
                .filter(
                    attempt ->
                        attempt.counts() == null && !unpublished.containsKey(attempt.attemptId()))
                .filter(attempt -> hasPublishedRecording(campaignDirectory, attempt))
                .map(AttemptSummary::directory),
            progress.attempts().stream()
                .filter(attempt -> !trialIds.contains(attempt.trialId()))
                .map(CampaignStatus.RunningAttempt::directory)
                .filter(name -> !TrialFiles.hasOutcome(campaignDirectory.resolve(name))))
        .filter(name -> !progress.findings().containsKey(name))
        .collect(Collectors.toSet());
  }

  private static boolean hasPublishedRecording(Path campaignDirectory, AttemptSummary attempt) {
    try {
      Path recording = campaignDirectory.resolve(attempt.directory()).resolve(TrialFiles.RECORDING);
      return RecordingWriter.computeDigest(Manifest.readText(recording))
          .equals(attempt.recordingDigest());
    } catch (IOException missingOrDamaged) {
      return false;
    }
  }

  private static final class Collector {
    final Map<String, TrialSummary> trialsById = new LinkedHashMap<>();
    final List<String> omissions = new ArrayList<>();
    final List<String> problems = new ArrayList<>();
    private final Path campaignDirectory;
    private final boolean running;

    Collector(Path campaignDirectory, CampaignResult published, boolean running) {
      this.campaignDirectory = campaignDirectory;
      this.running = running;

      published.trials().forEach(trial -> trialsById.put(trial.trialId(), trial));
    }

    void addDirectory(String name) throws IOException {
      Path directory = campaignDirectory.resolve(name);
      AttemptInfo info = AttemptInfo.readFrom(directory).orElse(null);
      Optional<AttemptSummary> counted =
          SummaryCache.findEntry(campaignDirectory, directory)
              .map(SummaryCache.Entry::summary)
              .filter(summary -> summary.counts() != null);
      // A recording with counts supersedes the findings, so they need no analysis.
      if (info != null && counted.isPresent()) {
        addAttempt(name, info, /* findings= */ null, counted.get());
        return;
      }
      // The findings are deleted after the recording has arrived, so they are read first.
      AttemptSummary findings = null;
      boolean hasFindings = false;
      try {
        hasFindings = new AttemptDirectory(directory).hasFindings();
        if (info != null) {
          findings =
              AttemptReader.summarizeUnrecorded(
                  campaignDirectory,
                  directory,
                  new AttemptDirectory(directory).analyzeFindings(info));
        }
      } catch (IOException | UncheckedIOException e) {
        if (!TrialFiles.hasOutcome(directory)) {
          problems.add(name + ": round-findings is unreadable: " + e.getMessage());
          return;
        }
      }
      boolean hasOutcome = TrialFiles.hasOutcome(directory);
      if (info != null) {
        addAttempt(name, info, findings, hasOutcome ? readRecording(directory) : null);
      } else if (hasFindings || hasOutcome) {
        problems.add(name + ": the attempt has results but no attempt.json");
      }
    }

    private AttemptSummary readRecording(Path directory) throws IOException {
      Optional<SummaryCache.Entry> cached = SummaryCache.findEntry(campaignDirectory, directory);
      return cached.isPresent()
          ? cached.get().summary()
          : AttemptReader.readSummary(campaignDirectory, directory);
    }

    private void addAttempt(
        String name,
        AttemptInfo info,
        @Nullable AttemptSummary findings,
        @Nullable AttemptSummary recorded) {
      TrialSummary trial = findTrial(AttemptKey.findTrialId(info));
      if (trial == null
          || !trial.campaignId().equals(CampaignIdentity.parseLabels(info.labels()).campaignId())) {
        problems.add(name + ": the attempt belongs to another campaign");
        return;
      }
      if (recorded != null && recorded.recordingDigest() == null) {
        problems.add(name + ": the recording is damaged: " + recorded.reasonDetails().get(0));
        return;
      }
      List<AttemptSummary> attempts = new ArrayList<>(trial.attempts());
      if (recorded != null) {
        attempts.add(recorded);
      }
      boolean counted = findings != null && addsEvidence(findings, recorded);
      if (counted) {
        attempts.add(Objects.requireNonNull(findings).withBuildVersion(trial.buildVersion()));
      }
      if (counted || recorded == null) {
        omissions.add(
            name
                + ": campaign.json omits the findings of this unfinished attempt; wait for a running campaign, or continue a stopped one with --resume");
      }
      trialsById.put(
          trial.trialId(),
          Pooling.mergeCopies(List.of(trial.withAttempts(attempts).withPending(true))).get(0));
    }

    /** A trial that {@code --until-answer} added may be newer than {@code campaign.json}. */
    private @Nullable TrialSummary findTrial(@Nullable String trialId) {
      if (trialId == null || trialsById.containsKey(trialId)) {
        return trialsById.get(trialId);
      }
      TrialSummary first = trialsById.get(CampaignTrial.parseFirstId(trialId));
      return first == null ? null : first.withTrialId(trialId).withAttempts(List.of());
    }

    /**
     * Without a running coordinator, the agents may hold findings that nobody has copied. An
     * invalid recording lacks the findings that a returning machine delivered after it.
     */
    private boolean addsEvidence(AttemptSummary findings, @Nullable AttemptSummary recorded) {
      return recorded == null
          ? (!running || !AttemptRules.isReplaceable(findings))
          : recorded.counts() == null
              && KnownFindings.countLost(findings) > KnownFindings.countLost(recorded);
    }
  }
}
