package org.lossmeter.load.stream;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.lossmeter.common.DurableFiles;
import org.lossmeter.load.StreamReplay;
import org.lossmeter.recording.Marker;
import org.lossmeter.recording.Recording;
import org.lossmeter.recording.RecordingWriter;
import org.lossmeter.recording.RowScan;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.history.AckOrigin;
import org.lossmeter.recording.scan.StripedIdentitySet;
import org.lossmeter.report.TrialAnalyzer;
import org.lossmeter.report.TrialFiles;
import org.lossmeter.report.TrialReport;

/**
 * Takes synthetic writes from ledger entries and scanned rows to a trial directory, through the
 * production classes. Of every three writes one is present, one lost and one unanswered. It is in
 * this package because it encodes ledger entries.
 *
 * <p>Arguments: a recording whose {@code trial.json} is copied, the trial directory, the client
 * count and the lost writes per client.
 */
public final class FragmentedRecordingMain {
  private final int clientCount;
  private final long writesPerClient;

  private FragmentedRecordingMain(int clientCount, long lostPerClient) {
    this.clientCount = clientCount;
    this.writesPerClient = 3 * lostPerClient;
  }

  public static void main(String[] arguments) throws IOException {
    Path trialDirectory = Files.createDirectories(Path.of(arguments[1]));
    Path recordingDirectory = trialDirectory.resolve(TrialFiles.RECORDING);
    new FragmentedRecordingMain(Integer.parseInt(arguments[2]), Long.parseLong(arguments[3]))
        .writeRecording(
            TrialAnalyzer.analyze(Path.of(arguments[0]))
                .trial()
                .withFormatVersion(TrialRecord.FORMAT_VERSION),
            recordingDirectory);
    TrialReport.write(trialDirectory, TrialAnalyzer.analyze(recordingDirectory));
  }

  private void writeRecording(TrialRecord trial, Path directory) throws IOException {
    StreamReplay replay = replayLedger();
    RowScan rows = transferRows(directory.resolveSibling("rows"));
    Recording recording =
        new Recording(trial, List.of(), replay.buildOutcomes(), replay.buildMarkers(), rows, rows);
    RecordingWriter.commit(directory, RecordingWriter.writeFiles(recording, directory));
  }

  private StreamReplay replayLedger() {
    StreamReplay replay = new StreamReplay();
    EntryWriter writer = new EntryWriter(entry -> replay.acceptEntry("worker-1.1", entry));
    for (int clientId = 1; clientId <= clientCount; clientId++) {
      writer.writeRecord(RecordType.RESERVE, clientId, writesPerClient);
      writer.writeOrigin(clientId, new AckOrigin("database-1", "process-1", "1"));
      writer.writeMarker(new Marker(clientId, Marker.REFERENCE_STEP, 1, 2));
      for (long sequence = 1; sequence <= writesPerClient; sequence += 3) {
        writer.writeRecord(RecordType.ACKNOWLEDGED, clientId, 2);
        writer.writeRecord(RecordType.UNANSWERED, clientId, 1);
        writer.flushEntries();
      }
    }
    return replay;
  }

  private RowScan transferRows(Path file) throws IOException {
    StripedIdentitySet identities = new StripedIdentitySet();
    StripedIdentitySet.Inserter inserter = identities.createInserter();
    for (int clientId = 1; clientId <= clientCount; clientId++) {
      for (long sequence = 1; sequence <= writesPerClient; sequence += 3) {
        inserter.add(clientId, sequence);
      }
    }
    inserter.flush();
    DurableFiles.replace(file, RowScan.of(identities.getIdentities())::writeTo);
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      return RowScan.readFrom(input);
    }
  }
}
