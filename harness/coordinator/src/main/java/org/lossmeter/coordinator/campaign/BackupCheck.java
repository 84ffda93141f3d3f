package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.lossmeter.control.CampaignMarker;
import org.lossmeter.coordinator.attempt.AttemptDirectory;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.result.TrialSummary;

/** Detects copies of a campaign that predate a finding in the {@link StateDirectory}. */
public final class BackupCheck {
  private BackupCheck() {}

  /**
   * Returns one line for each finding that neither {@code trials} nor their {@code
   * campaignDirectories} hold.
   */
  public static List<String> listProblems(List<Path> campaignDirectories, List<TrialSummary> trials)
      throws IOException {
    KnownFindings known = new KnownFindings();
    for (String campaignId : TrialSummary.listCampaignIds(trials)) {
      StateDirectory.findMarker(campaignId)
          .ifPresent(marker -> marker.findings().forEach(known::addFinding));
    }
    Map<String, CampaignMarker.Finding> omitted =
        known.listOmitted(TrialSummary.listAttempts(trials));
    for (Path campaignDirectory : campaignDirectories) {
      if (!omitted.isEmpty()) {
        removeStoredFindings(campaignDirectory, omitted);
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

  /** A running campaign's files, and a killed one's, may be newer than its result or marker. */
  private static void removeStoredFindings(
      Path campaignDirectory, Map<String, CampaignMarker.Finding> omitted) throws IOException {
    for (Path directory : AttemptKey.listDirectories(campaignDirectory)) {
      String attemptId = AttemptInfo.readFrom(directory).map(AttemptInfo::attemptId).orElse("");
      CampaignMarker.Finding finding = omitted.get(attemptId);
      if (finding != null && hasRevision(new AttemptDirectory(directory), finding.revision())) {
        omitted.remove(attemptId);
      }
    }
  }

  /** The findings are deleted after the recording has arrived, so they are read first. */
  private static boolean hasRevision(AttemptDirectory directory, long revision) throws IOException {
    try {
      return directory.readFindingsRevision() >= revision || directory.hasCommittedRecording();
    } catch (IOException | UncheckedIOException deleted) {
      return directory.hasCommittedRecording();
    }
  }
}
