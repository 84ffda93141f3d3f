package org.lossmeter.recording;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.lossmeter.common.Json;
import org.lossmeter.common.UsageException;
import org.lossmeter.recording.file.AnomalyTable;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.file.PackedTable;
import org.lossmeter.recording.file.ReadTable;
import org.lossmeter.recording.file.RecordingTables;
import org.lossmeter.recording.file.SampleTable;
import org.lossmeter.recording.history.RoundSamples;
import org.lossmeter.recording.observation.Observations;

/** Reads a committed recording. It decodes only bytes whose checksum it has verified. */
public final class RecordingReader {
  private final Path directory;
  private final Manifest manifest;

  private RecordingReader(Path directory, Manifest manifest) {
    this.directory = directory;
    this.manifest = manifest;
  }

  /**
   * Reads the recording in {@code directory}.
   *
   * @throws DamagedRecordingException if a file is missing, altered or malformed
   * @throws UsageException if the recording is intact but has another format version
   */
  public static Recording read(Path directory) throws IOException {
    RecordingReader reader = open(directory);
    int formatVersion = reader.readFormatVersion();
    if (formatVersion != TrialRecord.FORMAT_VERSION) {
      reader.manifest.verifyFiles(directory);
      throw new UsageException(
          directory
              + " has format_version "
              + formatVersion
              + "; this build records version "
              + TrialRecord.FORMAT_VERSION
              + ", and only imports earlier ones");
    }
    return reader.readTables(reader.readCurrentTrial());
  }

  /** Reads only the manifest. Every other method throws a {@link DamagedRecordingException} too. */
  public static RecordingReader open(Path directory) throws IOException {
    return new RecordingReader(directory, Manifest.parse(Manifest.readText(directory)));
  }

  public int readFormatVersion() throws IOException {
    return decodeFile(
        Manifest.TRIAL,
        content -> decodeJson(content, JsonNode.class).required("format_version").asInt());
  }

  public <T> T readTrial(Class<T> type) throws IOException {
    return decodeFile(Manifest.TRIAL, content -> decodeJson(content, type));
  }

  /** Returns {@code trial} with the content of the other files. */
  public Recording readTables(TrialRecord trial) throws IOException {
    Map<String, IdentitySet> validBySource = new HashMap<>();
    validBySource.put(
        AnomalyTable.STATE, decodeFile(Manifest.STATE, RecordingTables::decodeIdentities));
    validBySource.put(
        AnomalyTable.LOG, decodeFile(Manifest.LOG, RecordingTables::decodeIdentities));
    ReadTable readTable = new ReadTable(validBySource);
    Markers markers =
        manifest.listFiles().contains(Manifest.PACKED)
            ? decodeFile(Manifest.PACKED, content -> PackedTable.decode(content, readTable))
            : decodeFile(Manifest.MARKERS, RecordingTables::decodeMarkers);
    if (manifest.listFiles().contains(Manifest.READS)) {
      decodeFile(Manifest.READS, readTable::decode);
    }
    Function<String, RowScan> scans =
        decodeFile(Manifest.ANOMALIES, content -> AnomalyTable.decode(content, validBySource));
    Map<String, ReadRows> reads = new HashMap<>();
    for (String name : readTable.getNames()) {
      reads.put(
          name,
          new ReadRows(
              scans.apply(AnomalyTable.formatSource(name, AnomalyTable.STATE)),
              scans.apply(AnomalyTable.formatSource(name, AnomalyTable.LOG)),
              scans.apply(AnomalyTable.formatSource(name, ReadTable.MISSING)).valid()));
    }
    return new Recording(
        trial,
        decodeFile(Manifest.EVENTS, RecordingTables::decodeEvents),
        readOutcomes(),
        markers,
        scans.apply(AnomalyTable.STATE),
        scans.apply(AnomalyTable.LOG),
        reads,
        manifest.listFiles().contains(Manifest.BALANCES)
            ? decodeFile(Manifest.BALANCES, RecordingTables::decodeBalances)
            : List.of(),
        manifest.listFiles().contains(Manifest.PLANTED)
            ? decodeFile(Manifest.PLANTED, RecordingTables::decodeIdentities)
            : new IdentitySet());
  }

  private TrialRecord readCurrentTrial() throws IOException {
    TrialRecord trial = readTrial(TrialRecord.class);
    Observations observed = trial.observations();
    if (observed == null || !manifest.listFiles().contains(Manifest.SAMPLES)) {
      return trial;
    }
    return decodeFile(
        Manifest.SAMPLES,
        content ->
            trial.withObservations(
                observed.replaceSamples(SampleTable.decode(content, RoundSamples.class))));
  }

  private Outcomes readOutcomes() throws IOException {
    Outcomes outcomes = decodeFile(Manifest.OUTCOMES, RecordingTables::decodeOutcomes);
    return manifest.listFiles().contains(Manifest.ORIGINS)
        ? decodeFile(Manifest.ORIGINS, content -> RecordingTables.decodeOrigins(content, outcomes))
        : outcomes;
  }

  private static <T> T decodeJson(InputStream content, Class<T> type) {
    try {
      return Json.fromBytes(content.readAllBytes(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private <T> T decodeFile(String fileName, Function<InputStream, T> decoder) throws IOException {
    try {
      return manifest.readVerified(directory, fileName, decoder);
    } catch (IllegalArgumentException | ArithmeticException | UncheckedIOException e) {
      throw new DamagedRecordingException(fileName + " is malformed: " + e.getMessage(), e);
    }
  }
}
