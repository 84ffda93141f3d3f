package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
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
import org.lossmeter.result.TrialResult;

/**
 * Keeps the outcome of an attempt's analysis in {@code summary.json}, so that a resumed campaign
 * and a report need only hash its files. The command {@code verify} never reads it.
 */
public final class SummaryCache {
  static final String FILE_NAME = "summary.json";

  /** {@code resultDigest} is the SHA-256 that {@code result.json} must have. */
  public record Entry(AttemptSummary summary, @Nullable String fault, String resultDigest) {}

  private record Document(@Nullable Entry entry, @Nullable String checksum) {}

  private SummaryCache() {}

  /**
   * Summarizes and caches {@code result}, which the caller computed from the recording in {@code
   * attemptDirectory}.
   */
  public static AttemptSummary addResult(
      Path campaignDirectory, Path attemptDirectory, TrialResult result) throws IOException {
    Entry entry =
        new Entry(
            AttemptReader.readSummary(campaignDirectory, attemptDirectory, result),
            result.fault(),
            Sha256.computeHex(result::writeJson));
    DurableFiles.replaceWithoutSync(
        attemptDirectory.resolve(FILE_NAME),
        Json.toBytes(new Document(entry, computeChecksum(entry))));
    return entry.summary();
  }

  /**
   * Returns the entry only if it is unaltered, and this build computed it from exactly the files of
   * the attempt's recording.
   */
  public static Optional<Entry> findEntry(Path campaignDirectory, Path attemptDirectory) {
    String directory = AttemptReader.relativizePath(campaignDirectory, attemptDirectory);
    return readCurrentEntry(attemptDirectory)
        .filter(entry -> directory.equals(entry.summary().directory()));
  }

  /**
   * Parses {@code result.json} if the cache proves that the recording gives it, and otherwise
   * analyzes the recording.
   */
  public static TrialResult loadResult(Path attemptDirectory) throws IOException {
    Path resultFile = attemptDirectory.resolve(TrialFiles.RESULT);
    Optional<Entry> entry = readCurrentEntry(attemptDirectory);
    if (entry.isPresent() && Files.exists(resultFile)) {
      byte[] content = Files.readAllBytes(resultFile);
      if (Sha256.computeHex(content).equals(entry.get().resultDigest())) {
        return Json.fromBytes(content, TrialResult.class);
      }
    }
    return TrialAnalyzer.analyze(attemptDirectory.resolve(TrialFiles.RECORDING));
  }

  private static Optional<Entry> readCurrentEntry(Path attemptDirectory) {
    try {
      Document document =
          Json.getMapper().readValue(attemptDirectory.resolve(FILE_NAME).toFile(), Document.class);
      if (document == null || document.entry() == null) {
        return Optional.empty();
      }
      Entry entry = document.entry();
      boolean current =
          computeChecksum(entry).equals(document.checksum())
              && computeVerifiedDigest(attemptDirectory.resolve(TrialFiles.RECORDING))
                  .equals(entry.summary().recordingDigest());
      return current ? Optional.of(entry) : Optional.empty();
    } catch (IOException missingOrDamaged) {
      return Optional.empty();
    }
  }

  private static String computeVerifiedDigest(Path recordingDirectory) throws IOException {
    String checksums = Manifest.readText(recordingDirectory);
    Manifest.parse(checksums).verifyFiles(recordingDirectory);
    return RecordingWriter.computeDigest(checksums);
  }

  private static String computeChecksum(Entry entry) {
    return Sha256.computeHex(Json.toBytes(List.of(BuildInfo.getVersion(), entry)));
  }
}
