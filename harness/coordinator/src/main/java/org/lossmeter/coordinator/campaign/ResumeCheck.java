package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.lossmeter.common.Numbers;
import org.lossmeter.common.UsageException;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.coordinator.fleet.Fleet;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.TrialSummary;

/** Refuses to resume a campaign whose rerun of a trial would hide an earlier attempt's result. */
final class ResumeCheck {
  private ResumeCheck() {}

  /**
   * Checks that each attempt in {@code campaign.json} with a finding still exists, and returns the
   * published trials.
   *
   * @param fetchableDigests the digests of the recordings that agents hold
   * @throws UsageException if one is neither in {@code campaignDirectory} nor fetchable
   */
  static List<TrialSummary> requirePublishedAttempts(
      Path campaignDirectory, Set<String> fetchableDigests) throws IOException {
    if (!Files.exists(campaignDirectory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      return List.of();
    }
    List<TrialSummary> trials = CampaignFiles.read(campaignDirectory).trials();
    for (AttemptSummary attempt : TrialSummary.listAttempts(trials)) {
      Path directory = campaignDirectory.resolve(attempt.directory());
      if (KnownFindings.assessSeverity(attempt) != CampaignManifest.Severity.NONE
          && !fetchableDigests.contains(String.valueOf(attempt.recordingDigest()))
          && !(hasRecording(directory) && AttemptInfo.readFrom(directory).isPresent())) {
        throw createRefusal(
            directory, "is missing or incomplete, but ended as " + attempt.verdict().getLabel());
      }
    }
    return trials;
  }

  /**
   * Checks that the findings in {@code progress.json} are on disk, or among the agents' {@code
   * storedKeys}.
   */
  static void requireShownFindings(Path campaignDirectory, Set<AttemptKey> storedKeys)
      throws IOException {
    Set<Path> storedDirectories =
        storedKeys.stream()
            .map(key -> key.resolveDirectory(campaignDirectory))
            .collect(Collectors.toSet());
    for (String name : CampaignProgress.listDirectoriesWithMissingFindings(campaignDirectory)) {
      Path directory = campaignDirectory.resolve(name);
      if (!storedDirectories.contains(directory)) {
        throw createRefusal(directory, "lacks the findings that progress.json shows");
      }
    }
  }

  /**
   * @throws UsageException unless {@code omitted}, which is indexed by attempt ID, is empty
   */
  static void requireNoneOmitted(Map<String, CampaignManifest.Finding> omitted) {
    omitted.forEach(
        (attemptId, finding) -> {
          throw new UsageException(
              "cannot resume: attempt %s of trial %s %s, but neither the output directory nor a reachable agent holds that evidence, and a rerun could hide a loss; restore its directory or its machines, or start a campaign with another ID in an empty directory"
                  .formatted(attemptId, finding.trialId(), KnownFindings.describeFinding(finding)));
        });
  }

  /**
   * @throws UsageException if the directory and the agents hold fewer recordings than the last of
   *     {@code seals}
   */
  static void requireSealedRecordings(List<CampaignSeal> seals, int recordingCount) {
    if (!seals.isEmpty() && seals.get(seals.size() - 1).recordingCount() > recordingCount) {
      CampaignSeal seal = seals.get(seals.size() - 1);
      throw new UsageException(
          "cannot resume: campaign %s was sealed at %s with %s, but the output directory and the reachable agents hold %s; restore its directory or its machines, or start a campaign with another ID in an empty directory"
              .formatted(
                  seal.campaignId(),
                  seal.sealedAt(),
                  Numbers.formatCount(seal.recordingCount(), "recording"),
                  recordingCount));
    }
  }

  /**
   * @throws UsageException if {@code availableIds} lacks an invalid attempt whose rounds one of
   *     {@code seals} covers
   */
  static void requireSealedRounds(List<CampaignSeal> seals, Set<String> availableIds) {
    for (CampaignSeal seal : seals) {
      for (String attemptId : seal.attemptsWithKeptRounds()) {
        if (!availableIds.contains(attemptId)) {
          throw new UsageException(
              "cannot resume: campaign %s was sealed at %s with the finished rounds of attempt %s, but neither the output directory nor a reachable agent holds them; restore its directory or its machines, or start a campaign with another ID in an empty directory"
                  .formatted(seal.campaignId(), seal.sealedAt(), attemptId));
        }
      }
    }
  }

  /**
   * Returns the {@code attempt.json} of each attempt directory that has one.
   *
   * @throws UsageException if a directory's evidence cannot be assigned to exactly one attempt of
   *     {@code identity}
   */
  static Map<Path, AttemptInfo> readAttempts(Path campaignDirectory, CampaignIdentity identity)
      throws IOException {
    Map<Path, AttemptInfo> infos = new TreeMap<>();
    for (Path directory : AttemptKey.listDirectories(campaignDirectory)) {
      AttemptInfo info = AttemptInfo.readFrom(directory).orElse(null);
      if (info == null) {
        if (hasEvidence(directory)) {
          throw createRefusal(directory, "has results but no attempt.json");
        }
      } else if (!identity.matchesLabels(info.labels())) {
        throw new UsageException(
            "cannot resume: %s belongs to another campaign; move it out of trials/"
                .formatted(directory));
      } else if (!AttemptKey.of(info).resolveDirectory(campaignDirectory).equals(directory)) {
        throw new UsageException(
            "cannot resume: %s is a copy or a new name of %s; restore that name, or move the copy out of trials/"
                .formatted(directory, AttemptKey.of(info).resolveDirectory(campaignDirectory)));
      } else {
        infos.put(directory, info);
      }
    }
    return infos;
  }

  /**
   * Checks that this run asks the agents on which an unfinished attempt may have a recording. An
   * unobserved attempt keeps its trial pending instead.
   */
  static void requireAgents(Path attemptDirectory, AttemptInfo info, Fleet fleet) {
    if (TrialFiles.hasOutcome(attemptDirectory)) {
      return;
    }
    boolean ranLocally = AttemptKey.hasLocalAgent(info);
    if (ranLocally != fleet.isLocal()
        || !(ranLocally
            || new AttemptDirectory(attemptDirectory).isUnobserved()
            || info.hasLedgerMajorityIn(fleet.listAgents()))) {
      throw new UsageException(
          "cannot resume: the unfinished attempt %s ran %s, and a rerun could hide a loss; %s"
              .formatted(
                  attemptDirectory,
                  ranLocally
                      ? "on this machine"
                      : "on the agents " + new TreeSet<>(info.placement().values()),
                  ranLocally ? "omit --inventory" : "pass the same --inventory"));
    }
  }

  static boolean hasEvidence(Path attemptDirectory) throws IOException {
    return TrialFiles.hasOutcome(attemptDirectory)
        || new AttemptDirectory(attemptDirectory).hasFindings();
  }

  private static boolean hasRecording(Path attemptDirectory) {
    return Files.exists(attemptDirectory.resolve(TrialFiles.RECORDING).resolve(Manifest.FILE_NAME));
  }

  private static UsageException createRefusal(Path attemptDirectory, String problem) {
    return new UsageException(
        "cannot resume: %s %s, and a rerun could hide a loss; restore it, or start a new campaign"
            .formatted(attemptDirectory, problem));
  }
}
