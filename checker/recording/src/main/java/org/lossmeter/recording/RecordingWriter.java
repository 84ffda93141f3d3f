package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.file.AnomalyTable;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.file.ReadTable;
import org.lossmeter.recording.file.RecordingTables;

/**
 * Writes a recording in two steps. {@link #writeFiles} stages the data; {@link #commit} adds {@code
 * SHA256SUMS} once the ledger has decided the digest. A directory without that file is no
 * recording.
 */
public final class RecordingWriter {
  private RecordingWriter() {}

  /**
   * Durably writes the data files, creating {@code directory}, and returns the text of {@code
   * SHA256SUMS}.
   */
  public static String writeFiles(Recording recording, Path directory) throws IOException {
    Files.createDirectories(directory);
    DurableFiles.syncParent(directory);
    return writeFile(directory, Manifest.ANOMALIES, AnomalyTable.encode(recording))
        + (recording.balances().isEmpty()
            ? ""
            : writeFile(
                directory, Manifest.BALANCES, RecordingTables.encodeBalances(recording.balances())))
        + writeFile(directory, Manifest.EVENTS, RecordingTables.encodeEvents(recording.events()))
        + writeFile(
            directory, Manifest.LOG, RecordingTables.encodeIdentities(recording.log().valid()))
        + writeFile(directory, Manifest.MARKERS, RecordingTables.encodeMarkers(recording.markers()))
        + writeFile(
            directory, Manifest.OUTCOMES, RecordingTables.encodeOutcomes(recording.outcomes()))
        + (recording.reads().isEmpty()
            ? ""
            : writeFile(directory, Manifest.READS, ReadTable.encode(recording.reads())))
        + writeFile(
            directory, Manifest.STATE, RecordingTables.encodeIdentities(recording.state().valid()))
        + writeFile(
            directory, Manifest.TRIAL, output -> Json.writeIndented(recording.trial(), output));
  }

  /**
   * Verifies the files in {@code directory} against {@code checksums}, then durably writes {@code
   * SHA256SUMS}.
   *
   * @throws DamagedRecordingException if a file is missing or differs
   */
  public static void commit(Path directory, String checksums) throws IOException {
    Manifest manifest = Manifest.parse(checksums);
    for (String fileName : manifest.listFiles()) {
      manifest.verifyFile(directory, fileName);
      // The file may be a copy that its writer did not fsync.
      DurableFiles.sync(directory.resolve(fileName));
    }
    DurableFiles.sync(directory);
    DurableFiles.syncParent(directory);
    DurableFiles.replace(directory.resolve(Manifest.FILE_NAME), checksums.getBytes(UTF_8));
  }

  /** Returns the recording's digest: the SHA-256 of the text of {@code SHA256SUMS}. */
  public static String computeDigest(String checksums) {
    return Sha256.computeHex(checksums.getBytes(UTF_8));
  }

  private static String writeFile(Path directory, String fileName, StreamedContent content)
      throws IOException {
    DurableFiles.replace(directory.resolve(fileName), content);
    return Manifest.formatLine(directory.resolve(fileName));
  }
}
