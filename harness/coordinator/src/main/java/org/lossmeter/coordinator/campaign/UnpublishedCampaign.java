package org.lossmeter.coordinator.campaign;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.coordinator.RunOptions;
import org.lossmeter.report.CampaignFiles;

/** Recognizes the output directory of a run that has not written its first result. */
public final class UnpublishedCampaign {
  private static final Set<String> STARTUP_FILE_NAMES =
      Set.of(
          OutputLock.FILE_NAME,
          OutputLock.LOST_AND_FOUND_NAME,
          CampaignIdentity.FILE_NAME + DurableFiles.TEMPORARY_SUFFIX,
          CampaignIdentity.FILE_NAME,
          RunOptions.DATA_DIRECTORY_NAME,
          AttemptKey.TRIALS_DIRECTORY_NAME,
          CampaignManifests.FILE_NAME + DurableFiles.TEMPORARY_SUFFIX,
          CampaignManifests.FILE_NAME,
          CampaignFiles.CAMPAIGN_JSON + DurableFiles.TEMPORARY_SUFFIX);

  private UnpublishedCampaign() {}

  /** Returns false if the campaign has a known result or finding, which a report must not omit. */
  public static boolean matchesDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
      return false;
    }
    try (Stream<Path> entries = Files.list(directory)) {
      if (!entries.allMatch(entry -> STARTUP_FILE_NAMES.contains(entry.getFileName().toString()))) {
        return false;
      }
    }
    for (Path attemptDirectory : AttemptKey.listDirectories(directory)) {
      if (ResumeCheck.hasEvidence(attemptDirectory)) {
        return false;
      }
    }
    return CampaignIdentity.readFrom(directory)
        .flatMap(identity -> StateDirectory.findManifest(identity.campaignId()))
        .map(manifest -> manifest.findings().isEmpty())
        .orElse(true);
  }
}
