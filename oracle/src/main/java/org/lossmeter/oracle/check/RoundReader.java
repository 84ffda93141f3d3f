package org.lossmeter.oracle.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Divides a recording's writes into rounds, by the cut markers of its reads. */
final class RoundReader {
  private final RecordedRanges ranges;
  private final IdentitySet finalState;
  private final JsonNode result;
  private final IdentitySet issued;
  private final WireHistory wire;

  RoundReader(TrialFiles files, JsonNode result, IdentitySet issued, WireHistory wire)
      throws IOException {
    this.result = result;
    this.issued = issued;
    this.wire = wire;
    ranges = new RecordedRanges(files);
    finalState = files.readIdentities("state.csv");
  }

  List<RecordedRound> listRounds() {
    int roundCount = Math.max(1, result.path("rounds").size());
    List<RecordedRound> rounds = new ArrayList<>();
    List<IdentitySet> laterLosses =
        result.at("/trial/format_version").asInt() < 3
            ? Collections.nCopies(roundCount, new IdentitySet())
            : findLaterLosses(roundCount);
    IdentitySet remaining = laterLosses.stream().reduce(issued, IdentitySet::subtractSet);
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
              ranges.markersByStep,
              writes.unionWith(laterLosses.get(index)),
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
        wire.findMarkerMillis(ranges.getMarkers(name)),
        read.required("end_millis").asLong() - read.required("start_millis").asLong(),
        beforeCut,
        beforeCut
            .subtractSet(findWritesBeforeCut(read.path("since").asText()))
            .unionWith(ranges.getRows(name, "missing")),
        ranges.getRows(name, "log").subtractSet(ranges.getRows(name, "state")));
  }

  /** A client without the marker precedes the cut if its replacement has the marker. */
  private IdentitySet findWritesBeforeCut(String readName) {
    Map<Integer, Marker> markers = ranges.getMarkers(readName);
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

  /** Returns, by round index, the writes of earlier rounds that the round is the first to lack. */
  private List<IdentitySet> findLaterLosses(int roundCount) {
    List<IdentitySet> losses = new ArrayList<>();
    IdentitySet neverAbsent = issued;
    IdentitySet verified = new IdentitySet();
    for (int index = 0; index < roundCount; index++) {
      JsonNode round = result.at("/trial/observations/rounds/" + index);
      IdentitySet candidates = neverAbsent.intersectWith(verified);
      for (JsonNode read :
          Stream.concat(
                  round.path("intermediate_reads").valueStream(), Stream.of(round.path("read")))
              .filter(entry -> entry.has("name"))
              .toList()) {
        RecordedRead parsed = parseRead(read);
        neverAbsent =
            neverAbsent.subtractSet(
                parsed.covered().subtractSet(ranges.getRows(read.path("name").asText(), "state")));
        verified = parsed.beforeCut();
      }
      losses.add(
          candidates.subtractSet(
              index == roundCount - 1 ? neverAbsent.intersectWith(finalState) : neverAbsent));
    }
    return losses;
  }
}
