package org.lossmeter.oracle.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.apache.commons.csv.CSVRecord;

/** The markers of a recording and the rows of its reads under load, from plain or packed files. */
final class RecordedRanges {
  private static final String PACKED_FILE = "recording/markers-and-reads.csv.gz";

  final Map<String, Map<Integer, Marker>> markersByStep = new HashMap<>();
  private final Map<String, IdentitySet> rowsBySource = new HashMap<>();
  private final Map<String, Long> endBySourceAndClient = new HashMap<>();

  RecordedRanges(TrialFiles files) throws IOException {
    if (files.hasFile(PACKED_FILE)) {
      TrialFiles.readRows(
          new InputStreamReader(
              new GZIPInputStream(Files.newInputStream(files.directory().resolve(PACKED_FILE))),
              UTF_8),
          this::addPackedLine);
      return;
    }
    files.readRecordingRows(
        "markers.csv",
        row ->
            getMarkers(row.get("step"))
                .put(Integer.valueOf(row.get("client_id")), Marker.parseRow(row)));
    if (files.hasFile("recording/reads.csv")) {
      files.readRecordingRows(
          "reads.csv",
          row -> {
            if (!row.get("source").isEmpty()) {
              TrialFiles.addRow(getRows(row.get("read"), row.get("source")), row);
            }
          });
    }
  }

  IdentitySet getRows(String readName, String source) {
    return rowsBySource.computeIfAbsent(readName + "/" + source, unused -> new IdentitySet());
  }

  Map<Integer, Marker> getMarkers(String step) {
    return markersByStep.computeIfAbsent(step, unused -> new HashMap<>());
  }

  private void addPackedLine(CSVRecord line) {
    if (line.get("client_deltas").isEmpty()) {
      return;
    }
    String source = line.get("source");
    String[] clientDeltas = line.get("client_deltas").split(" ", -1);
    String[] startDeltas = line.get("start_deltas").split(" ", -1);
    String[] endOffsets = line.get("end_offsets").split(" ", -1);
    int clientId = 0;
    for (int index = 0; index < clientDeltas.length; index++) {
      clientId += Integer.parseInt(clientDeltas[index]);
      long endOffset = Long.parseLong(endOffsets[index]);
      long end =
          endBySourceAndClient.merge(
              source + "/" + clientId, Long.parseLong(startDeltas[index]) + endOffset, Long::sum);
      if (source.equals("marker")) {
        getMarkers(line.get("name")).put(clientId, new Marker(end - endOffset, end));
      } else {
        getRows(line.get("name"), source).addRange(clientId, end - endOffset, end);
      }
    }
  }
}
