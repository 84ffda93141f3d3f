package org.lossmeter.report;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.lossmeter.recording.ReadRows;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingReader;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.observation.ReadObservation;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.rules.trial.Cuts;
import org.lossmeter.rules.trial.VerifiedRows;

/**
 * Writes the content of a format 2 recording in the current representation, and prints the size of
 * each file. The output keeps the old {@code trial.json}, so it serves only as a measurement.
 *
 * <p>Arguments: {@code RECORDING_DIRECTORY OUTPUT_DIRECTORY}. Results are in
 * journal/recording-size.md.
 */
public final class RecordingSizeBenchmark {
  private RecordingSizeBenchmark() {}

  public static void main(String[] args) throws IOException {
    Recording recording = RecordingReader.read(Path.of(args[0]));
    Path outputDirectory = Path.of(args[1]);
    String checksums =
        RecordingWriter.writeFiles(recording.withReads(omitOlderRows(recording)), outputDirectory);
    long totalBytes = 0;
    for (String fileName : Manifest.parse(checksums).listFiles()) {
      long bytes = Files.size(outputDirectory.resolve(fileName));
      totalBytes += bytes;
      System.out.println(fileName + " " + bytes);
    }
    System.out.println("total " + totalBytes);
  }

  private static Map<String, ReadRows> omitOlderRows(Recording recording) {
    int slotCount = recording.trial().settings().at("/load/clients").asInt();
    Map<String, ReadRows> reads = new HashMap<>(recording.reads());
    VerifiedRows verified = VerifiedRows.createEmpty();
    for (RoundObservation round : recording.trial().observations().rounds()) {
      for (ReadObservation read : round.intermediateReads()) {
        reads.put(read.name(), omitOlderRows(verified, reads.get(read.name())));
      }
      String name = round.read().name();
      if (name != null) {
        reads.put(name, omitOlderRows(verified, reads.get(name)));
        verified =
            verified.addRound(
                reads.get(name),
                Cuts.findCut(recording.markers().decodeStep(name), slotCount).orElseThrow());
      }
    }
    return reads;
  }

  /** Assumes that the node had every verified row. */
  private static ReadRows omitOlderRows(VerifiedRows verified, ReadRows rows) {
    return verified.omitOlderRows(
        rows, verified.identities().subtract(rows.state().valid()).getCardinality());
  }
}
