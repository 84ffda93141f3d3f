package org.lossmeter.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * A {@code result.json} that was published with a format 2 recording. Its counts and listings must
 * be the current ones. Its reasons, verdicts and upper bounds may differ by a corrected rule.
 */
final class Format2Result {
  private static final List<String> STABLE_POINTERS =
      List.of(
          "/number",
          "/fault",
          "/counts",
          "/loss_bounds/lower",
          "/lost_by_node",
          "/new_primary",
          "/anomalies",
          "/loss_windows",
          "/omitted_loss_windows",
          "/clients");

  /** The corrected rule behind each reason that may differ. */
  private static final Map<Reason, String> CORRECTED_RULES =
      new EnumMap<>(
          Map.of(
              Reason.FAULT_MISSED,
                  "a step needs an effect on each target and live peer, and a hook's exit code is none",
              Reason.NO_FAILOVER, "a node counts as a new primary once it has acknowledged a write",
              Reason.UNPLANNED_DATABASE_FAULT, "an unplanned event affects only its own round",
              Reason.UNDER_LOAD, "clients must reach the primary at the step 'fault'",
              Reason.UNREAD_PRIMARY,
                  "each primary that served clients must be verified, or it raises the upper bound"));

  private final JsonNode published;
  private final JsonNode current;

  private Format2Result(JsonNode published, JsonNode current) {
    this.published = published;
    this.current = current;
  }

  /**
   * Returns the content of {@code resultFile}, if format 2 could have published it for {@code
   * result}.
   */
  static Optional<Format2Result> readIfIntact(
      Path resultFile, Path recordingDirectory, TrialResult result) throws IOException {
    try {
      Format2Result document =
          new Format2Result(
              Json.getMapper().readTree(resultFile.toFile()),
              Json.getMapper().readTree(Json.toBytes(result)));
      JsonNode trial =
          Json.getMapper().readTree(recordingDirectory.resolve(Manifest.TRIAL).toFile());
      return trial.equals(document.published.get("trial")) && document.isIntact()
          ? Optional.of(document)
          : Optional.empty();
    } catch (JsonProcessingException malformed) {
      return Optional.empty();
    }
  }

  /**
   * Names the verdicts, bounds and reasons that differ from the published ones, and the rules that
   * changed them.
   */
  Optional<String> describeCorrection() {
    List<String> changes = new ArrayList<>();
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    for (String pointer : listConclusionPointers()) {
      String before = describeConclusion(published.at(pointer));
      String after = describeConclusion(current.at(pointer));
      if (!before.equals(after)) {
        String subject =
            pointer.isEmpty() ? "the trial" : "round " + current.at(pointer).path("number");
        changes.add(subject + " is " + after + " (published: " + before + ")");
        reasons.addAll(findChangedReasons(pointer));
      }
    }
    if (!published.at("/loss_bounds").equals(current.at("/loss_bounds"))
        || !published.at("/round_loss").equals(current.at("/round_loss"))) {
      reasons.add(Reason.UNREAD_PRIMARY);
    }
    return changes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "format 2 predates a corrected rule ("
                + reasons.stream().map(CORRECTED_RULES::get).collect(Collectors.joining("; "))
                + "); the counts are unchanged, and "
                + String.join("; ", changes));
  }

  private boolean isIntact() {
    return published.path("rounds").size() == current.path("rounds").size()
        && published.at("/round_loss/lower").asLong() == current.at("/round_loss/lower").asLong()
        && published.at("/round_loss/upper").asLong() <= current.at("/round_loss/upper").asLong()
        && listConclusionPointers().stream()
            .allMatch(
                pointer ->
                    STABLE_POINTERS.stream()
                            .allMatch(
                                field ->
                                    published
                                        .at(pointer + field)
                                        .equals(current.at(pointer + field)))
                        && CORRECTED_RULES.keySet().containsAll(findChangedReasons(pointer))
                        && followsFromCounts(published.at(pointer)));
  }

  /** Returns the JSON pointers of the trial and of each round. */
  private List<String> listConclusionPointers() {
    return Stream.concat(
            Stream.of(""),
            IntStream.range(0, current.path("rounds").size()).mapToObj(index -> "/rounds/" + index))
        .toList();
  }

  private List<Reason> findChangedReasons(String pointer) {
    List<String> before = listReasons(published.at(pointer));
    List<String> after = listReasons(current.at(pointer));
    return Stream.of(Reason.values())
        .filter(reason -> before.contains(reason.getLabel()) != after.contains(reason.getLabel()))
        .toList();
  }

  /** Format 2 took the bounds from the counts alone. */
  private static boolean followsFromCounts(JsonNode conclusion) {
    String verdict = conclusion.path("verdict").asText();
    if (!conclusion.has("counts")) {
      return verdict.equals(Verdict.INVALID.getLabel());
    }
    Counts counts = Json.getMapper().convertValue(conclusion.get("counts"), Counts.class);
    List<Reason> reasons =
        Stream.of(Reason.values())
            .filter(reason -> listReasons(conclusion).contains(reason.getLabel()))
            .toList();
    return conclusion.at("/loss_bounds/upper").asLong(-1)
            == VerdictRules.computeLossBounds(counts).upper()
        && reasons.size() == conclusion.path("reasons").size()
        && verdict.equals(VerdictRules.decideVerdict(counts, reasons).getLabel());
  }

  private static String describeConclusion(JsonNode conclusion) {
    JsonNode bounds = conclusion.path(conclusion.has("loss_bounds") ? "loss_bounds" : "round_loss");
    List<String> reasons = listReasons(conclusion);
    return String.format(
        Locale.ROOT,
        "%s%s with bounds %,d to %,d",
        conclusion.path("verdict").asText(),
        reasons.isEmpty() ? "" : " " + reasons,
        bounds.path("lower").asLong(),
        bounds.path("upper").asLong());
  }

  private static List<String> listReasons(JsonNode conclusion) {
    return conclusion.path("reasons").valueStream().map(JsonNode::asText).toList();
  }
}
