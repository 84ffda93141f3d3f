package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.Sha256;
import org.lossmeter.report.campaign.RecordedSettings;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.TrialSummary;

/**
 * The outcome of checking published results against their recordings.
 *
 * @param problems one line per mismatch; empty if everything agrees
 * @param corrections one line per intact result of another build that now reads differently
 * @param uncheckedReportCount report files of other builds, which this one cannot reproduce
 */
public record Verification(
    int recordingCount, List<String> problems, List<String> corrections, int uncheckedReportCount) {
  static final Verification EMPTY = new Verification(0, List.of(), List.of(), 0);
  static final Verification UNCHECKED_REPORT = new Verification(0, List.of(), List.of(), 1);

  static final String TOTALS_PROBLEM =
      "campaign.json: the verdict, rows or totals differ from those that its attempts give";

  static final String ENTRY_PROBLEM = "the entry in campaign.json differs from the recording";

  private static final String TRIALS_DIRECTORY = "trials";

  /** Deep enough for {@code trials/TRIAL/ATTEMPT}. */
  private static final int MAX_ATTEMPT_DEPTH = 2;

  static Verification ofProblem(String problem) {
    return new Verification(0, List.of(problem), List.of(), 0);
  }

  static Verification combine(List<Verification> parts) {
    return new Verification(
        parts.stream().mapToInt(Verification::recordingCount).sum(),
        parts.stream().flatMap(part -> part.problems().stream()).toList(),
        parts.stream().flatMap(part -> part.corrections().stream()).toList(),
        parts.stream().mapToInt(Verification::uncheckedReportCount).sum());
  }

  /**
   * Checks a trial's recording, and that it reproduces {@code result.json} and {@code report.html}.
   */
  public static Verification verifyTrial(Path trialDirectory) throws IOException {
    Path recordingDirectory = TrialFiles.locateRecording(trialDirectory);
    Path resultFile =
        recordingDirectory.toAbsolutePath().normalize().resolveSibling(TrialFiles.RESULT);
    TrialResult result = TrialAnalyzer.analyze(recordingDirectory);
    ResultCheck check = ResultCheck.compareResult(resultFile, result);
    Verification verification =
        new Verification(
            1, check.problem().stream().toList(), check.correction().stream().toList(), 0);
    return verification.addTrialReport(Objects.requireNonNull(resultFile.getParent()), result, "");
  }

  /** Adds the check of the trial's report, unless its result has already failed. */
  private Verification addTrialReport(Path trialDirectory, TrialResult result, String prefix)
      throws IOException {
    return problems.isEmpty()
        ? combine(List.of(this, StoredReports.verifyTrialReport(trialDirectory, result, prefix)))
        : this;
  }

  /**
   * Checks every attempt of {@code campaign}, its totals, verdict and report files, and that it
   * omits no recording.
   */
  public static Verification verifyCampaign(Path campaignDirectory, CampaignResult campaign)
      throws IOException {
    return checkCampaign(
        campaignDirectory,
        campaign,
        /* useCache= */ false,
        /* counted= */ campaign,
        /* running= */ false);
  }

  /**
   * Like {@link #verifyCampaign}, but only hashes an attempt whose files match its {@link
   * SummaryCache}, ignores the report files, and permits the recordings that only {@code counted}
   * lists.
   */
  public static Verification verifyWithCache(
      Path campaignDirectory, CampaignResult campaign, CampaignResult counted) throws IOException {
    return checkCampaign(
        campaignDirectory, campaign, /* useCache= */ true, counted, /* running= */ false);
  }

  /**
   * Like {@link #verifyWithCache}, but permits the recordings that a live coordinator has yet to
   * list.
   */
  public static Verification verifyRunningCampaign(
      Path campaignDirectory, CampaignResult campaign, CampaignResult counted) throws IOException {
    return checkCampaign(
        campaignDirectory, campaign, /* useCache= */ true, counted, /* running= */ true);
  }

  private static Verification checkCampaign(
      Path campaignDirectory,
      CampaignResult campaign,
      boolean useCache,
      CampaignResult counted,
      boolean running)
      throws IOException {
    List<String> problems = new ArrayList<>();
    List<String> corrections = new ArrayList<>();
    Set<String> attemptIds = new HashSet<>();
    for (AttemptSummary attempt : TrialSummary.listAttempts(campaign.trials())) {
      if (attempt.attemptId() != null && !attemptIds.add(attempt.attemptId())) {
        problems.add(attempt.directory() + ": attempt " + attempt.attemptId() + " is listed twice");
      }
    }
    Optional<LegacyCampaign> legacy = CampaignFiles.findLegacyCampaign(campaignDirectory);
    Optional<OtherBuildCampaign> otherBuild =
        CampaignFiles.findOtherBuildCampaign(campaignDirectory);
    Verification attempts =
        combine(verifyAttempts(campaignDirectory, campaign, counted, useCache, legacy.isPresent()));
    problems.addAll(attempts.problems());
    corrections.addAll(attempts.corrections());
    campaign
        .settings()
        .forEach(
            (digest, settings) -> {
              if (!RecordedSettings.computeDigest(settings).equals(digest)) {
                problems.add("campaign.json: settings " + digest + " do not match their digest");
              }
            });
    if (problems.isEmpty() && legacy.isPresent()) {
      problems.addAll(legacy.get().listProblems(campaign));
      corrections.addAll(LegacyCampaign.listCorrections(legacy.get().document(), campaign));
    } else if (problems.isEmpty() && otherBuild.isPresent()) {
      problems.addAll(otherBuild.get().listProblems(campaign));
      corrections.addAll(otherBuild.get().listCorrections(campaign));
    } else if (problems.isEmpty() && !StoredReports.isConsistent(campaign)) {
      problems.add(TOTALS_PROBLEM);
    }
    if (!running) {
      problems.addAll(
          findUnlistedRecordings(
              campaignDirectory.resolve(TRIALS_DIRECTORY),
              MAX_ATTEMPT_DEPTH,
              listDirectories(campaignDirectory, counted)));
    }
    Verification results =
        new Verification(
            listDirectories(campaignDirectory, campaign).size(),
            problems,
            corrections,
            attempts.uncheckedReportCount());
    if (useCache || !problems.isEmpty()) {
      return results;
    }
    return combine(
        List.of(
            results,
            legacy.isPresent()
                ? StoredReports.verifyLegacyReports(legacy.get())
                : StoredReports.verifyCampaignReports(
                    campaignDirectory,
                    otherBuild.map(OtherBuildCampaign::stored).orElse(campaign))));
  }

  private static Set<Path> listDirectories(Path campaignDirectory, CampaignResult campaign) {
    return TrialSummary.listAttempts(campaign.trials()).stream()
        .map(attempt -> campaignDirectory.resolve(attempt.directory()).normalize())
        .collect(Collectors.toSet());
  }

  /** Skips each invalid entry whose recording was replaced by one that {@code counted} lists. */
  private static List<Verification> verifyAttempts(
      Path campaignDirectory,
      CampaignResult campaign,
      CampaignResult counted,
      boolean useCache,
      boolean imported)
      throws IOException {
    Set<AttemptSummary> published = new HashSet<>(TrialSummary.listAttempts(campaign.trials()));
    Set<String> replacedDirectories =
        TrialSummary.listAttempts(counted.trials()).stream()
            .filter(attempt -> attempt.recordingDigest() != null && !published.contains(attempt))
            .map(AttemptSummary::directory)
            .collect(Collectors.toSet());
    return ParallelAnalysis.mapInputs(
        campaign.trials().stream()
            .flatMap(trial -> trial.attempts().stream().map(attempt -> Map.entry(trial, attempt)))
            .filter(
                entry ->
                    entry.getValue().counts() != null
                        || !replacedDirectories.contains(entry.getValue().directory()))
            .toList(),
        entry ->
            useCache && matchesCache(campaignDirectory, entry.getKey(), entry.getValue())
                ? new Verification(1, List.of(), List.of(), 0)
                : verifyAttempt(
                    campaignDirectory,
                    entry.getKey(),
                    entry.getValue(),
                    imported,
                    /* withReport= */ !useCache));
  }

  private static boolean matchesCache(
      Path campaignDirectory, TrialSummary trial, AttemptSummary attempt) throws IOException {
    Path directory = campaignDirectory.resolve(attempt.directory());
    Path resultFile = directory.resolve(TrialFiles.RESULT);
    SummaryCache.Entry cached = SummaryCache.findEntry(campaignDirectory, directory).orElse(null);
    return cached != null
        && cached.summary().equals(attempt)
        && belongsToTrial(attempt, cached.fault(), trial)
        && Files.exists(resultFile)
        && Sha256.computeHex(resultFile).equals(cached.resultDigest());
  }

  private static boolean belongsToTrial(
      AttemptSummary attempt, @Nullable String fault, TrialSummary trial) {
    return trial.settingsDigest().equals(attempt.settingsDigest()) && trial.fault().equals(fault);
  }

  /** If the campaign is {@code imported}, {@link LegacyCampaign} checks its stored entries. */
  static Verification verifyAttempt(
      Path campaignDirectory,
      TrialSummary trial,
      AttemptSummary attempt,
      boolean imported,
      boolean withReport)
      throws IOException {
    Path directory = campaignDirectory.resolve(attempt.directory());
    Path recordingDirectory = directory.resolve(TrialFiles.RECORDING);
    TrialResult result = TrialAnalyzer.analyze(recordingDirectory);
    ResultCheck check = ResultCheck.compareResult(directory.resolve(TrialFiles.RESULT), result);
    Optional<String> problem =
        check.problem().isPresent()
            ? check.problem()
            : checkEntry(campaignDirectory, trial, attempt, result, imported);
    String prefix = attempt.directory() + ": ";
    Verification verification =
        new Verification(
            1,
            problem.map(prefix::concat).stream().toList(),
            check.correction().map(prefix::concat).stream().toList(),
            0);
    return withReport ? verification.addTrialReport(directory, result, prefix) : verification;
  }

  private static Optional<String> checkEntry(
      Path campaignDirectory,
      TrialSummary trial,
      AttemptSummary attempt,
      TrialResult result,
      boolean imported)
      throws IOException {
    Path directory = campaignDirectory.resolve(attempt.directory());

    if (!(imported && result.legacy() != null)
        && !AttemptReader.readSummary(campaignDirectory, directory, result).equals(attempt)) {
      return Optional.of(ENTRY_PROBLEM);
    }
    if (!belongsToTrial(attempt, result.fault(), trial)) {
      return Optional.of("the recorded settings are not those of trial " + trial.trialId());
    }
    return Optional.empty();
  }

  /** Follows symbolic links, and describes each recording that {@code listedDirectories} lacks. */
  private static List<String> findUnlistedRecordings(
      Path path, int depth, Set<Path> listedDirectories) throws IOException {
    if (listedDirectories.contains(path.normalize())) {
      return List.of();
    }
    if (!Files.isDirectory(path)) {
      return Files.isSymbolicLink(path) && !Files.exists(path)
          ? List.of(path + ": the target of this symbolic link is missing")
          : List.of();
    }
    if (TrialFiles.hasOutcome(path)) {
      return List.of(
          path
              + ": the recording is not listed in campaign.json; wait for a running campaign, or continue a stopped one with --resume");
    }
    List<String> problems = new ArrayList<>();
    if (depth > 0) {
      try (Stream<Path> children = Files.list(path)) {
        for (Path child : children.sorted().toList()) {
          problems.addAll(findUnlistedRecordings(child, depth - 1, listedDirectories));
        }
      }
    }
    return problems;
  }
}
