package org.lossmeter.report;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.common.Sha256;
import org.lossmeter.recording.IdentitySet;
import org.lossmeter.recording.Outcome;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.Recording;
import org.lossmeter.result.Anomaly;
import org.lossmeter.result.Counts;
import org.lossmeter.result.LossWindow;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.WriteClass;
import org.lossmeter.rules.trial.AnomalyFinder;
import org.lossmeter.rules.trial.Classification;
import org.lossmeter.rules.trial.Rounds;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * Relates the results that were published with a format 1 recording to its current result. Format 1
 * has the same files as format 2 but no observations. Its results listed every range, and counted a
 * write that is only in the log as present.
 */
public final class Format1Migration {
  /** The properties of {@code result.json} whose wording depends on the build. */
  private static final Set<String> TEXT_PROPERTIES = Set.of("reason_details", "causes");

  private Format1Migration() {}

  /** Returns {@code counts} as format 1 published them: equal, unless a write is log-only. */
  public static Counts computePublishedCounts(Counts counts) {
    return new Counts(
        counts.issued(),
        counts.present() + counts.countLogOnly(),
        counts.lost(),
        counts.indeterminate() - counts.countLogOnly(),
        counts.acknowledgedPresent() + counts.acknowledgedLogOnly(),
        0,
        counts.unansweredPresent() + counts.unansweredLogOnly(),
        counts.unansweredAbsent() - counts.unansweredLogOnly(),
        0,
        counts.rejectedPresent() + counts.rejectedLogOnly(),
        counts.rejectedAbsent() - counts.rejectedLogOnly(),
        0,
        counts.uncoveredPresent() + counts.uncoveredLogOnly(),
        counts.uncoveredAbsent() - counts.uncoveredLogOnly(),
        0);
  }

  /**
   * Returns whether {@code resultFile} holds the format 1 form of {@code result}, the current
   * result of {@code recording}. Neither document is held in memory.
   */
  public static boolean matchesPublishedResult(
      Path resultFile, Recording recording, TrialResult result) throws IOException {
    JsonNode expected = convertResult(recording, result);
    String expectedDigest =
        Sha256.computeHex(output -> Json.getMapper().writeValue(output, expected));
    try {
      return Sha256.computeHex(output -> copyWithoutText(resultFile, output))
          .equals(expectedDigest);
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  private static void copyWithoutText(Path file, OutputStream output) throws IOException {
    try (JsonParser parser = Json.getMapper().createParser(file.toFile());
        JsonGenerator generator = Json.getMapper().createGenerator(output)) {
      while (parser.nextToken() != null) {
        if (parser.hasToken(JsonToken.FIELD_NAME)
            && parser.getParsingContext().getNestingDepth() == 1
            && TEXT_PROPERTIES.contains(parser.currentName())) {
          parser.nextToken();
          parser.skipChildren();
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
  }

  /** The long arrays of the returned document are iterators, so it can be serialized once. */
  private static JsonNode convertResult(Recording recording, TrialResult result) {
    Counts counts = result.counts() == null ? null : computePublishedCounts(result.counts());
    boolean uncoveredAbsent = counts != null && counts.uncoveredAbsent() > 0;
    ObjectNode document = Json.getMapper().createObjectNode();
    document.putPOJO("verdict", result.verdict());
    document.putPOJO(
        "reasons",
        result.reasons().stream()
            .filter(reason -> reason != Reason.UNCOVERED_ABSENT || uncoveredAbsent)
            .toList());
    document.put("fault", result.fault());
    IdentitySet lost = new Classification(new Rounds(recording)).getIdentities(WriteClass.LOST);
    if (counts != null) {
      document.set("counts", convertCounts(counts));
      document.putPOJO("loss_bounds", VerdictRules.computeLossBounds(counts));
    }
    return document
        .putPOJO("lost_by_node", result.lostByNode())
        .putPOJO("trial", result.trial())
        .putPOJO("anomalies", counts == null ? List.of() : convertAnomalies(recording, result))
        .putPOJO(
            "loss_windows",
            result.lossWindows().stream().map(window -> convertWindow(window, lost)).iterator())
        .putPOJO(
            "clients",
            result.clients().stream()
                .map(
                    client ->
                        convertToTree(client).putPOJO("counts", convertCounts(client.counts())))
                .iterator());
  }

  private static JsonNode convertCounts(Counts counts) {
    return convertToTree(computePublishedCounts(counts))
        .remove(
            Stream.of(Outcome.values()).map(outcome -> outcome.getLabel() + "_log_only").toList());
  }

  private static JsonNode convertWindow(LossWindow window, IdentitySet lost) {
    return convertToTree(window)
        .remove(List.of("round", "omitted"))
        .putPOJO(
            "ranges",
            lost.getRanges(window.clientId())
                .streamRanges()
                .map(range -> LossWindow.LostRange.of(range, window.before()))
                .iterator());
  }

  private static List<Object> convertAnomalies(Recording recording, TrialResult result) {
    Rounds rounds = new Rounds(recording);
    Map<Anomaly.Kind, IdentitySet> identitiesByKind =
        new AnomalyFinder(rounds, new Classification(rounds)).getIdentities();
    identitiesByKind.put(
        Anomaly.Kind.REJECTED_PRESENT,
        recording
            .outcomes()
            .getIdentities(Outcome.REJECTED)
            .intersect(recording.state().valid().union(recording.log().valid())));
    Map<Anomaly.Kind, Object> anomalies = new EnumMap<>(Anomaly.Kind.class);
    result.anomalies().forEach(anomaly -> anomalies.put(anomaly.kind(), anomaly));
    identitiesByKind.forEach(
        (kind, identities) -> {
          if (!identities.isEmpty()) {
            anomalies.put(
                kind,
                convertToTree(new Anomaly(kind, identities.getCardinality(), List.of(), null))
                    .putPOJO("identities", identities.streamRanges().iterator()));
          }
        });
    return List.copyOf(anomalies.values());
  }

  private static ObjectNode convertToTree(Object value) {
    return Json.getMapper().valueToTree(value);
  }
}
