package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.lossmeter.control.CampaignManifest;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.report.AttemptReader;
import org.lossmeter.report.CampaignResult;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.CampaignSeal;
import org.lossmeter.result.TrialSummary;

/**
 * Detects copies of a campaign that predate a finding or a follow-up in the {@link StateDirectory}.
 */
public final class StaleCopyCheck {
  private StaleCopyCheck() {}

  /**
   * Returns one line for each finding that neither {@code trials} nor their {@code
   * campaignDirectories} hold.
   */
  public static List<String> listProblems(List<Path> campaignDirectories, List<TrialSummary> trials)
      throws IOException {
    KnownFindings known = new KnownFindings();
    for (String campaignId : TrialSummary.listCampaignIds(trials)) {
      StateDirectory.findManifest(campaignId).ifPresent(known::addManifest);
    }
    Map<String, CampaignManifest.Finding> omitted =
        known.listOmitted(TrialSummary.listAttempts(trials));
    for (Path campaignDirectory : campaignDirectories) {
      if (!omitted.isEmpty()) {
        removeStoredFindings(campaignDirectory, known, omitted);
      }
    }
    List<String> problems = new ArrayList<>();
    omitted.forEach(
        (attemptId, finding) ->
            problems.add(
                "attempt %s of trial %s %s according to %s, but this copy of the campaign lacks that evidence; use a later copy"
                    .formatted(
                        attemptId,
                        finding.trialId(),
                        KnownFindings.describeFinding(finding),
                        StateDirectory.findPath())));
    return problems;
  }

  /** Returns one line for each unsealed follow-up of {@code result}'s campaigns that it lacks. */
  public static List<String> listOmittedFollowUps(CampaignResult result) {
    return result.campaigns().stream()
        .flatMap(campaign -> StateDirectory.findManifest(campaign.campaignId()).stream())
        .filter(CampaignManifest::open)
        .map(manifest -> CampaignSeal.formatNextId(manifest.campaignId(), manifest.seals()))
        .filter(campaignId -> !result.scope().includedIds().contains(campaignId))
        .map(
            campaignId ->
                "follow-up campaign %s is unsealed according to %s, but this copy of the campaign lacks it; use a later copy"
                    .formatted(campaignId, StateDirectory.findPath()))
        .toList();
  }

  /** A running campaign's files, and a killed one's, may be newer than its result or manifest. */
  private static void removeStoredFindings(
      Path campaignDirectory, KnownFindings known, Map<String, CampaignManifest.Finding> omitted)
      throws IOException {
    for (Path directory : AttemptKey.listDirectories(campaignDirectory)) {
      AttemptInfo info = AttemptInfo.readFrom(directory).orElse(null);
      if (info != null
          && omitted.containsKey(info.attemptId())
          && hasFinding(campaignDirectory, new AttemptDirectory(directory), info, known)) {
        omitted.remove(info.attemptId());
      }
    }
  }

  /** The findings are deleted after the recording has arrived, so they are read first. */
  private static boolean hasFinding(
      Path campaignDirectory, AttemptDirectory directory, AttemptInfo info, KnownFindings known)
      throws IOException {
    long expectedRevision =
        Objects.requireNonNull(known.getFindings().get(info.attemptId())).revision();
    try {
      long revision = directory.countSegments();
      // An abort adds a finding without a revision, so an equal revision proves nothing.
      return revision > expectedRevision
          || directory.hasCommittedRecording()
          || (revision == expectedRevision
              && !known
                  .listOmitted(summarizeFiles(campaignDirectory, directory, info))
                  .containsKey(info.attemptId()));
    } catch (IOException | UncheckedIOException deleted) {
      return directory.hasCommittedRecording();
    }
  }

  private static List<AttemptSummary> summarizeFiles(
      Path campaignDirectory, AttemptDirectory directory, AttemptInfo info) throws IOException {
    AttemptSummary findings =
        AttemptReader.summarizeUnrecorded(
            campaignDirectory, directory.path(), directory.analyzeFindings(info));
    return TrialFiles.hasOutcome(directory.path())
        ? List.of(findings, AttemptReader.readSummary(campaignDirectory, directory.path()))
        : List.of(findings);
  }
}
