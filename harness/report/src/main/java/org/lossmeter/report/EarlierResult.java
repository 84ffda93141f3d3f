package org.lossmeter.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.lossmeter.common.Json;
import org.lossmeter.recording.Reason;
import org.lossmeter.recording.TrialRecord;
import org.lossmeter.recording.file.Manifest;
import org.lossmeter.recording.observation.Observations;
import org.lossmeter.recording.observation.RoundObservation;
import org.lossmeter.result.Counts;
import org.lossmeter.result.TrialResult;
import org.lossmeter.result.Verdict;
import org.lossmeter.rules.trial.VerdictRules;

/**
 * A {@code result.json} that was published with a recording of format 2 to 6. It must agree with
 * itself and with the current result, except where a corrected rule explains the difference.
 */
final class EarlierResult {
  private static final List<String> CLASSIFICATION_POINTERS =
      List.of(
          "/counts",
          "/loss_bounds/lower",
          "/lost_by_node",
          "/new_primary",
          "/anomalies",
          "/loss_windows",
          "/omitted_loss_windows",
          "/clients");

  private static final String CLASSIFICATION_RULE =
      "only a new primary's read decides a write, which belongs to the round that lost it";

  /** The corrected rule behind each reason that may differ. */
  private static final Map<Reason, String> CORRECTED_RULES =
      new EnumMap<>(
          Map.of(
              Reason.FAULT_MISSED,
              "a step needs an effect on each target and live peer, and a hook's exit code is none",
              Reason.FAULT_INTERRUPTED,
              "the controller must not pause between two steps, nor a built-in node start slowly",
              Reason.NO_FAILOVER,
              "a node counts as a new primary once it has acknowledged a write",
              Reason.UNPLANNED_DATABASE_FAULT,
              "an unplanned event affects only its own round",
              Reason.UNDER_LOAD,
              "clients must reach the primary at the step 'fault'",
              Reason.INSUFFICIENT_ACKS,
              "the primary must be under load at each step",
              Reason.NOT_SETTLED,
              "settling needs a running failover tool and one observed primary",
              Reason.UNREAD_PRIMARY,
              "each primary that served clients must be verified, or it raises the upper bound"));

  private final JsonNode published;
  private final JsonNode current;
  private final TrialRecord trial;

  private EarlierResult(JsonNode published, TrialResult result) throws IOException {
    this.published = published;
    this.current = Json.getMapper().readTree(Json.toBytes(result));
    this.trial = Objects.requireNonNull(result.trial());
  }

