package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.lossmeter.common.UsageException;
import org.lossmeter.coordinator.attempt.AttemptInfo;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.report.CampaignFiles;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.result.AttemptSummary;
import org.lossmeter.result.TrialSummary;
import org.lossmeter.rules.campaign.AttemptRules;

/** Refuses to resume a campaign whose rerun of a trial would hide an earlier attempt's result. */
final class ResumeCheck {
  private ResumeCheck() {}

  /**
   * Checks that each attempt in {@code campaign.json} that may have lost a write still exists.
   *
   * @param fetchableDigests the digests of the recordings that agents hold
   * @throws UsageException if one is neither in {@code campaignDirectory} nor fetchable
   */
  static void requirePublishedAttempts(Path campaignDirectory, Set<String> fetchableDigests)
      throws IOException {
    if (!Files.exists(campaignDirectory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      return;
    }
    for (AttemptSummary attempt :
        TrialSummary.listAttempts(CampaignFiles.read(campaignDirectory).trials())) {
      Path directory = campaignDirectory.resolve(attempt.directory());
      if ((AttemptRules.hasMissingAck(attempt)
              || AttemptRules.isUnresolved(attempt)
              || attempt.hasFailedCalibration())
          && !fetchableDigests.contains(String.valueOf(attempt.recordingDigest()))
          && !(hasRecording(directory) && AttemptInfo.readFrom(directory).isPresent())) {
        throw createRefusal(
            directory, "is missing or incomplete, but ended as " + attempt.verdict().getLabel());
      }
    }
  }

  static boolean hasRecording(Path attemptDirectory) {
    return Files.exists(attemptDirectory.resolve(TrialFiles.RECORDING).resolve(Manifest.FILE_NAME));
  }

  static UsageException createRefusal(Path attemptDirectory, String problem) {
    return new UsageException(
        "cannot resume: %s %s, and a rerun could hide a loss; restore it, or start a new campaign"
            .formatted(attemptDirectory, problem));
  }
}
