package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.common.BuildInfo;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.result.AttemptSummary;

/**
 * Keeps an attempt's summary in {@code summary.json}, so that a resumed campaign need not analyze
 * its recording again. Verification never reads it.
 */
public final class SummaryCache {
  static final String FILE_NAME = "summary.json";

  private record Entry(@Nullable AttemptSummary summary, @Nullable String checksum) {}

  private SummaryCache() {}

  public static void writeSummary(Path attemptDirectory, AttemptSummary summary)
      throws IOException {
    DurableFiles.replaceWithoutSync(
        attemptDirectory.resolve(FILE_NAME),
        Json.toBytes(new Entry(summary, computeChecksum(summary))));
  }

  /**
   * Returns the summary only if it is unaltered, and this build computed it from exactly the files
   * of the attempt's recording.
   */
  public static Optional<AttemptSummary> readSummary(
      Path campaignDirectory, Path attemptDirectory) {
    try {
      Entry entry =
          Json.getMapper().readValue(attemptDirectory.resolve(FILE_NAME).toFile(), Entry.class);
      if (entry == null || entry.summary() == null) {
        return Optional.empty();
      }
      AttemptSummary summary = entry.summary();
      boolean current =
          computeChecksum(summary).equals(entry.checksum())
              && AttemptReader.relativizePath(campaignDirectory, attemptDirectory)
                  .equals(summary.directory())
              && computeVerifiedDigest(attemptDirectory.resolve(TrialFiles.RECORDING))
                  .equals(summary.recordingDigest());
      return current ? Optional.of(summary) : Optional.empty();
    } catch (IOException missingOrDamaged) {
      return Optional.empty();
    }
  }

  private static String computeVerifiedDigest(Path recordingDirectory) throws IOException {
    String checksums = Manifest.readText(recordingDirectory);
    Manifest.parse(checksums).verifyFiles(recordingDirectory);
    return RecordingWriter.computeDigest(checksums);
  }

  private static String computeChecksum(AttemptSummary summary) {
    return Sha256.computeHex(Json.toBytes(List.of(BuildInfo.getVersion(), summary)));
  }
}
