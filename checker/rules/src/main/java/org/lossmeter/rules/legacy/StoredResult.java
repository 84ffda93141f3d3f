package org.lossmeter.rules.legacy;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.lossmeter.recording.LossBounds;
import org.lossmeter.recording.Reason;
import org.lossmeter.result.Counts;
import org.lossmeter.result.Diagnosis;
import org.lossmeter.result.Verdict;

/** The {@code result.json} beside a recording of formats 1 to 7. No checksum covers it. */
record StoredResult(JsonNode document) {
  static final StoredResult NONE = new StoredResult(MissingNode.getInstance());

  /** What the trial, or one of its rounds, was stored with. */
  record Conclusion(
      Verdict verdict,
      List<Reason> reasons,
      List<String> reasonDetails,
      @Nullable Counts counts,
      @Nullable LossBounds lossBounds,
      @Nullable LossBounds roundLoss,
      @Nullable String oldPrimary,
      @Nullable String newPrimary,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> causes) {
    Conclusion {
      Objects.requireNonNull(verdict, "verdict");
      reasons = List.copyOf(reasons);
      if (reasons.size() != reasonDetails.size()) {
        throw new IllegalArgumentException("reasons and reason_details differ in length");
      }
    }
  }

  /** The methods of this record throw an {@link IllegalArgumentException} if it is malformed. */
  Optional<Conclusion> findConclusion() {
    return parseConclusion(document);
  }

  /** Format 1 has one round, whose conclusion is the trial's. {@code index} counts from 0. */
  Optional<Conclusion> findRound(int index) {
    return parseConclusion(
        index == 0 && !document.has("rounds") ? document : document.path("rounds").path(index));
  }

  Diagnosis getDiagnosis() {
    return document.hasNonNull("diagnosis")
        ? LegacyTrial.convertJson(document.get("diagnosis"), Diagnosis.class)
        : Diagnosis.NONE;
  }

  long countDamagedNodes() {
    return document
        .path("anomalies")
        .valueStream()
        .filter(anomaly -> anomaly.path("kind").asText().equals("damaged_node"))
        .mapToLong(anomaly -> anomaly.path("count").asLong())
        .sum();
  }

  private static Optional<Conclusion> parseConclusion(JsonNode conclusion) {
    return conclusion.isObject()
        ? Optional.of(LegacyTrial.convertJson(conclusion, Conclusion.class))
        : Optional.empty();
  }
}
