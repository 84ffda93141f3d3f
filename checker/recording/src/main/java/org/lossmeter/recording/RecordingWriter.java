package org.lossmeter.recording;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.common.StreamedContent;
import org.lossmeter.recording.file.AnomalyTable;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.file.PackedTable;
import org.lossmeter.recording.file.ReadTable;
import org.lossmeter.recording.file.RecordingTables;
import org.lossmeter.recording.file.SampleTable;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;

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
    StringBuilder checksums = new StringBuilder();
    for (Map.Entry<String, StreamedContent> file : encodeFiles(recording).entrySet()) {
      DurableFiles.replace(directory.resolve(file.getKey()), file.getValue());
      checksums.append(Manifest.formatLine(directory.resolve(file.getKey())));
    }
    return checksums.toString();
  }

  /**
   * Verifies the files in {@code directory} against {@code checksums}, then durably writes {@code
   * SHA256SUMS}.
   *
   * @throws DamagedRecordingException if a file is missing or differs
   */
  public static void commit(Path directory, String checksums) throws IOException {
    Manifest manifest = Manifest.parse(checksums);
    manifest.verifyFiles(directory);
    for (String fileName : manifest.listFiles()) {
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

  static SortedMap<String, StreamedContent> encodeFiles(Recording recording) {
    SortedMap<String, StreamedContent> files = new TreeMap<>();

    files.put(Manifest.EVENTS, RecordingTables.encodeEvents(recording.events()));
    files.put(Manifest.OUTCOMES, RecordingTables.encodeOutcomes(recording.outcomes()));
    files.put(Manifest.STATE, RecordingTables.encodeIdentities(recording.state().valid()));
    files.put(Manifest.LOG, RecordingTables.encodeIdentities(recording.log().valid()));
    files.put(Manifest.ANOMALIES, AnomalyTable.encode(recording));
    if (!recording.outcomes().getAcksByOrigin().isEmpty()) {
      files.put(
          Manifest.ORIGINS, RecordingTables.encodeOrigins(recording.outcomes().getAcksByOrigin()));
    }
    TrialRecord trial = extractSamples(recording.trial(), files);
    if (PackedTable.isNeededFor(recording)) {
      files.put(Manifest.TRIAL, output -> output.write(Json.toBytes(trial)));
      files.put(Manifest.PACKED, PackedTable.encode(recording.markers(), recording.reads()));
    } else {
      files.put(Manifest.TRIAL, output -> Json.writeIndented(trial, output));
      files.put(Manifest.MARKERS, RecordingTables.encodeMarkers(recording.markers()));
      if (!recording.reads().isEmpty()) {
        files.put(Manifest.READS, ReadTable.encode(recording.reads()));
      }
    }
    if (!recording.balances().isEmpty()) {
      files.put(Manifest.BALANCES, RecordingTables.encodeBalances(recording.balances()));
    }
    if (!recording.planted().isEmpty()) {
      files.put(Manifest.PLANTED, RecordingTables.encodeIdentities(recording.planted()));
    }
    return files;
  }

  /** Adds the table of the samples to {@code files}, and returns {@code trial} without them. */
  private static TrialRecord extractSamples(TrialRecord trial, Map<String, StreamedContent> files) {
    Observations observed = trial.observations();
    if (observed == null) {
      return trial;
    }
    List<RoundSamples> samples = observed.rounds().stream().map(RoundObservation::samples).toList();
    if (samples.stream().allMatch(RoundSamples.NONE::equals)) {
      return trial;
    }
    files.put(Manifest.SAMPLES, SampleTable.encode(samples));
    return trial.withObservations(observed.removeSamples());
  }
}