  /**
   * Returns the content of {@code resultFile}, if the recording's format could have published it
   * for {@code result}.
   */
  static Optional<EarlierResult> readIfIntact(
      Path resultFile, Path recordingDirectory, TrialResult result) throws IOException {
    try {
      EarlierResult document =
          new EarlierResult(Json.getMapper().readTree(resultFile.toFile()), result);
      JsonNode trial =
          Json.getMapper().readTree(recordingDirectory.resolve(Manifest.TRIAL).toFile());
      return trial.equals(document.published.get("trial")) && document.isIntact()
          ? Optional.of(document)
          : Optional.empty();
    } catch (JsonProcessingException | IllegalArgumentException malformed) {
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
    boolean reclassified = isReclassified();
    if (changes.isEmpty() && !reclassified) {
      return describeOtherProperties();
    }
    if (!reclassified && listConclusionPointers().stream().anyMatch(this::hasOtherBounds)) {
      reasons.add(Reason.UNREAD_PRIMARY);
    }
    Stream<String> rules =
        Stream.concat(
            reclassified ? Stream.of(CLASSIFICATION_RULE) : Stream.empty(),
            reasons.stream().map(CORRECTED_RULES::get).filter(Objects::nonNull));
    return Optional.of(
        "format %d predates a corrected rule (%s); %s%s"
            .formatted(
                trial.formatVersion(),
                rules.collect(Collectors.joining("; ")),
                reclassified ? "the writes are classified anew" : "the counts are unchanged",
                changes.isEmpty() ? "" : ", and " + String.join("; ", changes)));
  }

  /** Explanations change between releases, so the published ones cannot be confirmed. */
  private Optional<String> describeOtherProperties() {
    List<String> names =
        Stream.of(published, current)
            .flatMap(JsonNode::propertyStream)
            .map(Map.Entry::getKey)
            .distinct()
            .filter(
                name -> !name.equals("trial") && !published.path(name).equals(current.path(name)))
            .toList();
    return names.isEmpty() || trial.formatVersion() == 2
        ? Optional.empty()
        : Optional.of(
            "the verdict, counts and bounds are unchanged, but this build gives other values for "
                + String.join(", ", names));
  }

  private boolean isIntact() {
    boolean reclassified = isReclassified();
    return (!reclassified || (mayBeReclassified() && hasSameOutcomes()))
        && published.path("fault").equals(current.path("fault"))
        && published.path("rounds").findValues("number").equals(listRoundNumbers())
        && listPublishedConclusions().allMatch(this::followsFromCounts)
        && hasConsistentSums()
        && (reclassified
            || listConclusionPointers().stream()
                .allMatch(
                    pointer -> CORRECTED_RULES.keySet().containsAll(findChangedReasons(pointer))));
  }

  private List<JsonNode> listRoundNumbers() {
    return IntStream.rangeClosed(1, published.path("rounds").size())
        .<JsonNode>mapToObj(IntNode::valueOf)
        .toList();
  }

  private boolean isReclassified() {
    return published.path("rounds").size() != current.path("rounds").size()
        || published.at("/round_loss/lower").asLong() != current.at("/round_loss/lower").asLong()
        || listConclusionPointers().stream()
            .flatMap(pointer -> CLASSIFICATION_POINTERS.stream().map(pointer::concat))
            .anyMatch(pointer -> !published.at(pointer).equals(current.at(pointer)));
  }

  /**
   * Returns whether a corrected rule applies. Only the recording and the current result decide
   * that, and no such rule finds more lost writes than were published. Format 2 has neither
   * findings nor reads of deposed primaries, and formats after 3 have the corrected rules, so their
   * counts never change.
   */
  private boolean mayBeReclassified() {
    long removedLoss =
        findBounds(published).path("lower").asLong() - findBounds(current).path("lower").asLong();
    boolean onlyRoundsDiffer =
        removedLoss == 0
            && parseCounts(published).equals(parseCounts(current))
            && (current.path("rounds").size() > published.path("rounds").size()
                || current.path("round_findings").size() > published.path("round_findings").size()
                || !current.path("anomalies").isEmpty());
    return onlyRoundsDiffer
        || (trial.formatVersion() == 3
            && removedLoss >= 0
            && (!findRecordedFindings().isEmpty() || hasReadOfFormerPrimary()));
  }

  private boolean hasReadOfFormerPrimary() {
    List<RoundObservation> rounds =
        Objects.requireNonNullElse(trial.observations(), Observations.NONE).rounds();
    return IntStream.range(0, rounds.size())
        .anyMatch(
            index -> {
              String newPrimary = current.at("/rounds/" + index + "/new_primary").asText();
              return rounds.get(index).intermediateReads().stream()
                  .anyMatch(read -> !read.node().equals(newPrimary));
            });
  }

  /** Returns what the controller had published, if it committed no recording. */
  private JsonNode findRecordedFindings() {
    return published.at("/trial/invalidity/round_findings");
  }

  /** The outcomes come from the ledger, so no rule changes them. */
  private boolean hasSameOutcomes() {
    Counts before = parseCounts(published);
    Counts after = parseCounts(current);
    return before.issued() == after.issued()
        && before.countAcknowledged() == after.countAcknowledged()
        && before.countUncovered() == after.countUncovered()
        && published
            .path("clients")
            .findValues("client_id")
            .equals(current.path("clients").findValues("client_id"));
  }

  private boolean hasConsistentSums() {
    Counts total = parseCounts(published);
    long listedLoss =
        sumValues(published.path("loss_windows"), "/lost")
            + published.at("/omitted_loss_windows/lost").asLong();
    return sumCounts(published.path("rounds")).equals(total)
        && sumCounts(published.path("clients")).equals(total)
        && listedLoss == total.lost()
        && (findRecordedFindings().isEmpty()
            || findRecordedFindings().equals(published.path("round_findings")))
        && (!published.has("round_findings")
            || Stream.of("/lower", "/upper")
                .allMatch(
                    bound ->
                        published.at("/round_loss" + bound).asLong()
                            == sumValues(
                                published.path("round_findings"), "/loss_bounds" + bound)));
  }

  private Stream<JsonNode> listPublishedConclusions() {
    return Stream.concat(Stream.of(published), published.path("rounds").valueStream());
  }

  /** Returns the JSON pointers of the trial and of each round. */
  private List<String> listConclusionPointers() {
    return Stream.concat(
            Stream.of(""),
            IntStream.range(0, current.path("rounds").size()).mapToObj(index -> "/rounds/" + index))
        .toList();
  }

  private boolean hasOtherBounds(String pointer) {
    return !findBounds(published.at(pointer)).equals(findBounds(current.at(pointer)));
  }

  private List<Reason> findChangedReasons(String pointer) {
    List<String> before = listReasons(published.at(pointer));
    List<String> after = listReasons(current.at(pointer));
    return Stream.of(Reason.values())
        .filter(reason -> before.contains(reason.getLabel()) != after.contains(reason.getLabel()))
        .toList();
  }

  /** Format 2 took the bounds from the counts alone, and format 3 adds unverified acks. */
  private boolean followsFromCounts(JsonNode conclusion) {
    String verdict = conclusion.path("verdict").asText();
    if (!conclusion.has("counts")) {
      return verdict.equals(Verdict.INVALID.getLabel())
          && !current.has("counts")
          && conclusion.path("reasons").equals(current.path("reasons"));
    }
    Counts counts = parseCounts(conclusion);
    List<Reason> reasons =
        Stream.of(Reason.values())
            .filter(reason -> listReasons(conclusion).contains(reason.getLabel()))
            .toList();
    long unverifiedCount =
        conclusion.at("/loss_bounds/upper").asLong(-1)
            - VerdictRules.computeLossBounds(counts).upper();
    boolean mayHaveUnverifiedAcks =
        trial.formatVersion() > 2
            && listReasons(published).contains(Reason.UNREAD_PRIMARY.getLabel());
    return conclusion.at("/loss_bounds/lower").asLong(-1) == counts.lost()
        && (mayHaveUnverifiedAcks ? unverifiedCount >= 0 : unverifiedCount == 0)
        && reasons.size() == conclusion.path("reasons").size()
        && verdict.equals(VerdictRules.decideVerdict(counts, reasons).getLabel());
  }

  private static Counts parseCounts(JsonNode owner) {
    return owner.hasNonNull("counts")
        ? Json.getMapper().convertValue(owner.get("counts"), Counts.class)
        : Counts.ZERO;
  }

  private static Counts sumCounts(JsonNode owners) {
    return owners.valueStream().map(EarlierResult::parseCounts).reduce(Counts.ZERO, Counts::add);
  }

  private static long sumValues(JsonNode elements, String pointer) {
    return elements.valueStream().mapToLong(element -> element.at(pointer).asLong()).sum();
  }

  private static JsonNode findBounds(JsonNode conclusion) {
    return conclusion.path(conclusion.has("loss_bounds") ? "loss_bounds" : "round_loss");
  }

  private static String describeConclusion(JsonNode conclusion) {
    if (conclusion.isMissingNode()) {
      return "no such round";
    }
    JsonNode bounds = findBounds(conclusion);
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
