package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Divides a recording's writes into rounds, by the cut markers of its reads. */
final class RoundReader {
  private final Map<String, Map<Integer, Marker>> markersByStep = new HashMap<>();
  private final Map<String, IdentitySet> rowsBySource = new HashMap<>();
  private final JsonNode result;
  private final IdentitySet issued;
  private final WireHistory wire;

  RoundReader(TrialFiles files, JsonNode result, IdentitySet issued, WireHistory wire)
      throws IOException {
    this.result = result;
    this.issued = issued;
    this.wire = wire;
    files.readRecordingRows(
        "markers.csv",
        row ->
            markersByStep
                .computeIfAbsent(row.get("step"), unused -> new HashMap<>())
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

  List<RecordedRound> listRounds() {
    int roundCount = Math.max(1, result.path("rounds").size());
    List<RecordedRound> rounds = new ArrayList<>();
    IdentitySet remaining = issued;
    for (int index = 0; index < roundCount; index++) {
      JsonNode observation = result.at("/trial/observations/rounds/" + index);
      RecordedRead read =
          observation.path("read").has("name") ? parseRead(observation.path("read")) : null;
      IdentitySet writes =
          (read == null || index == roundCount - 1)
              ? remaining
              : remaining.intersectWith(read.beforeCut());
      remaining = remaining.subtractSet(writes);
      rounds.add(
          new RecordedRound(
              index + 1,
              result.path("rounds").has(index) ? result.path("rounds").path(index) : result,
              observation,
              observation.has("draw")
                  ? observation.at("/draw/steps")
                  : result.at("/trial/settings/fault/steps"),
              markersByStep,
              writes,
              read,
              observation.path("intermediate_reads").valueStream().map(this::parseRead).toList()));
    }
    return rounds;
  }

  private RecordedRead parseRead(JsonNode read) {
    String name = read.required("name").asText();
    IdentitySet beforeCut = findWritesBeforeCut(name);
    return new RecordedRead(
        read.required("node").asText(),
        wire.findMarkerMillis(markersByStep.getOrDefault(name, Map.of())),
        read.required("end_millis").asLong() - read.required("start_millis").asLong(),
        beforeCut,
        beforeCut.subtractSet(findWritesBeforeCut(read.path("since").asText())),
        getRows(name, "log").subtractSet(getRows(name, "state")));
  }

  /** A client without the marker precedes the cut if its replacement has the marker. */
  private IdentitySet findWritesBeforeCut(String readName) {
    Map<Integer, Marker> markers = markersByStep.getOrDefault(readName, Map.of());
    int clientCount = result.requiredAt("/trial/settings/load/clients").asInt();
    IdentitySet writes = new IdentitySet();
    markers.forEach(
        (clientId, marker) -> {
          writes.addRange(clientId, 1, Objects.requireNonNullElse(marker.before(), 0L));
          for (int replacedId = clientId - clientCount;
              replacedId > 0 && !markers.containsKey(replacedId);
              replacedId -= clientCount) {
            writes.addRange(replacedId, 1, issued.getSequences(replacedId).length());
          }
        });
    return writes.intersectWith(issued);
  }

  private IdentitySet getRows(String readName, String source) {
    return rowsBySource.computeIfAbsent(readName + "/" + source, unused -> new IdentitySet());
  }
}
