package org.lossmeter.report;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.file.Manifest;

/** The names of the files in a trial directory that reports read or write. */
public final class TrialFiles {
  public static final String RECORDING = "recording";
  public static final String RESULT = "result.json";
  public static final String METRICS = "metrics.json";
  public static final String REPORT = "report.html";
  public static final String LOGS = "logs";

  private TrialFiles() {}

  /** Returns whether {@code attemptDirectory} has a recording or a result, complete or not. */
  public static boolean hasOutcome(Path attemptDirectory) {
    return Stream.of(RECORDING, RESULT)
        .anyMatch(
            name -> !Files.notExists(attemptDirectory.resolve(name), LinkOption.NOFOLLOW_LINKS));
  }

  /**
   * Returns the recording directory for a trial directory, or for the recording directory itself.
   *
   * @throws UsageException if {@code directory} is neither
   */
  public static Path locateRecording(Path directory) {
    if (Files.isDirectory(directory.resolve(RECORDING))
        || Files.exists(directory.resolve(RESULT))) {
      return directory.resolve(RECORDING);
    }
    if (Manifest.LISTED_FILES.stream().anyMatch(name -> Files.exists(directory.resolve(name)))) {
      return directory;
    }
    if (Files.exists(directory.resolve(CampaignFiles.CAMPAIGN_JSON))) {
      throw new UsageException(
          directory + " is a campaign; pass the directory of one of its trials");
    }
    throw new UsageException(
        directory
            + (Files.isDirectory(directory) ? " holds no recording" : " is not a directory")
            + "; expected the --output directory of a trial");
  }
}
